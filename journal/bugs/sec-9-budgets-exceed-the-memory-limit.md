# The request budgets of a gateway exceeded its memory limit

**Found by** sending the requests of the gateway and ledger reproducers at ten times their number, all at once.

**How it showed.** A gateway under `ulimit -d` of 1 GiB ran out of memory in three of four runs. The load was 1,000 requests for 4,096 credits and 16,000 for 4,096 refusals that read no response,
6,000 repeated batches, 80 unsigned requests for a large void receipt, 200 oversized requests and 6,000 feeds.

**Cause.** Each kind of request had a budget, but those added up to 1,008 MiB under any limit, beside the connections and the accounts.

**Fix.** The budgets and the number of connections follow the memory limit, and the state leaves room for them.

**Measured.** It survives five of five runs on four cores, with a peak of 651 MiB. Every payment of another address settles at its first attempt, within 0.96 s. The repeated batches were sent
to a running shard, and not to a stalled one as in their reproducer.

**Cost.** At 1 GiB a gateway holds a quarter of the feeds and waits, and 8,192 connections. From 2.5 GiB on nothing changes.

**Limits.** A change of the limit reaches the budgets only at the next start.

**Test.** `TestAllBudgetsTogetherFitTheMemoryLimit`.
