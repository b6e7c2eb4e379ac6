# ARC-11: With three copies, one full store and a restart ended all deletion

**Found by** an independent test of the archive at 48128eb.

**How it showed.** The restarted gateway reached its budget, although two stores worked.

**Cause.** The probe of independence failed at the first copy that refused it.

**Fix.** The probe leaves out a copy that fails, and passes if two return their own values. The other failures are reported as `archive_failing`, and are probed again at a release after a minute.

**Cost.** None.

**Test.** `TestTwoOfThreeCopiesSufficeForTheProbe`.

**Later.** Without a release, nothing repeated a failed probe, so `archive_failing` outlasted the fault. It is now repeated every 10 s: `TestFailedProbeIsRepeatedWithoutARelease`.
