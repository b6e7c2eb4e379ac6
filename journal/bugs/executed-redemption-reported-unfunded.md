# A repeated `union submit` reported an executed redemption as finally rejected

**Found by** an independent test of the operator's tools at 48128eb.

**How it showed.** After a redemption of 90% of a balance, the repeat printed a final `insufficient_funds`.

**Cause.** The ledger checks the funds, the daily limit and the supply before a resolution's nonce, and the command printed the submission's rejection as the result.

**Fix.** After those reasons and `resolution_nonce` the status is `unknown`. For a redemption, the command also searches the account's newest 10,000 entries, and names the transaction that has redeemed.

**Cost.** That search.

**Test.** `TestRepeatedRedemptionNamesItsExecution` in `internal/cli`.
