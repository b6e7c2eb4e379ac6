# `TestAuditFindsDamagedReceipts` failed now and then

**Found by** the race pass at df4fcc2, and then by CI, which refused that commit.

**Wrong guess.** The failure was first read as a false report of damage on an undamaged gateway. It was the test's last step, which overwrites the whole receipt log and expects "not checked".

**Cause.** The test. A gateway with an archive flushes its receipt index at its first sync, 250 ms after its start. If a block was final by then, the index covers it, and the audit rightly reports the overwritten log as damage.
With ten copies of the test on three cores, 18 of 80 runs failed.

**Fix.** That step removes the index too, so it always has the case that it names. The other case, which only chance had covered, is `TestVerifyFilesReportsALostLogOnlyIfTheIndexCoversIt`. Under the same load none of 80 runs failed.

## A second test

Repeated runs of `make test` on three cores showed one more, in one of five runs. `TestPausedMembersAreNamedAndPermitNoOtherPause` resumed its validators in a cleanup function, which runs after the test's context has
begun to stop the devnet, and failed if they had exited by then. It now resumes them before it returns. No other test signals a node in a cleanup function.
