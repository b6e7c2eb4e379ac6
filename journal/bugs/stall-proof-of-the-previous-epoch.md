# A stall proof carried signatures of the previous epoch (rank 3)

**Found by** an independent check of the promises at 48128eb, once. It was not repeated on real processes.

**How it showed.** A proof labelled epoch 8 had signatures of epoch 7. Clients reject such a proof, and wait as if there were none.

**Cause.** A gateway cached the verification of each statement until the member's next report, also across a change of the committee.

**Fix.** That change clears the cache.

**Cost.** None.

**Test.** `TestStatementsOfThePreviousEpochProveNoStall`.
