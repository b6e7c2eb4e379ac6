# What a gateway may say without history or disk space

## Absence

The state remembers only recent keys, so for a stale point the gateway asks its archive. It treated "incomplete" as "absent" and answered `STALE_POINT`, which tells the payer
that signing again may pay, for a key that had paid.

| Option | Result |
| --- | --- |
| `HISTORY_INCOMPLETE` whenever any height is missing | Rejected. A gateway with a retention always lacks heights, so it could never report a stale point, and the SDK retried that refusal without end. |
| Search the key log, which outlives the retention | Rejected. The work grows with the account's keys, 160 MB at 10 million, for each refused transaction. |
| Require the heights from the block of the first key after the point | Chosen. It costs one more index lookup, and only on an incomplete archive. |

`STALE_POINT` for a used key had also been the way in which the SDK learned that a receipt had expired. Without it, each repeat would have held one of the account's 8,192
slots for ever. So the refusal has no retry delay when only expired heights are missing, and the SDK treats it like a stale point and then reports `unknown`.

Reading every other use of a miss found two more faults:

- A reader decided at its creation what a miss means. If the retention ran during its request, a deleted receipt was `NOT_FOUND`. It now checks before and after the lookup.
- The search for the start of a statement counted a missing entry as earlier, and relied on the first page to fail. A repair between the two made the stream skip entries. The SDK
  detects that, but a direct user of the API does not. The search now fails by itself.

A test deletes, truncates, zeroes and corrupts each file of an archive, and looks every receipt up before, during and after the scrub. It found no further false absence.

## A full disk

The gateway exited once its archive had buffered 256 MiB. It could instead drop receipts and recompute them later, but the chain's own buffer fills after about twice as many
transfers, and the replay can start as far back as the genesis. So it stops taking blocks at 128 MiB, and catches up as after a partition. Dropping receipts was not built.

One run used a 10 MiB tmpfs and a payout of 900,000 rows, on a shared machine. The gateway stopped at height 239 of 533 with 522 MiB resident, and reported `write_failed` and `behind`.
The payout settled every row through the other gateway. The gateway was ready 3.7 s after the disk was enlarged. Killed and started on a full disk, it followed the chain and recovered too.
