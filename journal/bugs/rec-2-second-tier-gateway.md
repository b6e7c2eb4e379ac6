# REC-2: the ceremony reverted blocks of a running second-tier gateway

**Found by** an independent test of recovery at 48128eb.

**How it showed.** The validators and the first tier returned from snapshots. A gateway behind an upstream kept running with every block. Nobody reported `blocks_missing`, and the ceremony reverted a settled payment.

**Cause.** A gateway did not let its upstreams read its chain, and as a witness it showed only its own tip.

**Fix.** Upstreams may read the chain. The witness request is now a survey, which each gateway passes on to its followers. A gateway verifies a higher header of a follower, fetches its blocks, and shows
the header meanwhile. This also runs at an undeclared rollback and after the loss of every `data/`.

**Rejected.** Passing on plain lists of absent nodes: the gateways of a genesis follow each other, so a stale entry would circulate for ever. Entries carry a hop count instead.

**Cost.** The witness message has version 2. A cold start waits up to 1 s for a silent gateway of any tier, and no longer only of the first.

**Tests.** `TestShardFetchesItsLostBlocksFromASecondTierGateway` and `TestSurveyListsTheFollowersOfAGateway`.
