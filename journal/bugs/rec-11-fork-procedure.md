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

## A ceremony of the paying shard

**Found by** an independent test of this fix.

**How it showed.** The paying shard held a ceremony before the repeated credits were final. On real processes 0 of its 300 debited transfers were credited, and the channel stopped.

**Cause.** Its order voids the certificates of all earlier blocks, and the deleted entries existed only under those.

**Fix.** The validators request a proof of the paying shard's outbox from its first retained entry, and extend it backwards with the abandoned blocks' entries. The new slices carry a header that the order keeps.
The replay now follows the relay's buffer, so it also resumes after an order has emptied that buffer.

**Rejected.** Exempting the stored slices: that ceremony may have reverted their debits. Making that ceremony wait for the replay: each of two stalled shards would wait for the other.

**Cost.** 64 bytes of memory per abandoned entry during the procedure.

**Tests.** `TestCeremonyOfThePayingShardDuringTheForkProcedureLosesNoTransfer`, in both orders and with reverted debits, and `TestAbandonedChannelProvesExactlyThePrefixesOfTheOutbox`.
A script with real processes fails at e29bc12 and passes now. It also shows that the joint audit passes the branch to keep, and names the shard that has credited it when given the other.
