# REC-11: the fork procedure failed once another shard had paid into the abandoned branch

**Found by** an independent test of recovery at 48128eb.

**How it showed.** After the guide's steps the validators reported `blocks_missing` or `fork` again, and `propose-restart` refused.

**Cause.** The paying shard held an acknowledgement under a header of the abandoned branch, and showed it as a witness. Nothing could declare that header abandoned. The shard had also deleted the acknowledged entries.

**Fix.** `nalora node --abandoned-branch DIRECTORY` names the branch by its data. Its headers are then ignored, the other shards' cursors must be prefixes of the kept outbox, and the slices in its blocks are credited again.

**Rejected.** Only ignoring the headers would pass the reproducer, whose one entry is still in the payer's outbox. That outbox deletes pages of 256 entries, so under load the channel would never credit again.
Rebuilding the pages at the payer needs re-execution, since validators keep no receipts.

**Cost.** Each validator needs a copy of the abandoned data, and memory for its state, during the procedure.

**Left open.** A joint audit keeps reporting the acknowledgements of the abandoned branch. Blocks of that branch that only the archive still holds are not read.

**Tests.** `TestKeptBranchCreditsWhatAnotherShardHasPaidIntoTheAbandonedOne` and `TestBranchWhoseTransfersAreCreditedCannotBeAbandoned`. The reproducer was adapted to pass the flag, and also checks the repeated credit.

An independent test then found a case that is still open. If the paying shard holds a ceremony before the repeated credits are final, its order makes the kept branch refuse those slices, and the channel stops.
Exempting them was rejected: that ceremony may have reverted their debits, and nothing yet proves that it has not.
