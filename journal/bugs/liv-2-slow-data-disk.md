# LIV-2: one slow data disk stopped a shard

**Found by** an independent test of recovery at 48128eb.

**How it showed.** With 1.5 s per sync of one needed block log and a fast `signer/`, no block was certified.

**Cause.** A member reported the faster of its last two writes, and every second one was a nullify vote, which needs no block.

**Fix.** It also keeps the last two writes that synced blocks, and reports the slower kind.

**Not chosen.** A separate minimum for nullify votes would stay high after the disk had recovered, because a healthy shard writes none.

**Cost.** None measured.

**Tests.** `TestTimeoutsFollowASlowBlockLogBesideAFastVoteLog`, which also requires that the timeouts fall again. The simulator has one latency for both disks. The reproducer fails at 48128eb and passes now.
