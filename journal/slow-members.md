# Slow members

**Problem.** Nothing bounds a member's lag while the quorum does not need it. When a failure makes it necessary, the shard waits for its whole catch-up: 6.8 s on the [fleet](fleet-of-version-4.md).
The failed terms are only a symptom. **This is still open.** Replay without signature checks and the condition `slow_members` are built, and the vote that would bound the gap is not.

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
Its code is commit eafb345, which the history contains and the tree does not.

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
