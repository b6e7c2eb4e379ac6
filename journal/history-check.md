# What the benchmark observes, and how it checks it

## Problem

Every figure and every "promise held" comes from `nalora-bench`. A check that only compares final balances passes a
network that served a wrong balance in the middle of the run, forked and healed, or stalled for ten seconds with a quorum.
The check also has to work when a thousand hosts cannot talk to each other and can hand back only a few bytes per transfer.

## Where certification times come from

| Option | Verdict |
| --- | --- |
| Block times in headers | Rejected. A block's time is when it was proposed. A block proposed before a stall and finalized after it would hide the gap. |
| An observer that streams headers from gateways | Rejected. It is blind whenever gateways are killed or lie, which is when it matters, and it cannot compare validators with each other. |
| Each node appends one line per commit (`internal/commitlog`) | Chosen. One write per commit, no fsync. A height's certification time is the earliest on any node. |

The commit log is the nodes' own testimony, so it is never the only evidence: the times of the receipts that clients
verified must be blocks of that chain, and `THRESHOLD` is checked from the clients' side too.

Whether a shard had a quorum is computed from the times at which processes really stopped and started, not from the
scenario's offsets. A restart counts from the start of the process, so loading state and catching up spend the 3 s.

## Balance reads

The first plan was to bound each read between the balances at its start and its end. That cannot catch a wrong answer for
a busy firm, whose bounds are wide. Receipts carry their block's time, and block times increase strictly, so recording
one time per debit and credit gives each account's exact balance at each block. Every read, waking wallets included, is
compared for equality. Only a transfer whose result is `unknown` widens the comparison, by its own amount.

A final balance must be under a header later than the drain. The light client accepts a header that is 10 s old, so without
that rule an honest but lagging gateway would fail the run.

## Isolation

A latency bound on the healthy shards would fail under overload, which is not a violation, and a p99 ratio is too noisy on
a shared machine to decide an exit code. So the promise is progress on every undisturbed route, and the ratio is a
reported figure. The first version exempted a shard during any fault. A run with faults on every shard then "held" with
zero facts, so losing a minority of the stake no longer exempts anything.

## Several hosts

Hosts return outcomes only. The merge derives the schedule again from the seed, signs it again to get the IDs, and
compares a hash of them with each load process's. Tables are stored by column as differences, then compressed.

Load is divided by sender, in shard order, with equal row counts. Dividing by row number balances better, but spreads one
sender's nonces over clients that cannot keep them within one window, and makes every client verify every shard.

Memory peaks come from `VmHWM` and not from the child's `rusage`: on Linux `ru_maxrss` survives `exec`, so it can report the
parent's signed schedule as the validator's memory.

## Lies

A fork signed by a retired quorum is not among the default modes. It needs keys that should have been erased, and a wallet
that sees it must halt, so it has its own scenario. With all three gateways of a shard serving that fork, 100 of 100
wallets accepted it, as the trust assumption says they will, and the check failed the run. That case is now a test of the check.

## Does the check fail?

`check_test.go` doctors an ideal history in 31 ways, and each must fail under the right tag with the right message.
On its first day against real processes the benchmark found:

- One gateway of three that withheld its witness answer blocked a client for 20 s at an epoch change.
- After a generated history, gateways of other shards could not act as witnesses, so with one lying gateway 91 of 100
  wallets ended `unconfirmed`.

It also failed two runs with gaps of 7 to 9 s that were no bug: the machine's load average was above 500. `LIVENESS` cannot
tell a starved process from a stuck one, so timing runs need their own cores.

## A run in which no wallet accepted the fork

`TestRunFailsWhenWalletsAcceptAFork` once reported `LIGHT-CLIENT` as held on a loaded machine. The check had missed nothing: no wallet had accepted a balance. With two tests and four busy loops on two cores, 2 of 2 runs
had 0 of 30 wallets verified. Their process ran at the lowest priority, got 2% of a core, and every read timed out. With `--pin=false` it now keeps its priority.

In 2 of the next 6 runs, 3 and 6 wallets halted with valid evidence, which is also right. We blamed the honest gateways of the second shard, which a wallet asks when its witnesses are slow, and removed that shard. 10 of 10 runs
then passed, but a race build still had 14 halts: the fault ended 2 s after the wake-up, and slower wallets received the true chain. The fault now outlasts them. The test requires 30 accepted balances and 30 violations.
