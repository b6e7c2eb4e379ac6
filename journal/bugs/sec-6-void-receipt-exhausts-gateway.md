# SEC-6: two unsigned requests made a gateway run out of memory

**Found by** an independent test of the ledger at 48128eb.

**How it showed.** One account had a void receipt with 131,072 ranges. Anyone could then send 256 unsigned transactions with its voided nonces, and each such request held about 530 MiB.

**Cause.** The gateway looked up the consuming receipt before it checked the signature, decoded it again for each transaction, and kept all of them across three queues. No budget counted them.

**Fix.** Before authentication the gateway looks only for the transaction's own ID, which no void receipt has. After it, one turn of the queue finds and proves a receipt, so no decoded receipt waits anywhere. A reader decodes each void
receipt once, and a turn ends when its reader holds 16 MiB. Each proof is charged to the request until it has been sent. A page of a statement has the same bound, and at most about 1 MiB of entries.

**Not chosen.** Checking every signature first is simpler, but a failover repeats tens of thousands of executed transactions, which need no check.

**Cost.** One more index lookup for a repeat in another signing. A result for which the budget has no room becomes `PENDING`.

**Left.** A validly signed transaction with a wrong key still reaches the archive, because it may have executed before a key rotation. The bound on jobs limits that to 128 receipts at a time.

**Test.** `TestVoidReceiptIsNotDecodedForEachTransaction`.
