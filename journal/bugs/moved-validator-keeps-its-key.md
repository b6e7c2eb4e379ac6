# Moved and readmitted validators never erased their keys (rank 3)

**Found by** two independent tests, of staking and of the operator's tools, at 48128eb.

**How it showed.** After a move to a new node key, or a removal with a new admission, `--can-stop` succeeded while `consensus.key` remained.

**Cause.** The erasure needed a record with this node key, and skipped an admitted one, whose key might be registered again.

**Fix.** A former node key counts as retired. The exception for an admitted record is gone, because a node that has run [proves a new key](sec-16-rejoining-validator.md).

**Left.** Seen and not reproduced: two moved nodes reported `cut_off` before `--can-stop` succeeded, and two leaving validators that had lost `data/` stayed at height 0. In both cases `--can-stop` says no.

**Cost.** None.

**Tests.** `TestReadmittedValidatorErasesItsKey` and `TestValidatorMovesToNewNodeAndIsRestored`.
