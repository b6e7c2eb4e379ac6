# `--can-stop` succeeded while `signer/` held a past committee's key

**Found by** an independent test of the operator's tools at e29bc12.

**How it showed.** A validator was stopped during its exit, and returned with a state older than its key file, or older than its last rotation. The key stayed, without a condition.

**Cause.** A key that the committed state did not name counted as erased.

**Fix.** A registered validator that has retired has an erasure pending while `consensus.key` exists. Once the committee refuses it, it erases that file whatever it holds, and the replacement
that its state names as pending. With a recent tip it still erases only a key that the state names, because a power loss can take back the block that registered a newer one.

**Limit.** A replacement key that took effect entirely while the node was stopped looks like the proof of a new join, and stays.

**Tests.** `TestRetiredValidatorWithANewerKeyThanItsStateHasAnErasurePending` and `TestRetiredValidatorErasesANewerKeyThanItsStateOnceItsSuccessorsRefuseIt`.
The finder's script fails at e29bc12 and passes now.
