# SEC-11: a validator that installed a snapshot while it served one panicked

**Found by** an independent test of paged state at 48128eb.

**How it showed.** The next chunk request read a deleted checkpoint.

**Cause.** Served snapshots outlived the state whose checkpoint they read.

**Fix.** Installing a snapshot ends the served ones. The old checkpoint stays until their running jobs have finished.

**Cost.** Their requesters start again.

**Tests.** `TestInstalledSnapshotEndsTheServedOnes`. The reproducer fails at 48128eb and passes now.
