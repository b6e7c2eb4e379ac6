# REC-9: a partly signed order stalled the shard for good

**Found by** an independent test of recovery at 48128eb.

**How it showed.** Two of four validators had started with an order when an intact one returned. All stake was online, nothing was certified, and `propose-restart` refused.

**Cause.** Each validator signed as soon as it started, and a signer never votes below the order's view. The returned log ended `vote_logs_lost`, which the command required.

**Fix.** A validator first consents, which binds nobody, and signs only when a quorum consents. That shrinks the window from the operators' minutes to about a second. A signer that is caught in it reports
`vote_logs_lost` when the shard stalls, so a second order can be written.

**Rejected.** Letting a signer vote below the order's view: it could help to finalize a block that the order, completed later by a stale member, skips.

**Cost.** The consensus message has version 4.

**Tests.** `TestShardResumesAfterHalfOfItsStakeHasStartedWithAnOrder` and `TestSignersOfAnUncertifiedOrderAskForAnotherAndSignIt`. The reproducer was adapted: it names the absent validator as lost, and waits for
"has consented" instead of "has signed".

## A lone signer stayed fenced

**Found by** the simulator, as the cost of this fix. A signer whose peers resumed without the order did not vote until the next order or epoch.

**Fix.** It withdraws once active members with more than 2/3 of the stake reply to its probe, from below the order's view, with a block certificate above the order's block. An active member there has not signed the order, and one
with that certificate never will. The honest ones among them hold more than a third, so the order cannot be certified. The signer then treats its log as lost, which the probe and the fence already cover.
Members stop presenting its vote for the order as proof of an old log.

**Rejected.** Withdrawing at any finalization in a skipped view: a returning node can show an old one that the order abandons. The second model finds a stall without the quorum.

**Cost.** The signer counts as a validator with an empty log for two blocks.

**Test.** `TestLoneSignerOfAnOrderVotesAgainOnceTheShardHasBypassedIt`. The simulator's check of the fence now allows a vote below a restart vote only after the shard has notarized a skipped view.
