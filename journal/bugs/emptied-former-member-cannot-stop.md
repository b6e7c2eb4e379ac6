# A former member without `data/` never reached `--can-stop`

**Found by** an independent test of the nodes at db135dfc.

**How it showed.** A validator that had joined after the genesis left, and returned two epochs later with an empty `data/`. It stayed `cut_off` at height 0, and kept its consensus key.

**Cause.** Peers no longer serve it, and at height 0 it looks like a new validator that has not joined.

**Open.** Its vote log shows that it has voted. But a former member that is about to join again has that log too, beside a new key, and an erasure cannot be undone. No fix was attempted, for lack of time.
It has no blocks to hand over, so the guide says to stop it and to destroy `signer/`.

**Test.** `TestKnownIssueEmptiedFormerMemberCannotStop`.
