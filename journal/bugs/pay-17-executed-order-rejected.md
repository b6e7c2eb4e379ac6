# PAY-17: an executed order was reported as finally rejected

**Found by** an independent test of the clients at 48128eb.

**How it showed.** A submission timed out and executed later. After a third approval, the repeated `order submit` printed `rejected`, final, RJCT.

**Cause.** An order's ID includes its approvals. If that ID had no receipt, the submission's rejection became the order's result. But `order_nonce` is also what a copy of an executed order gets, and so is `not_approved` once the quorum has changed.

**Fix.** After those two reasons, `ExecuteOrder` reads the receipt of the order's nonce if its key can read the account, and otherwise tries the IDs of up to 64 subsets of the approvals. Without a deciding receipt the status is `unknown`. An ID without the approvals would be simpler, but changes execution.

**Cost.** Up to 65 lookups after such a rejection. An order that is too early or lacks approvals is `unknown`, with the reason, instead of `rejected`.

**Test.** `TestExecutedOrderIsNeverReportedAsRejected` in `client`.
