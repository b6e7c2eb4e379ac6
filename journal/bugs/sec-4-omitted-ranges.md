# SEC-4: one proposal made validators allocate 7 GiB

**Found by** an independent test with faulty members at 48128eb.

**How it showed.** A proposal with 2,048 ranges for one slice stopped the shard for 8 to 16 s.

**Cause.** Each range copied the whole slice, before any proof was checked.

**Fix.** Ranges are matched to slices in one pass, in order, and a slice has at most one. An honest proposer writes nothing else.

**Cost.** None.

**Tests.** `TestSeveralOmittedRangesForOneSliceAreRefused`, and the behavior `split_ranges`. The reproducer fails at 48128eb and passes now.
