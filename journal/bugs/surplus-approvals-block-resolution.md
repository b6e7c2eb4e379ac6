# A resolution with more approvals than needed did not fit a transaction

**Found by** an independent test of the union's commands at e29bc12. 48128eb has it too.

**Cause.** `propose` left room for the threshold, and `submit` sent every approval.

**Fix.** `submit` drops approvals until the payload fits. If fewer than the threshold remain, the ledger rejects it with `not_approved`.

**Test.** `TestResolutionWithSurplusApprovalsFitsATransaction`, and the finder's script.
