# Slow members

**Problem.** Nothing bounds a member's lag while the quorum does not need it. When a failure makes it necessary, the shard waits for its whole catch-up: 6.8 s on the [fleet](fleet-of-version-4.md).
The failed terms are only a symptom. The [third attempt](#the-design-that-is-built) is the default. It bounds the gap on one machine, and **misses the rate at 8% of a core with credits.** [The newest runs](#the-members-own-input) meet the gap on separate machines.

## Options

Prototypes on fc9d777 ran `scenarios/slow-needed-member.toml`: 25 validators at 19,000/s, and a needed member with 8% of a core. No gap can exceed 12 s.

| Option | Longest gap, s | Thousands per second |
| --- | --- | --- |
| None | 10.8; 11.7; 11.6 | 0.1; 0.2; 0.1 |
| A term timeout of 10 s, the most that a timing rule could gain | 11.4; 11.6; 11.4 | 0.5; 0.2; 0.2 |
| Ordering before execution, whose result still needs the slow member | 12.0; 12.0; 12.0 | 0.0; 0.0; 0.1 |
| No signature checks of certified blocks | 11.6; 7.1; 5.2 | 0.4; 3.2; 4.6 |
| Signing the header of a majority, without storing the block or catching up | 0.2; 3.5; 0.2 | 19.0; 18.0; 18.9 |

The last option lets a certificate mean fewer durable copies, so it was rejected in that form.

## Storing and then signing

In a second attempt, the leader sends a trailing member the votes of over half of the stake, the header, and the list of skipped entries. The member builds the block from its batches, signs once that and its ancestors are durable,
and executes later in an eighth of its time. An exhaustive model with power losses and an epoch change finds no invalid certificate, and needs each of those rules. Over 7,000 seeds passed, with slow members in up to a quarter of them.
Its code is commit eafb345.

**It misses the targets** of 2 s and 17,100/s. Three networks of 25 ran at once on 32 cores and one disk, without credits or an epoch change. Rates are for the 12 s after the fault.

| Slow, with 8% of a core | Longest gap, s | Thousands per second |
| --- | --- | --- |
| A member that has trailed, and is then needed | 10.2; 4.1; 4.6 | 0.3; 5.5; 7.9 |
| A member from the moment at which it is needed | 1.4; 2.7; 1.3 | 7.7; 5.6; 5.4 |
| Four members with 43% | 2.6; 1.1; 2.1 | 5.5; 7.0; 4.0 |
| Two members with 35% after a stall | 2.3; 2.6; 2.4 | 3.6; 5.5; 6.4 |

Seven validators on a busy machine did better in the first case, in single runs whose rates cover all 14 s. With the data in memory they had gaps of 0.8 and 1.2 s and settled 18,500 and 18,700/s, and on a disk 1.8 s and 14,400/s.
What else 25 validators add was not separated. Traces of the small networks showed these obstacles:

- **Durability costs what the prototype saved.** Decoding batches, building and writing each block twice, and garbage collection take most of 8% of a core. At 70 blocks a second the member does not even store in time.
- A block of 12,288 transfers holds its event loop for 250 ms when it is executed. The term then times out.
- A member that learns a later finalization from a peer drops the proposals before it, and downloads their blocks again.
- It learns the next committee only by executing the closing block, so an epoch change still waits for its catch-up.
- A faulty leader can make half of the stake store. Those members then verified and listed no batch, so it could censor a gateway. The fix makes them verify the batches of an unserved gateway, which a backlog also triggers.

## The design that is built

[Consensus](../docs/internals/consensus.md#slow-members) has its rules. The budget is 80 ms of CPU time a second. A healthy member takes 6.8 µs per transfer on Zen 5, which is 130 ms. Receiving, decoding and writing twice are
an estimated 2 µs, or 40 ms, and a certificate's check 0.4 ms or more, so three checks per block do not fit at 50 blocks a second. The fault runs a process for 1 ms in every 12.5, so each serial wait costs 12.5 ms.

These are single runs of one shard without credits, on a busy Zen 5 machine. Each row adds to the previous one.

| Change | Trailing: gap, s; share of the rate | Slow from the failure on |
| --- | --- | --- |
| The second attempt, restored | 5.7; not computed | |
| Results for past views, runs with two certificate checks, the stored tip as the engine's tip | 3.5; 75% | 1.8; 31% |
| A member that receives a late majority stops executing | 1.0; 96% | 2.0; 66% |
| Executions on the loop earn a pause of seven times their duration | | 2.6; 74% |
| Execution off the loop with a low priority, instead of the pauses | 1.0; 89% | 1.4; 56% |
| The member's own measurements decide, instead of a late majority | | 1.0; 95% |

- **Wrong guess: that a needed member falls behind.** The quorum waits for it, so it never trails and never asked for help. It has to time itself.
- **Wrong guess: that pacing is enough.** One block holds the loop for 200 to 550 ms at any share, and the term times out. The job off the loop also deleted the pauses.
- **Wrong guess: that the steady state is the hard part.** After one failed term the member drowned in its own repairs: it fetched listed batches and blocks that waited in its sockets, and led its own terms. It now does none of that.
- The first version stored results that no certificate named, which a faulty leader could have used to break a restart.
- Building the body from raw bytes was not tried. A transaction's ID needs its unpacked encoding, so it would save little of the 0.7 µs of decoding.

### Result

Commit c4240a5 on 32 otherwise idle Zen 3 cores with one disk, **one run each**, not ten. Each had two epoch changes, one of them near the fault. The rate is that of the 12 s after the fault, and includes the stall's backlog. Every slow member had caught up at the end.

| Case: gap in s; share of the offered rate | 8%, two shards with credits | 8%, one shard | 16%, two shards with credits |
| --- | --- | --- | --- |
| `slow-needed-member` | 0.5; 94% | 0.3; 98% | 0.2; 99% |
| `slow-onset` | 0.9; **78%** | 0.8; 95% | 0.4; 100% |
| `slow-several` | 1.1; **88%** | 0.6; 99% | 0.5; 99% |
| `slow-after-stall` | 1.1; **61%** | 0.6; 131% | 0.7; 132% |

Two of the first column's runs violated `LIVENESS`, with the backlog's waits. Three more runs were reported as failed with every promise held, which was not examined. On a machine with a load of 50 to 200 the gaps reached 3.1 s, at 36 to 98%.
With one Zen 3 machine per validator (92b9e00, one run each) the gaps were 8.0, 1.8, 1.5 and 4.1 s. A healthy validator there took 0.23 cores in an earlier run, and a packet costs much more, so storing probably does not fit 8%.

## The member's own input

A share of 4 to 5% on Zen 5 reproduced the long gap of the separate machines: 12.6 s. Traces showed a member that downloaded again what it had already received, for these causes:

- **The event loop charged a queue its handler's wall time.** One collection inside a handler cost the leader's queue 190 turns, each with an empty Tick, and its messages lay unread for 1.5 s. A debt is now at most eight turns.
- The member then dropped proposals beyond the 64th, those of an ended term, and all but eight messages of the next epoch. It fetched their blocks, and started sync.
- Its fetch timers ran while it was paused, and a due block made it ask seven signers at once for a parent that it was about to store.

With the last two fixed, that gap was 6.0 s at 4%. With all three it was 6.7 s at 5% on a busier machine, so the first fix has no figure of its own. **At such a share the member cannot store in time.** Its profile has no single cause:
the fault's own signals take 17%, page faults 13%, reading and decrypting 15%, building and appending blocks 10%, the collector 10% and decoding 7%. The lag of a member that no quorum needs is unbounded, and it must store every ancestor before it votes.
Only slowing the shard for it would bound the gap, and faulty members could then do the same.

| Case: longest gap under load in s; share of the offered rate | 9e8474dc on one 32-core machine, three runs | 1b500927 on separate Zen 5 machines, one run |
| --- | --- | --- |
| `slow-needed-member` | **7.7; 15%** with 10% stolen time. 0.4; 97%. 0.5; 94% | 1.9; **79%**, and `LIVENESS` violated |
| `slow-onset` | 0.7; 91%. 0.6; 92%. 1.3; **56%** | 0.9; 96% |
| `slow-several` | 0.5; **87%**. 0.7; **73%**. 1.8; **74%** | 0.5; 92% |
| `slow-after-stall` | 1.5; 100%. 1.4; 106%. The first run was cut off. | 1.0; 94% |

The first column counts the slow shard's debits in the 12 s after the fault, with the stall's backlog. The second counts both shards and the whole run, which is more lenient. Five of the first column's 11 runs violated `LIVENESS`, and one left it undecided.
Only `slow-after-stall` is clearly better than at c4240a5. `slow-onset` and `slow-several` lose 2 to 5 s at the onset, and that was not traced on this machine.

- **Wrong guess: that an overrun need not last 16 blocks.** Without that rule it expired during a stall's backlog, and the member fetched listed batches or executed for 600 ms. The rule is back.
- An overrun from 50 ms per 2,048 gained little for a needed member in the simulator (96 to 98% of the rate against 91 to 99%), and [cost an overloaded shard](load-allowance.md#reproducing-it) 6%.
- **The simulator exempted a fast majority without a leader.** Twelve leaders of 25 equal members hold 48%, and with those slow or down a transfer waited 3.9 s. Leaders now hold half of the stake, so every majority includes one.
  That is not possible beside one large stake without a tenth term to the first honest leader, and stays a known issue. A leader whose execution lags has no guard by a fast majority, because it cannot execute a proposal anyway.
- Seed 67000500 at 9e8474dc fails the check of `ISOLATION`. Two of six members had lost their disks, and the simulator restarted them about every second for 8 s while they downloaded. That check, unlike the one of `LIVENESS`,
  did not require one quorum to stay online. See [the simulator's checks](#the-simulators-checks).
- Seeds 66005330 and 66005614 failed the check of `LIGHT-CLIENT`, which took a proof from a slow validator while a job was executing its stored blocks. Only gateways serve proofs, so the check now skips such a validator.

## The clients' windows and the catch-up

Traces of every view showed a needed member that stored and voted in 130 ms, under a leader with half-empty blocks. **The largest loss was not the member's input.**

- One result over 1.5 s, at the onset, halved each client's window once or twice. Above 375 ms it regrew by an eighth per round trip, and a slow quorum's latency is 500 ms without any queue. It now grows by a third of its headroom to 1.5 s (G).
- The catch-up took half of the member's CPU time. A node whose `GOMAXPROCS` is below its visible cores, as in a container or with `--pin=false`, has no low priority at all. It now pauses while a loaded shard needs the member's votes (P).

These are single runs, as the share of 19,000/s that the slow shard debited in the 12 s after the fault. The variants are switches of commit 93a60fff. The shared machine had a load of 100 to 140, partly on the same disk.

| Machine and case | Neither | G | G and P | Also W | Also O | G and W |
| --- | --- | --- | --- | --- | --- | --- |
| Quiet, `slow-onset` | **49** with stolen time; 102 | | 103 | 102 | 103 | 103 |
| Quiet, `slow-needed-member` | 102 | | 101 | 103 | 103 | 99 |
| Quiet, `slow-after-stall` | 91 | | 132 | 125 | 96 | 118 |
| Quiet, `slow-several` | 100 | | | | **72** | |
| Shared, `slow-onset` | 76 | | | 83 | 91 | |
| Shared, `slow-needed-member` at 6% | 33; 23 | 83; 36 | 81; 71; 40 | | | |
| Shared, `slow-onset` without a low priority | 31; 23 | | 77 | | | |

The last row had 49% with P alone, and 98% without any catch-up. The run with 40% had a gap of 3.6 s, during which the measured round trips, which include a write, were 300 to 860 ms.

- **Rejected: W,** a gateway's window that covers six commit intervals. It showed no gain beside G.
- **Rejected: O,** an overrun from 25 ms per 2,048 if the leader also sent its majority for that view. It showed no gain, and had the worst quiet run. The onset still loses one to two seconds, because 8% of a fast core executes just within the overrun's limit.

## The simulator's checks

| Check | Change | Reason |
| --- | --- | --- |
| Every bound, without a fast majority | **Stricter.** It was suspended, and restarted afterwards. It now grows only by the time in which the members without an unfinished slow job hold at most half of the stake. | The promise adds only the catch-up time. A member that stays busy still extends it without a limit. |
| A transfer's wait | It starts again when its gateway is reconnected. | In seed 71006003 at 18f2bebe the only gateway was cut off for 4.8 s. |
| `ISOLATION` | Its 8 s start again while the quorum needs a member whose download a fault has interrupted. `LIVENESS` still bounds each download. | In seed 67000500 at 9e8474dc, two of six members were restarted 12 times in 8 s. One was always running, and neither had the chain. |

Both seeds pass at their commits with these checks, and `check_liveness_test.go` shows that each check still fails just outside its exception.

## Empty blocks, complaints and echoes

- A term has an [allowance of blocks without effect](../docs/internals/timing.md#complaints). Counting empty proposals would not do, since a leader can carry a batch that is wholly skipped. A gateway can send those too, so an honest leader slows down first.
- **The complaint against a leader that waits for a slow link stays.** The members that do not complain hold under a third. They may be an honest leader and a slow signer beside faulty complainers, or be faulty themselves, and no message tells those apart.
- With 25 equal stakes at 50 ms and eight censoring leaders, a needed echo raised the wait from 2.0–2.2 s to 2.4–2.6 s in six seeds. The formula leaves 125 ms, so leaders that also use all their time could exceed 3 s. No run has.
