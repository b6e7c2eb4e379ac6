# Flaky tests of version 5

The real-time tests were repeated at idle priority on an oversubscribed machine, with `GOMAXPROCS=32`. Three causes appeared.

| Cause | Before | After | Fix |
| --- | --- | --- | --- |
| A first payment required a tariff in the response to `GetAccount`. A header of version 1 has none, and gateways of version 4 send none. | 7 of 60 starts of the version 1 sample | 0 of 100 | The client verifies the header alone, and reads the tariff separately. |
| `make test` and `make check-upgrade` could run the same sample network at once. The copies share keys and stored addresses, so they read each other's state or halt on a fork. | 2 of 2 overlaps | 0 of 3 | A test locks the sample's archive. |
| A devnet reports itself ready with a quorum, and four tests assumed that every validator runs and has recovered. | 1 of 2 suite runs; 6 of 12 runs of those tests with one validator started 3 s late | 0 of 24 with that delay | `startReadyDevnet` |

Plain repetition found each cause once. A targeted delay, or a loop over only the failing step, then gave its rate.

Wrong guess: reads that follow a capture on another host looked racy with two gateways. Pausing gateways for up to 0.4 s failed none of 80 runs.

The scenarios of `nalora-bench` miss their 3 s bound at idle priority under a load average of 300, and one missed it by 80 ms with 38% disk wait. At normal priority, the other 8 runs of the package passed.
