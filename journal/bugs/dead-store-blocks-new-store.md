# A new store got no old history while a dead one was configured

**Found by** an independent test of the fixes of version 4.

**How it showed.** With a dead store, a working one and a new one, the old history stayed in one copy.

**Cause.** The completion of copies waited until every copy had been listed, and paused for a minute after an error of any copy. Summaries also stopped at the first group that one copy refused.

**Fix.** Each listed copy has its own progress and its own pause. A summary is finished once two copies have it.

**Cost.** None.

**Test.** `TestNewStoreGetsTheOldHistoryBesideADeadOne`.
