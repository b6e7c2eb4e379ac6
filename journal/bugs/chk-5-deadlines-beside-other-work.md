# CHK-5: real-time tests missed their deadlines beside other work

**Found by** continuous integration at 7bb4de4, where three stall scenarios resumed after 3.1 to 3.6 s beside the other packages' linkers. The cause was never measured.

**Measured** with `TestKeyedTransfersSettleOnceThroughAStall` on three cores at cc64eac. It kills two of four validators and starts them again.

| Beside it | The shard resumed in, ms |
| --- | --- |
| Nothing | 157, 143, 138 |
| 60 busy loops on its cores | 454, 471, 481 |
| 300 busy loops | 512, 331 |
| `go test -p 32` of all other packages on its cores; fsync stayed below 11 ms | 325, 306, 244 |
| `strace` that delays each fsync by 0 ms | 369, 230 |
| By 50 ms | 3,463, 3,504 |
| By 150 ms | 10,224, 10,114 |
| By 300 ms | 19,974, 19,760 |

**Wrong guess.** The earlier journal blamed starved cores. No load on the cores came near the bound.

**Cause.** The slope is 66 fsyncs in series for one restart. Most were of directories that the node never writes to: `MakeDirectory` synced every ancestor up to `/`, once for each of six file sets.
So a disk that other programs keep busy delays a restart 66 times, and `/tmp` was among those directories.

**Fix.** A node syncs the ancestors of its two directories once, before it locks them. `MakeDirectory` stops at the directory with the lock file. Every entry is as durable as before.
With 50 ms per fsync the shard then resumed in 1,919, 1,737, 1,899, 1,913 and 1,813 ms, and once in 3,627 ms while the machine's own fsync took up to 293 ms.
Two more of those six runs failed, the one that was read by a transfer's wait of 3.08 s. The bound assumes [writes of 8 ms](../../docs/internals/timing.md#the-budget), so the scenarios still run after the other packages.

**Tests.** `TestMakeDirectorySyncsNothingAboveALockedRoot`, which counts 7 syncs instead of 2 without the fix, and `TestMakeRootDirectoryMakesACopiedRootDurable`.
