# A gateway that reaches no leader

## Problem

Finding 6 of the [promise check](promise-check.md): with each gateway cut from some validators, five transfers took 10.6 s although one gateway worked.

We repeated that check with fixed cuts of 12 s and a log of the SDK's attempts. The time is all in the SDK's wait:

1. The gateway sends its batches only to members that never propose, and follows the chain through one of them.
2. It answers retries from its archive, and duplicates that another gateway delivered. Each such receipt is verified progress, which restarts the SDK's
   timeout of 0.5 to 2 s for all streams to that gateway. So a transfer waits for up to the attempt timeout of 6 s.
3. That timeout gives the gateway no backoff, so the round robin can choose it again. One transfer spent 6.1 s and then 3.2 s there.

A gateway without any link to a validator was not the cause: before the change, the SDK left it within 1 s in each of 97 attempts of one run.

## Options

| Option | Verdict |
| --- | --- |
| A shorter attempt timeout, or resubmission when the shard certifies without the transfer | Rejected. Under overload, streams to a working gateway took over 5 s, and the SDK cannot tell that from a cut. |
| The SDK ignores receipts of old blocks as progress | Not built. Duplicates still look new, and it does not help callers of `SubmitOne`. |
| The gateway checks its links to the leaders | Not built. A link takes time to fail, and says nothing about an upstream's links. |
| The gateway refuses admission while blocks omit its batches | Not built. A client whose only gateway reaches one leader of nine would wait for two turns instead of one. |
| **The gateway answers `PENDING` then, and keeps the transactions** | Chosen. The code exists, and a wrong verdict costs a resubmission but delays no delivery. Only commits are evidence, so a stall gives none. |

## Results

Two shards of four validators and three gateways on six cores, 400 submissions/s with retries and conflicts. Each run of 32 s has two cuts of 12 s and about 10,500
results. Two runs shared the cores.

| Cut | Runs of each | Slowest before, s | Slowest after, s | Over 3 s, before | After |
| --- | --- | --- | --- | --- | --- |
| One gateway reaches no leader, one reaches one leader, one reaches nobody | 3 | 12.4, 6.7, 4.9 | 2.0, 2.0, 1.5 | 457, 198, 93 | 0 |
| Two gateways reach no leader | 3 | 6.9, 7.7, 9.2 | 1.3, 1.1, 1.3 | 234, 311, 247 | 0 |
| The same at 3 submissions/s | 1 | 5.9 | 0.5 | 3 | 0 |
| One reaches no leader, and is one of a third's two upstreams | 1 | 6.0 | 1.6 | 166 | 0 |
| The random cuts of the finding's plan, for 60 s | 1 | 7.3 | 1.7 | 258 | 0 |
| No gateway reaches a leader, so transfers wait for the end of the cut | 1 | 12.5 | 12.6 | 3,231 | 3,231 |

The two runs that gave the log, one for each of the first two cuts, took 7.0 and 9.3 s before and 2.0 and 1.4 s after.

The cost, in three alternating pairs each, on six cores. No gateway answered `PENDING` in any of these runs.

| Scenario | | Before | After |
| --- | --- | --- | --- |
| `overload.toml`, 200,000/s for 8 s, 30,000 accounts | Settled per second | 46,694, 42,118, 47,770 | 45,341, 44,614, 49,469 |
| | Submissions per transfer | 1.15, 1.17, 1.16 | 1.18, 1.16, 1.14 |
| `stall-backlog.toml` with same-shard senders on the shard that stalls for 12 s | Submissions per transfer | 1.13, 1.13, 1.13 | 1.13, 1.13, 1.13 |

## Known limits

- An idle shard finalizes one block a second, so the evidence takes about 4 s, and the SDK's own timeouts come first. A new client's first transfer took
  1.5 s through one such gateway and 3.5 s through two, as before. Later clients took 10 to 20 ms once the gateways had the evidence, instead of the same again.
- A gateway with upstreams counts any receipt for its pool as delivery, so a steady flow of duplicates can hide a cut of all its upstreams.
- A gateway that withholds some transfers on purpose still costs 6 s per attempt.
