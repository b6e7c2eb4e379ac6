# What continuous integration runs, and what it costs

CI ran neither the race detector nor the seeded bugs, and nobody had timed `make test` on two cores. Unless stated, the figures are from a 32-core machine whose load average
was 100 to 300 from other work, so the wall times are upper bounds.

## Two cores

| `make test` under `taskset` on two cores | Wall time | CPU time |
| --- | --- | --- |
| Before, with the dependencies compiled | 17 min 35 s | 1,082 s |
| Without `go vet`, with empty caches, including the downloads | 18 min 18 s | 1,305 s |
| With `-short` too, with the dependencies compiled | 11 min 21 s | 788 s |
| The same at 14d445d | 10 min 33 s | 928 s |
| The same at dd36388, at a load average of 35 to 60 | 9 min 10 s | 827 s |
| The same at 7017dbc, on a Xeon at a load average of 14 to 95. Every test passed. | 8 min 34 s | 646 s, without system time |

The simulator's package took 300 core-seconds, `internal/cli` 166 and `nalora-bench` 98. Four sweeps held half of the first: the determinism check, whose seed 0 is a long run (53 s),
every Byzantine behavior (42 s), 100 losses of every data directory (31 s), and withheld parents among 25 members (21 s). They now run unchanged in `make test-sweeps`, and the package takes 153 s.
`GOGC=400` saved only 7% in the simulator, and was not kept. A start of `nalora` costs 45 ms of CPU time, much of it in the initializers of the spreadsheet and S3 libraries.

At 14d445d two stall scenarios missed their 3 s, with gaps of 2.8 and 3.9 s, while a race run with 32 parallel networks shared their cores. At a load average of 34 their gaps were 0.7 to 1.0 s in ten runs.
Tests that check real time cannot pass on starved cores.

`make test` starved them by itself. In the first complete `.ci/run` of a clean clone, at 7bb4de4, three stall scenarios resumed after 3.1, 3.1 and 3.6 s while about a hundred other test programs were being linked and run.
Their nodes had taken 7 to 9 s to start. Alone on the same machine, the package's six stalls resumed in 8 to 313 ms. It now runs after the other packages, with unchanged limits. Whether the cores or the disk delayed it was not measured.

## The race pass

`go test -race` does not see a race in a process that a test starts: the report goes to a node's log, and the exit code is lost when the node is killed. `scripts/check-races` collects the
reports of all processes through `GORACE=log_path`. A deliberate race in a child process fails it, while the test passes. The only race found was in a mock of the payout tests.

| Tried | Result |
| --- | --- |
| The scenarios of `nalora-bench`, six at a time | 8 tests failed, by the 3 s bound or a timeout. None reported a race. |
| Two at a time | 2 failed, one of them by the flaw below |
| The gateway's networks, 32 at a time | At least 7 failures in two runs. In an earlier run with six at a time, one test reached its timeout. |
| The simulator | Unfinished after 24 core-minutes. Each of its networks runs in one goroutine, so it is left out. |

Longer limits for instrumented builds would need a second set of constants in the checkers. Instead `make test` enforces the limits, and only a race fails those three packages in the race pass.

## Seeded bugs

All 32 bugs of the protocol and all 4 of the client were caught, in 28 core-minutes. The latest first seed was 200.

## Failures that did not depend on the product

- **`check-generated` passed only at one directory depth.** esbuild wrote the relative path from the checkout to `GOROOT` into a comment. The module also depended on the installed Go and `xz`.
  The build now takes Go's version from `go.mod`, and keeps the committed archive if it decompresses to the same module. The check then passed in another directory, as another user, with empty caches and with conda-forge's Node.js.
- **The wallet page accepted a corrupt certificate.** The mock corrupted it only in the balance's response. When the tariff arrived first, with the valid certificate of the same header, the page was right to accept the balance.
- **Wallets refused a fork that they should accept.** The gateways' fault ended with the load, 2 s after the wake-up, so a slow wallet saw both chains. The first guess, that the proxy relays the truth when its gateway is overloaded, was not needed: a fault of 1,050 ms reproduced it.
- **A closed client got a TLS alert instead of a reset,** in 31 of 1,500 runs on a shared core. The test closed before the server had finished the request. It now waits for that, and passed 1,500 of 1,500.

## The CometBFT comparison

The program was rewritten for the repository, with only the tuned settings. It no longer has the default mempool, the killed proposers or the light client. On Zen 3 the old and the new program alternated for 8 s per rate:

| Offered per second | p99 of the new one, ms | Of the old one |
| --- | --- | --- |
| 10,000 | 2,023 | 563 |
| 12,000 | 707 | 743 |
| 14,000 | 737 | 872 |

The first run on a new machine was much the worst in this series and in the next, as it was [earlier](capacity.md). Between those runs, Nalora at 5c5faff had a p99 of 193 ms at 60,000/s, 300 ms at 75,000/s and 803 ms at 90,000/s.
At 5d80371, on another Zen 3 machine, it had 1,433 to 1,619 ms at 90,000/s. The two commits were not compared on one machine.

## A write after a node has stopped

One run of `make test` failed because a test's archive directory gained a file while it was being removed. A write to a directory returned as soon as its context ended, and continued on its own goroutine
after the node had stopped. It now gets 2 s to finish. An unresponsive file system still cannot keep a node from stopping.
