# REC-13: On one file system, the mirror was no second copy

**Found by** the simulator, in seeds 6002923 and 20000613 ([near misses](../near-misses.md)).

**How it showed.** One flipped bit destroyed a block in `data/` and in `signer/blocks/`. Copying a backup over either directory damaged the other too.

**Cause.** The mirror's files were hard links, which [saved a write](../one-write-per-block.md).

**Fix.** The mirror always writes its own files. The links of an earlier release are read like any generation, and are deleted after the first vote.

**Cost.** With both directories on one file system, each block is written twice, and a vote waits for a second fsync, as it already did on two. Not measured again.

**Test.** `TestMirrorSurvivesTheOverwritingOfItsSource`. It replaces `TestLinkedMirrorAddsNoWrite`, and the seeded bug in the link's fsync became one in the fsync of the mirror's directory.

**Timed with the other fixes,** one shard at saturation, three alternating runs each. At 2e9b8e3: 83,797, 81,940 and 83,555 per second against 83,710, 93,942 and 93,363 of 48128eb, a median 10.5% lower.
At 9156fea, on a slower machine, the median was 18.6% lower (60,082, 56,637 and 66,134 against 73,783, 73,184 and 76,319), and at d20c3e4 12.7%; [the performance page](../earlier-figures.md#one-machine) has those runs. No fix was timed alone.
