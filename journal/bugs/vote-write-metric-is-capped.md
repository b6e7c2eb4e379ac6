# The metric of vote writes never exceeded 30 ms

**Found by** [a profile of the whole network](../where-the-time-goes.md) at 3628e0f.

**How it showed.** Validators that were blocked on the disk for 59% of the time all reported a `vote_write_seconds` of 0.030.

**Cause.** The status and the metric exported the average that pacing uses, which limits each sample so that one stalled fsync hardly moves it.

**Fix.** They export a second average without that limit. Pacing is unchanged. One stalled fsync now raises the metric by a sixteenth of its duration.

**Test.** `TestUncappedWriteLatencyShowsASlowDisk`.
