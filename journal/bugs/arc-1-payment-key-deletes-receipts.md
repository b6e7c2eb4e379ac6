# ARC-1: a chosen payment key made every gateway delete receipts

**Found by** an independent test of the gateway at 48128eb.

**How it showed.** One valid transfer with a crafted payment key made all gateways cut their receipt log at that transfer. They still claimed the deleted heights, and answered `NOT_FOUND` for settled payments that the archive did not hold yet.

**Cause.** The index entry of a payment key was the payer's 16 bytes, XORed with a public value. The ledger accepts any 16 bytes, so a payer could write an entry anywhere, also into the list of block positions at which the log is cut.

**Fix.** The entry comes from SHA-256 of the account and the key. Every index key also carries its kind in its lowest three bits. So even a hash that someone has ground, such as that of a chosen recipient,
cannot land in the list of blocks or in a list of another kind. That also closes the other consequences that the report found by reading: the moved floor under `retention_days`, the blocked upload, and filling another account's lists.

The recovery point `XP3` marks the new index. `Open` empties an older one and rebuilds it from the log. It keeps the floor, the first height and the key log, but not the list of heights: a store that was attacked
thereby learns which blocks it lacks, and the chain recomputes them.

**Not chosen.** Comparing a block entry with its record before the cut would have guarded one of four readers. A rebuild in the background would have needed both layouts at once, and no deletion meanwhile.
The archive's own 32-bit lookup hashes can still be made to collide. That costs reads and never an answer, because every hit is compared with its receipt.

**Cost.** One SHA-256 per keyed receipt. The first start after the upgrade reads the whole receipt log before the gateway listens. An earlier release cannot open the store afterwards.

**Tests.** `TestPaymentKeyCannotMoveTheRetentionBoundary`, and `TestIndexOfFormatVersion3IsRebuilt`, whose sample is a store that 48128eb wrote under this attack. It loses power at each write of the rebuild.
