# `bond` of a readmitted validator settled, but it never became a member

**Found by** an independent test of the operator's tools at e29bc12. It came from d8d1a14, which erases the key of such a validator.

**Cause.** `bond` made a former member a candidate with its old consensus key.

**Fix.** In a block of version 4 it is rejected with `not_registered`, and the command names `join`.

**Test.** `TestFormerMemberJoinsAgainWithItsNodeKey`.
The finder's script fails at e29bc12 and passes now.
