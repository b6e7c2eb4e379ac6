# What version 2 costs per transfer

## Problem

Under overload a validator took 12.0 to 13.2 µs per transfer against 9.3 to 9.9 at commit 1753165, and a gateway 31 against 25. That was before [blocks entered the vote log](voted-blocks.md).

## Method

```sh
nalora-bench run scenarios/overload.toml --set duration=5s --set load.rate=120000 --set network.gateways_per_shard=1 \
  --set network.client_tls=false --profile validator-0-1,validator-0-2,validator-0-3,gateway-0-0 --output output/cost
```

Version 1 has no `client_tls`. Three builds ran in turn, three times: version 1, "before" (d4f9aa7) and "after" (the changes below, with the other commits up to fa6a176).
The machine was shared, at a load of about 25 on 32 cores, and took little more than half the time per transfer of the figures above. Runs of one build differ by more than the changes gain, so
each gain is read from its own functions in the profiles and from the allocated bytes. No change was timed in a build by itself.

## Attribution

A validator's µs per settled transfer, as the mean of three validators in three runs. The rows from the leaves to the receipts are parts of execution.

| Part | Version 1 | Before | After |
| --- | --- | --- | --- |
| Signatures | 1.98 | 1.99 | 1.91 |
| Messages: event loop handlers, mempool and decoding | 0.40 | 0.42 | 0.41 |
| Execution | 2.08 | 2.65 | 2.45 |
| Hashing the accounts' leaves | 0.32 | 0.61 | 0.59 |
| Deriving blinds and the secret | 0 | 0.12 | 0.15 |
| Saving records for undo | 0.10 | 0.21 | 0.13 |
| Allocating and appending receipts | 0.13 | 0.14 | 0.09 |
| Writing the vote log and the block log | 0.14 | 0.47 | 0.37 |
| Background garbage collection | 0.09 | 0.10 | 0.06 |
| **Whole profile** | **5.12** | **6.07** | **5.63** |

Of the 0.95 µs, [blinding](privacy.md) is 0.41, the vote log 0.33 and the undo log 0.11. The event loop's queues, the mempool's accounting and the larger transactions and receipts do not show.
Nor do the scrubber and the checkpoints, but a run of 5 s is too short to measure them.

A gateway's profile grew by 9% to 11%. The largest parts are the same execution (3.7 s to 4.2 s over three runs) and garbage collection (1.4 s to 1.9 and 2.2 s).

## Changes

| Change | Gain in the profile, µs | Other effect |
| --- | --- | --- |
| A validator computes all receipts in one buffer, because only gateways read them | 0.05 | 222 MB less allocated per run, for about 25 MB |
| Two undo buffers are kept instead of one, and sized before the block. A finalization of two blocks had dropped one, and the next block grew another by `append` | 0.08 | 216 MB less allocated per run, for about 30 MB |
| The vote log's segments grow with its blocks. At 256 KiB every large block had created a file | 0.13 in starting segments, 0.10 in all log writes | Two fewer fsyncs before each such vote. Opening reads up to 16 MiB more |

Together a validator allocates 643 to 657 MB per run, against 1,099 to 1,176 MB before and 779 to 889 MB in version 1.

## Result

CPU time is from the operating system. Each cell lists the three runs in order.

| | Version 1 | Before | After |
| --- | --- | --- | --- |
| Validator, µs per transfer | 6.00, 5.40, 4.92 | 6.65, 5.93, 6.12 | 7.15, 5.97, 5.13 |
| Gateway, µs per transfer | 16.8, 16.0, 15.9 | 20.6, 17.4, 17.2 | 22.5, 17.6, 15.4 |
| Settled per second | 116,520, 113,493, 117,865 | 108,827, 114,499, 108,764 | 104,710, 116,408, 117,755 |
| p99, ms | 443, 402, 173 | 915, 490, 796 | 2,608, 413, 299 |
| Largest validator, MiB | 197, 191, 168 | 310, 293, 301 | 335, 312, 279 |

By the means a validator costs 12% more than in version 1, and cost 15% more before. That difference is within the noise, and "after" lost the first round. The profiles support a gain of about 0.25 µs, or 4%.
The gateway did not measurably change. We did not attribute the validator's larger peak memory, which these changes do not reduce.

## Wrong guesses

The first version of the spare undo buffers allocated 500 MB instead of 200 MB. We blamed growth by `append`, and sized the buffers in advance. The cause was `buffer, list = list[last], slices.Delete(list, last, last+1)`:
the call ran first and cleared the element, so nothing was reused. The heap profile showed it, with almost no bytes in use.

Scaling the segments of every `store.Log` would have kept its crash tests from crossing segments, so only the vote log does it.

## What remains

The five hashes per modified account and the second copy of each block belong to the format and to the durability guarantee. Two copies could still go: a voted block is encoded into its own buffer before the log's
(70 MB per run), and a gateway's archive grows its write buffer by `append` (490 to 670 MB per run, as in version 1).
