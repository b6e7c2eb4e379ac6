# Flaky tests of version 5

The real-time tests were repeated at idle priority on an oversubscribed machine, with `GOMAXPROCS=32`. Three causes appeared at first.

| Cause | Before | After | Fix |
| --- | --- | --- | --- |
| A first payment required a tariff in the response to `GetAccount`. A header of version 1 has none, and gateways of version 4 send none. | 7 of 60 starts of the version 1 sample | 0 of 100 | The client verifies the header alone, and reads the tariff separately. |
| `make test` and `make check-upgrade` could run the same sample network at once. The copies share keys and stored addresses, so they read each other's state or halt on a fork. | 2 of 2 overlaps | 0 of 3 | A test locks the sample's archive. |
| A devnet reports itself ready with a quorum, and four tests assumed that every validator runs and has recovered. | 1 of 2 suite runs; 6 of 12 runs of those tests with one validator started 3 s late | 0 of 24 with that delay | `startReadyDevnet` |

Plain repetition found each cause once. A targeted delay, or a loop over only the failing step, then gave its rate.

Wrong guess: reads that follow a capture on another host looked racy with two gateways. Pausing gateways for up to 0.4 s failed none of 80 runs.

The scenarios of `nalora-bench` miss their 3 s bound at idle priority under a load average of 300, and one missed it by 80 ms with 38% disk wait. At normal priority, the other 8 runs of the package passed.

## The gateway's disk budget

One `.ci/run` with cold caches, a load average of up to 600 and 25% stolen time failed all three tests of `disk_budget_test.go`. Repeating them beside 40 busy loops on 2 cores showed a second cause.

| Cause | Evidence | Fix |
| --- | --- | --- |
| Each test makes 40 to 55 sequential rounds of 200 payments, and has 60 s in all. | A round took 0.2 to 3.6 s beside the busy loops. | `make test` runs `internal/gateway` after the other packages. It took 24 s in the next `.ci/run`, against 82 s; that machine was also less loaded. No limit changed, so enough outside load still fails these tests. |
| One test expected a refusal right after the status had shown `disk_budget_reached`. But the usage can fall during the outage, probably when a checkpoint replaces another, and the status is up to 0.5 s old. | The usage fell by about 60 KB in 2 of 12 runs. The one failure was not traced. With a temporary file that forces such a fall, the test failed 6 of 6 runs. | It waits for the next status and submits another transfer, at most three times, and counts the admitted ones in the statement. 0 of 6 runs failed with the temporary file. A second reader asked for the bound. |

Rejected without a trial: an open-loop load would not depend on the latency, but 1,000 payments in flight exceed the reserve of a budget of 4 MiB.

## A browser that closed during a click

`clock.js` once failed at a load average of 380, because the browser closed while the script waited for the disabled `#confirm` button. Its log is lost, and **the failure was not reproduced**.
Of 13 runs on 2 shared cores, the 4 most starved ones failed, each by a timeout of 30 s and none at that button. A script that clicks a disabled button then showed which events give that error:

| Event | Error |
| --- | --- |
| The button stays disabled | `Timeout 30000ms exceeded` |
| An exception in the page | That exception |
| The Go test's timeout, which sends SIGKILL (the first guess) | None; the script is killed |
| The renderer, the GPU process or all of Chromium paused three times for 35 s | None |
| Chromium's main process is killed | `Target page, context or browser has been closed` |
| The script gets SIGTERM or SIGHUP | The same, from Playwright's signal handlers |

So neither a fault of the page nor the timeout explains it: Chromium exited, or the script got a signal. The handlers are now off, so that a signal appears as one.

The same trials found that Chromium reports `navigator.onLine` as false in a network namespace with only loopback. The page then says that it is offline, and `clock.js` failed after 30 s with an unrelated message. The scripts now fail at once and name the cause.

## The tests added after 9a2fd93

They ran up to 10 times beside 6 busy loops on 2 cores, and 3 times under the race detector. The deterministic tests of the simulator and the recovery model were not repeated.
Only `TestNodesUseTheArchiveOfTheFlag` failed, in 2 of 10 runs beside four browsers and a whole `.ci/run`. The failure that was read missed the 3 s bound, as the other scenarios of `nalora-bench` do under such load. It passed 8 of 8 runs on 2 otherwise idle cores.
