# ARC-13: a dormant account's statement within the retention failed for days

**Found by** an independent test of the retention at 48128eb.

**How it showed.** Once a checkpoint had deleted the block of an account's newest entry, its statement failed with `HISTORY_INCOMPLETE` until the receipt store's next flush.

**Cause.** The chain and the receipt store apply the retention at different times. In between, the entry was not yet an anchor, and its header was gone.

**Fix.** A missing header below the chain's first height now means that the receipt has expired. The account's hash proves any expired newest entry, whichever store has deleted it.
Other lookups of such a receipt get the refusal without a retry delay, which the duplicate search of a payout needs to tell a retention from an outage.

**Not chosen.** A flush after each checkpoint only shortens the window.

**Cost.** None.

**Test.** `TestStatementStartsAtAnEntryWhoseBlockOnlyTheChainHasDeleted`.
