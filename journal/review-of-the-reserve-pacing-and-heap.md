# Review of the reserve after a restart, the relay's pacing and the heap reserve

A second reader tested 221897cd, 9015c7fa, c166f758, 6dcae222 and b4b36899, and found no fault of safety.

## The reserve was still used twice in one wait

A random sweep restarted a needed member beside censoring leaders that withheld their votes: 4, 7 or 10 equal members, round trips of 2 to 50 ms, four loads, downtimes up to 4 s and a catch-up of up to 400 ms.
In a third of the cases the faulty members also claimed to grant the reserve, and in another third one reported a false fence. Traces showed two causes:

- A faulty leader with 20 ms of the reserve left finalized a block without work after the base deadline. That renewed the whole reserve. A late finalization now keeps `spentTime`.
- A term that had lasted 1 s without a due block renewed the reserve while the restarted member was still fenced. That now waits for the fence, for at most 3 s after a return.

| Code | Cases | Above 2.9 s | Above 3 s | Longest gap, s |
| --- | --- | --- | --- | --- |
| 221897cd | 240 | 18 | 5 | 3.26, and 3.81 in a directed test from another sweep |
| Both changes | The same 240 | 6 | 0 | 2.96 |
| Both changes | 170 new ones | 6 | 3 | 3.04 |

The changes were not measured separately. The sweep's own code was not kept. The remaining three cases have 7 members under load, and count 220 to 372 ms of catch-up. They were not traced, and `RestartBesideFaultyLeaders` holds one.
The price is that a slow quorum keeps a limited reserve after a restart until a term fails with it, or has no due block.

The change was then checked for that price. In 120 random cases a needed member delayed each notarize vote by 100 to 900 ms for 20 s, beside censoring members that withheld their votes and probed every 1.4, 2.8 or 4.2 s, or never.
No gap reached 3 s. The longest was 2.74 s before the change and 2.58 s with it. It shortened four cases by over 200 ms, and lengthened two, by 248 and 272 ms.

## What held

| Change | Test | Result |
| --- | --- | --- |
| One pause per member | A third of 10 or 13 members paused beside a false fence, then crashed, and a needed one restarted | Gaps of at most 0.71 s, and 0.83 s without the pause |
| Leaving the source's leader | The relay's tests, with every subscriber leaving its first member | All tests of withholding and silent members pass. By reading, a committee of one never moves, and one of two returns by its probe. |
| Heap reserve under load | 5 nodes with 400,000 accounts on 2 cores, at 200 transfers/s | Each grew from 175 to 600-690 MiB in the first 15 s of the load. The slowest transfer took 82 ms. |
| Heap reserve under `ulimit -d` of 1 GiB | A validator and a gateway with 20 million accounts, at 100 transfers/s | Peak RSS of 650 MiB, and no failure |
| The cached leaders, the idle timeouts, the pauses of a catch-up | Reading and simulator seeds only; the simulator has no idle timeouts | No caller modifies the cached slices |

By reading, the heap reserve has two limits. Free memory is read only while it is mapped, so a busy node keeps its reserve when the machine fills up. That reading is the machine's, so more than about 12 nodes in one cgroup can
exceed its limit. The manual already asks for a limit per node.

## Changed checks

| Check | Verdict |
| --- | --- |
| Simulator: catch-up time instead of no bound without a fast majority | Stricter. The added time lies within the periods that were exempt. |
| Simulator: a cut-off gateway | Weaker, for a wait that no promise covers. The bound starts at the reconnection, and the client's bound is unchanged. |
| Simulator: interrupted downloads | Weaker, only for the 8 s of `checkSettlementTimes`, and until the member holds the newest block. The 3 s bounds and the final convergence still apply. |
| `pacing_test.go` for `TestBusyStreamHasFewerSlices` | It was weaker: it sets the block interval itself, so all tests passed without `recordCommit` in `Tick`. `TestTickMeasuresTheBlockInterval` restores that. |
| `TestHedgedBatchesDoNotReturnToSubmit` | As strict. It keeps four rounds and all assertions, and fails if 40 rounds lack the trigger. |
| The bound of the limited reserve in `reserve_test.go` | Stricter: it also covers the largest load allowance. |
