# PAY-29: a feed refused to resume after an entry that it had delivered

**Found by** an independent test of the clients at 48128eb.

**How it showed.** With one gateway cut off and two down, `--after 3` failed with "the account has 1 entries".

**Cause.** `CheckSequence` took a stale header for proof that the shard had stalled.

**Fix.** Only a current header from after the call proves that a sequence number is unknown. A resumed feed reports stale or unreachable gateways to `OnStatus`, and tries again.

**Cost.** In a stall, a wrong sequence number is reported only when the shard resumes.

**Test.** `TestFeedResumesAfterAnEntryThatOnlyStaleGatewaysLack` in `client`.
