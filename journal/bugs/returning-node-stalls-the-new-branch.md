# A node that returned just after a ceremony stalled the shard for good

**Found by** the simulator's new profile `reversion`, in 9 of its first 200 seeds.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 1291, 2411, 2539, 2667 | A gateway showed a certificate of an abandoned later epoch as a witness. It verified on the new branch, and every signer took its own log for an old copy. | A validator that has signed or passed the order ignores such a header. |
| 971 | A member that was named as lost sent messages of that epoch early, and they were applied at the boundary. | Its messages are dropped from the signature on, and the early ones are discarded. |
| 27 | A signer that crashed before the first block fetched the abandoned ones, because only its process remembered the signature. | The vote log decides. |
| 27, 1067, 2683, 2779 | After [the check for copies](rec-12-undeclared-rollback.md), copied logs kept waiting for a witness that the order named as lost. | The signature of an order ends that wait. |

**Left open.** A gateway cannot tell whether an order is certified until the first new block. One that fetches the abandoned blocks before it halts with `fork`, and needs an empty `data/`.

**Tests.** `TestReversionSeeds`, and the mutation "abandoned epoch witnessed".
