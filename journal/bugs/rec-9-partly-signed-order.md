# REC-9: a partly signed order stalled the shard for good

**Found by** an independent test of recovery at 48128eb.

**How it showed.** Two of four validators had started with an order when an intact one returned. All stake was online, nothing was certified, and `propose-restart` refused.

**Cause.** Each validator signed as soon as it started, and a signer never votes below the order's view. The returned log ended `vote_logs_lost`, which the command required.

**Fix.** A validator first consents, which binds nobody, and signs only when a quorum consents. That shrinks the window from the operators' minutes to about a second. A signer that is caught in it reports
`vote_logs_lost` when the shard stalls, so a second order can be written.

**Rejected.** Letting a signer vote below the order's view: it could help to finalize a block that the order, completed later by a stale member, skips.

**Cost.** The consensus message has version 4. A signer that is caught in the window stays fenced until the next order or epoch.

**Tests.** `TestShardResumesAfterHalfOfItsStakeHasStartedWithAnOrder` and `TestSignersOfAnUncertifiedOrderAskForAnotherAndSignIt`. The reproducer was adapted: it names the absent validator as lost, and waits for
"has consented" instead of "has signed".

**Left open.** `TestKnownIssueLoneSignerOfAnOrderStaysFenced` shows that cost. A finalization above the signer's probed view proves that the order can no longer be certified, so the signer could then lower the view of its log.
That was not built, because it would be the only rule that lowers a vote log, and the recovery model does not cover it.
