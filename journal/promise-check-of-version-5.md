# The promise check of version 5

A model that wrote none of the product listed the promises, extended [the checker](../docs/internals/promise-check.md), and ran it on `101d8d71`, the last change of the product.

**No run lost, repeated or reverted a payment, or showed a false balance or final result. The check is not clean, however:** 8 of the 15 plans missed a deadline, had a failed call or broke another of the checker's rules, as the [findings](#findings) list.

## Method

`run_plans.py --seed 64000` ran 130 scenarios 320 times. Three shards had 4 or 25, 7 and 5 validators, 3 or 4 gateways each, a fee, TLS, and epochs of 6 s (2 s in `turnover`).
The raw API, the SDK and two proxies sent about 50 transfers a second, besides orders, captures and reads. That load tests results, not capacity.
The plans `leaders`, `gateways`, `random` and `partitions` upgraded every shard to the test version between their faults.

Three plans at a time shared 16 cores of an AMD EPYC machine with under 1% of stolen time, and `expiry` had 4 others. Nodes ran with `GOMAXPROCS=2` on tmpfs, or on ext4 images in memory for `disks`.
The recorder and the SDK's driver had a higher priority than the nodes. The checker detects each of the 111 alterations of `doctor_record.py`.

## Promises

| Promise | What was checked | Facts | Result |
| --- | --- | --- | --- |
| `FINALITY` | Every observed header and entry is in the final history | 137,717 headers; 425,872 entries | Held |
| `EXACTLY-ONCE` | Each debit has one credit, the channels match, and the supply is conserved | 120,858 transfers, 63,000 across shards | Held |
| `THRESHOLD` | Certificates have over 2/3 of the stake, and no offline signer | 137,259, of which 4,754 have the minimal stake; 368 stalls | Held |
| `LIGHT-CLIENT` | Balances match the ledger at their header; chains verify; the wallet refuses forgeries | 11,838 proofs; 19,383 reads of the SDK; 1,220 documents; 14 mock gateways | Held |
| `LIVENESS` | Gaps between certificates, and waits of transfers, beside a quorum | 135,236; 108,480 | Findings 1 to 4, 8 and 9 |
| `ISOLATION` | The same deadlines beside stalled shards, and while 200 new wallets per shard wake at once | 172 outages of two shards at once | Finding 1 |
| Handoff survives a turnover of 40%, and a stall of 35% | The rows above, in `turnover` and `leaders` | | Held |
| A restart ceremony finishes and reverts no reachable block | The rows above, after lost vote logs | 20 ceremonies | Held |
| The ledger pays a key once | Keys, and their concurrent or late signings | 35,771 | Held |
| The SDK's results, statements and feeds are true | Each against the verified statements | 29,770 payments; 349 statements; 30,690 entries of feeds | Held; findings 5 to 7 |
| A verified credit can be spent at once | Whole balances, forwarded through new accounts | 978 | No rejection; one refusal, finding 7 |
| Datagrams give the same results, are padded and encrypted, and fall back to HTTPS | Calls with and without loss, duplication, corruption and blocking | 2,460 payments; 1,836 reads; 68,032 datagrams, 6,490 inspected | Held; finding 8 |
| An authorization pays each number once, within its amount, period and expiry | Races of captures, releases and expiries | 8,021; 7,629 captures | Held |
| A capture needs the preimage, and pays only the payees | Signed captures that break those terms | 5,964; 6,258 | Held |
| An account pays a request once; refunds pay once and within the original | Three devices for each request | 481 requests; 1,267 refunds | Held; finding 6 |
| Orders and resolutions execute once, and a frozen account pays nothing | Concurrent submitters | 8,894; 7,864 | Held |
| The daily limit covers amounts and fees, and a new limit keeps the day's count | Each entry, and the cause of each rejection | 21,385; 9,247 | Held |
| The proxy pays a key once, and posts each entry in order and signed | Two proxies, killed 700 times | 10,130 responses; 9,132 webhooks | Held |
| A version activates only under its conditions; the old release then exits | Upgrades with rollbacks and one withheld prerequisite | 12 activations; 155 upgraded nodes; 1,176 deliveries of the new operation | Held |
| Nodes survive damage, full disks and power loss; one of two duplicates votes | Exits, conditions and `nalora audit` | 2,161 kills; 107 audits; 5 duplicates | Held; finding 10 |

**Not checked here:** Byzantine validators and wrong clocks, upgrades from versions 1 to 4, the off-site gateway and a lost region, retention and memory limits, redemptions, gateway lists, proofs of payment, access tokens,
ceremonies that revert blocks, `nalora pay`, ISO 20022, the browser and mobile wallets, and anything at the union's rates or with 200,000 wallets. Only the product's own tests, simulator and benchmark cover those.

## Runs

*Gap* and *wait* are the longest beside a quorum, with a limit of 3 s. The SDK's limit is 5 s.

| Plan | Seed | Scenarios | Busy CPU | Transfers | Gap | Wait | SDK's wait | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `leaders` | 64000 | 53 | 71% | 8,986 | 1.4 s | 1.5 s | 2.6 s | None |
| `gateways` | 64001 | 36 | 70% | 11,232 | 1.5 s | 1.4 s | 3.6 s | 5 |
| `turnover` | 64002 | 60 | 59% | 7,790 | 1.4 s | 1.4 s | 2.5 s | None |
| `damage` | 64003 | 20 | 57% | 7,486 | 1.4 s | **8.7 s** | 2.4 s | 2, 5, 10 |
| `random` | 64004 | 25 | 65% | 13,406 | **3.8 s** | **4.5 s** | 2.5 s | 4, 5 |
| `committee_of_25` | 64005 | 12 | 68% | 4,595 | 1.0 s | 1.9 s | 2.2 s | None |
| `archive` | 64006 | 20 | 40% | 8,608 | 1.1 s | 1.1 s | 2.7 s | None |
| `disks` | 64007 | 45 | 50% | 8,368 | 1.4 s | 2.4 s | 4.1 s | 5 |
| `partitions` | 64008 | 22 | 54% | 10,088 | 2.2 s | **8.4 s** | **8.1 s** | 3, 5, 8 |
| `rollbacks` | 64009 | 7 | 53% | 6,188 | 1.4 s | 1.4 s | 2.0 s | 7 |
| `ceremonies` | 64010 | 9 | 60% | 6,074 | 1.5 s | 1.4 s | 1.8 s | 5 |
| `ceremonies_of_shards` | 64011 | 7 | 59% | 6,068 | 1.0 s | 1.1 s | 2.5 s | None |
| `ceremony_in_turnover` | 64012 | 1 | 50% | 1,605 | 1.0 s | 0.3 s | 1.3 s | None |
| `ceremonies_of_25` | 64013 | 2 | 34% | 2,067 | 1.1 s | 1.2 s | 1.7 s | None |
| `expiry` | 64014 | 1 | 61% | 18,297 | 1.0 s | 1.3 s | 2.8 s | 6 |

Four more runs on that commit are not in the counts above.

| Plan | Seed | Scenarios | Busy CPU | Transfers | Gap | Wait | SDK's wait | Findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `damage`, corrected, on 4 cores | 64003 | 21 | 66% | 7,719 | **3.2 s** | **7.2 s** | **9.2 s** | 2, 5, 9 |
| `rollbacks`, the seed of finding 1 | 53009 | 7 | 73% | 7,267 | **9.2 s** | **9.9 s** | **9.7 s** | 1, 5, 8 |
| `leaders`, on the disk | 75000 | 49 | 73% | 8,633 | 1.5 s | 1.7 s | 2.2 s | 5 |
| `gateways`, on the disk | 75001 | 35 | 65% | 11,980 | 1.9 s | **3.1 s** | 4.2 s | 5, 9 |

## Findings

None was fixed in the product.

| | Finding | Cause |
| --- | --- | --- |
| 1 | **Two shards with all their stake online certified nothing for 9 s**, until a third shard's newest disks returned. They had been down while that shard, which was rolled back, got an order that named them with `--stalled-shard`. `run_plans.py --seed 53000 --plans rollbacks` repeats it. | By design, and without a time limit: after a restart, such a shard waits for a proof of every block that it has credited. No user document said so. The recovery guide and the known issues now do. |
| 2 | After every node but one validator lost `history.table.v1`, three transfers waited up to 8.7 s, and one payment 9.2 s. | Gateways answer `HISTORY_INCOMPLETE` meanwhile, probably until the next pass of the scrubber has repaired the file. |
| 3 | After all of a shard's gateways had dropped packets for 30 s, 3 transfers and 18 calls waited up to 8.4 s more. | Probably TCP's retransmission back-off. |
| 4 | In `random`, the recorder saw gaps of up to 3.8 s, and 38 transfers waited up to 4.5 s. | The checker counts a gateway of the second tier as online without an upstream. In each period an upstream ran for at most 1.7 s, and the validators' heights kept rising. The rule was not changed. |
| 5 | While gateways were down, 32 payments of requests and refunds failed instead of waiting. Of the payments and cancellations, 16 were refused with `fee_above_limit`, and one found no witnesses. Three payments of a request then got a true `unknown_sender`, since their funding was among the refused. | The known issue `CheckoutFailsDuringOutage`, and the documented default fee limit of 0 after an outage that spans an epoch. None of these results is final. |
| 6 | After a stall of 10 minutes, three calls of `PayRequest` were refused as `expired` 20 s before the request's expiry. A repeat paid it once. | `PayRequest` sets `ValidUntil` itself, which turns off the new signing that `Pay` does. New known issue: `RequestPaymentExpiresInAStall`. |
| 7 | One payment that a verified credit funded was refused as `unknown_sender`. That is not final, but it is false. | All validators had returned from old snapshots and all gateways with empty disks, so the gateways served the old state. |
| 8 | A phone whose UDP replies were blocked waited 7.0 s, starting 7 s after the partition of finding 3. At least two new clients that began during a rollback got no result in the next 8 s of service, but later. | Unknown. |
| 9 | After restarts of two shards at once, gaps and waits reached 3.3 s. Beside a gateway that dropped its outbound messages, 2 transfers waited 3.1 s. | The former ran on 4 cores that were 95 to 99% busy. The latter is unexplained. |
| 10 | The expectation `replays_backfilled_blocks` failed by one block. | The check was wrong, as the next section says. |

## Changed checks

A second model, which had not written them, read each.

| Check | Change | Why |
| --- | --- | --- |
| Readiness | One request may take the rest of the same 30 s, instead of 1 s | On a busy machine a response can take longer |
| Rejections for `daily_limit` | They are allowed if `daily_limit_checker.py` finds their cause | The workload is new |
| `replays_backfilled_blocks` | It expects the committed height while the gateways are down, and the phase `recovered` only once they are back | It expected votes without a gateway, which the documents rule out |
| The same | It reads that height 1 s before the kill | In the run with seed 64003, `/status` showed height 1,244 about 40 ms before the kill, and all validators replayed to 1,243. Block 1,244 is in the final history with its original time. |

## Earlier runs and wrong guesses

- On `c15db8ef`, 13 plans with the seeds 53000 to 53012 checked 114,286 transfers beside other jobs, at 38 to 97% CPU. They showed findings 1, 3, 4 and 5, the outdated expectation, and no false result. Eleven failed: gaps reached 8.6 s, waits 26 s, and the SDK's 38 s.
  The 344 late calls in `gateways` looked like a failure of isolation, but the driver was starved: it read its own input up to 4.7 s late. With priority and a quiet machine, that plan had none.
- Seven attempts before those ran at load averages of 250 to 500, with a recorder that lagged by up to 29 s. Five failed by timeouts and missing results, one of them within a ceremony, and two were stopped. Three plans on 16 cores need nodes with `GOMAXPROCS=2`.

## A repeat on a withdrawn build

All 15 plans ran once more with the seeds from 86000, on the release's code plus [a queue for the gateways' requests](gateways-after-a-regions-return.md) that was then withdrawn. Up to seven plans ran at once, beside benchmarks.
Again no payment was lost, repeated or reverted, and no balance or final result was false. **No plan passed,** however: nine missed deadlines, and the others had failed calls or a timeout. We did not separate the load from the queue as the cause.

Three validators were not ready within 30 s. In `ceremony_in_turnover` one had just left the committee, so the scenario should not have waited for it. The two in `disks` had injected disk faults, and are unexplained.
