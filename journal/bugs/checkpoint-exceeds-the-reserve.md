# A checkpoint took a gateway past its disk budget

**Found by** [the repetition of a starved run](liv-16-archive-latency.md), at 51e18c76.

**How it showed.** With 187,500 accounts and a budget of 128 MiB, a gateway stored 128.7 MiB. In a second run, samples showed 127.4 MiB at the end of a checkpoint, which had grown by 7 MiB after the gateway had stopped following.

**Cause.** A checkpoint never waits for room, because the deletion of blocks depends on it. The reserve was meant to cover it, but was a sixth of the budget, 21 MiB, whatever the checkpoint's size, here 25 MiB.

**Fix.** Both thresholds leave room for what the running or the next checkpoint has yet to write. A checkpoint below 1/24 of the budget changes neither, up to 2 GiB. In two more starved runs the peaks were 123.5 and 124.6 MiB.

**Cost.** A node with a large state for its budget refuses transfers earlier.

**A regression.** At first a larger checkpoint counted as a quarter of the budget. An independent test then showed that 600,000 accounts in 128 MiB stopped all payments, in 7 of 7 runs: the checkpoint, its increments
and the later blocks passed the lowered threshold. That was worse than the old bug, so a checkpoint above a quarter now adds nothing. The finder's script passes (one run).

**Left.** Such a checkpoint can exceed the budget while it is written. `TestKnownIssueLargeCheckpointExceedsTheBudget` shows that on the thresholds; it was not run on real processes.

**Tests.** `TestReserveHasRoomForALargeCheckpoint` and `TestUnwrittenBytesFallWhileACheckpointIsWritten`.
