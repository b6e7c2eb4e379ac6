# SEC-1: a faulty first leader kept a shard on protocol version 1

**Found by** an independent test with faulty members at 48128eb.

**How it showed.** Six honest members voted for blocks of version 1 without end, and no payment executed.

**Cause.** Height 0 is of version 1, and the ledger refuses such a block only after one of version 2. A proposal could carry either body.

**Fix.** The proposal's decoder rejects a body of version 1. Blocks that were notarized before an upgrade are fetched, so they still become final.

**Cost.** None.

**Tests.** `TestProposalOfAnEarlierProtocolVersionIsRejected`, and the behavior `version_1_blocks`. That behavior rewrites only the message, so its leader executes another block than the members; it does not show the old fault by itself. The reproducer fails at 48128eb and passes now.
