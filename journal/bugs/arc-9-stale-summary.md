# ARC-9: A summary of reverted blocks hid new payments

**Found by** an independent test of the archive at 48128eb.

**How it showed.** After a restart ceremony, a payment at a reused height got `NOT_FOUND` once the gateway had deleted it.

**Cause.** The objects of the reverted blocks counted as the archive of the new ones, a summary was built from them, and its name did not change when they were replaced.

**Fix.** The catalog holds only [this branch's objects](arc-4-branches-overwrite-the-archive.md), and a summary's name covers their branches.

**Second fix.** A wrong summary that version 3 had written stayed in use. No name of that version is read any more (`TestCommittedSampleIsVerifiedAndServed`).

**Cost.** After the upgrade, gateways write the summaries again. Until then a lookup reads each segment of a group without one.

**Test.** `TestBranchesShareAnArchiveWithoutReplacingObjects`, in which the second branch looks up its payments beside the first one's summaries.

The case that first showed it now passes `--lost-archive` to the ceremony, which otherwise refuses to revert archived blocks. So adapted, it fails at 48128eb and passes with the fix.
