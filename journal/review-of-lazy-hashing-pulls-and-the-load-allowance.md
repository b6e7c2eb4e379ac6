# Review of unverified pages, announced credits and the load allowance

## The load allowance delayed a credit beyond 3 s

It left one grace period of the budget for a credit. But a relayer that does not lead offers a credit to the leaders after one, and they offer it to all members after a second.
In the simulator, the destination had 25 equal stakes and round trips of 2 ms, eight leaders hid one channel, and the source was honest.

| Budget that the allowance leaves | Longest of 28 waits from debit to credit | Over 3 s |
| --- | --- | --- |
| 250 ms | 3,025 ms | 3 |
| **500 ms** | 2,788 ms | 0 |

Without load, six similar runs took at most 2,328 ms. Ordinary seeds missed it, because they rarely combine the whole allowance with eight censors in a row. The test is `TestLoadAllowanceLeavesTimeForBothOffersOfACredit`.

The cost is 250 ms of the allowance wherever the budget limits it: with n = 5 at R = 58 ms it is 603 ms instead of 853, and at R = 10 ms it stays 1 s. The effect on a saturated real network was not measured.
Shortening only the wait of credits would add a rule, and under load credits wait in the same slow views as batches.

## What held

| Change | Tried | Result |
| --- | --- | --- |
| Pages are hashed before their first use | Reading each access to a page. 100 damaged checkpoints under the race detector, with blocks, a proof, a snapshot and the hasher at once. 48 fresh seeds of the ledger's interleaving test under it. | Every result is the intact state's, or `ErrUnreadableState`. Only prefetches read an unverified page. |
| Cached history nodes | Reading | A repair does not clear an entry, so a wrong node with a valid checksum could outlast it by about 512 blocks. Clients refuse such a proof. |
| Announced credits | `false_broadcasts` now also announces what it cannot serve, and requests every channel. 24 fresh seeds, and ten runs with 400 credits and eight censors. | At most 2,520 ms. An announcement is served once, but from the head, so a faulty proposer can get entries again with each one. |

## Changed checks

| Check | Verdict |
| --- | --- |
| The simulator's `LIVENESS` | Stricter: a fast majority needs no leader. Without a fast majority it still suspends the bound, where the promise only adds the time to catch up. A credit has its own 3 s after the debit. |
| Its `LIGHT-CLIENT` skips a validator that executes stored blocks | As strict for gateways, which alone serve proofs. |
| `ignoreFailovers` | Stricter: a backlog or an unfinished transfer fails the test again. |
| `RetiredStopped` | Stricter: a kill no longer counts. The wait for it ends with the drain's deadline. |
| Row checks on all cores | The same facts, each range with its own verdict. |
| The load's cache of valid signatures | No verdict changes, since its key is the public key, the signature and the message. Only a process's first client pays for a certificate's signatures, which the manual now says. |
| `settlement_p9999` | It excludes only stalls that overlap a planned one, and their drain up to `stall_drain`. An unsettled transfer counts as infinitely late. |
| Phones that start late | Their waits count from the scheduled time. A violation can become undecided, which also fails the command, but no pass. |
