# Crash trials, empty disks and Byzantine behaviors with one leader per term

A model that wrote none of the consensus code repeated these scenarios after the change to [terms](terms.md). All ran unpinned on one 32-core machine that other work kept at a load of 26 to 330.
A run got about four to five cores while the machine was contended, and the 100 validators of the crash trials need about ten. So the runs show how the shard behaves when it is short of CPU time, and say nothing about capacity.

## Crash trials

The target is no gap above 2.5 s in 200 trials. R is the round trip that the validators log when they end a term, and the promise covers up to 58 ms including a write.

| Commit | Shards | Machine's load | Median trial | Longest gap | Trials above 2.5 s | Trials with a median R of at most 58 ms, and their longest gap |
| --- | --- | --- | --- | --- | --- | --- |
| b1204e5 | 4 | 53 to 299 | 886 ms | 15,661 ms | 34 | 117; 1,758 ms |
| 23735af | 2, at the same rate per shard | 79 to 330 | 590 ms | 12,975 ms | 41 | 113; 2,229 ms |
| 14d445d | 4 | 71 to 256 | 606 ms | 6,028 ms | 29 | 119; 2,833 ms |
| 14d445d | 4 | 26 to 95 | 121 ms | 1,390 ms | 0 | 154; 1,390 ms. The other 46 ended no term. |

The last run repeated the third unchanged once the other work had mostly ended, in order to test the diagnosis below. It held every promise, and no transfer waited over 1,697 ms.
The first three violated `LIVENESS` and `ISOLATION`, and held every other promise. The misses came in the same minutes on independent shards:

- In most of those minutes the median R was 60 to 220 ms. Eight dead leaders cost eight rounds of nullify votes, which then took up to 0.7 s each.
- A restart took up to 13 s instead of under 1 s. The next trial then stopped eight more members while the earlier ones were still replaying, so no quorum could vote. The check counts a process as online from its start.
- The two misses with a low median R had spikes of 166 and 897 ms, in the same seconds as a miss on a third shard.

The first 101 trials of the second run came before the load rose above 130, and their longest gap was 1,535 ms.

## Nine empty disks

| Commit | Machine's load | Resumed in | Longest transfer | `LIVENESS` |
| --- | --- | --- | --- | --- |
| b1204e5 | 136 | 2,750 ms | 4,427 ms, with the stall of 1 s | Violated by 467 transfers, the first of which waited 3.4 s |
| 5d80371 | about 50 to 110 | 1,274 ms | 2,586 ms | Held |

In the first run a restarted validator spent 0.65 s on the genesis, 1.5 s on the snapshot, and 0.3 s until its first block.

## Byzantine behaviors

`byzantine-capacity.toml` ran at 3,000 transfers/s, where the fault-free p99 was 446 ms. At 60390d3 each of the 33 behaviors and `all` held every promise. The longest transfers took 2,732 ms under
`duplicate_batches`, 2,220 ms under `all` and 2,038 ms under `empty_blocks`.

The logs showed two gaps in that sweep. `censor` [censored no batch](replaced-tests.md#tests-that-had-become-looser). And a faulty leader that meets its deadlines stays, so the behaviors that work against an
honest leader never met one: `false_complaints` changed no message. `late_credits` has nothing to delay in one shard. Nine behaviors were therefore repeated with validators 10 to 17, which do not lead.

| Run | Load | Longest transfer |
| --- | --- | --- |
| `censor` after its repair, at 50a72cb and 14d445d | 125; 63 | 1,031 ms; 655 ms |
| `demote_leaders` against honest leaders, at the same commits | 171; 98 | **5,614 ms**; 350 ms |
| `withhold_votes`, likewise | 178; 84 | **3,730 ms**; 356 ms |
| `false_lists`, likewise | 180; 75 | 2,914 ms; 424 ms |
| Six others against honest leaders, at 50a72cb | 100 to 150 | At most 2,308 ms |
| `duplicate_batches` and `all` again, at 14d445d | 50; 42 | 284 ms; 1,174 ms |

In both misses eight members answered pings and withheld their votes. R then describes the median honest member, while each quorum needs the slowest. Under `demote_leaders` R stayed at 20 to 80 ms, and 17 terms in a row timed out.
The least timeout of 175 ms covers a slowest member within the promised 58 ms, and the back-off covers a slower one only after ten failed terms. We did not measure the slowest member's round trip,
so that it was slower is an inference from the load and from the later runs.
