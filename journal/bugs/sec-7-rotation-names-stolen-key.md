# SEC-7: a rotation after a theft registered the stolen key

**Found by** an independent test of staking at 48128eb.

**How it showed.** A copy of `signer/` could still vote two epochs after `rotate-keys` had succeeded.

**Cause.** The command reused the `replacement.key` of an earlier call.

**Fix.** Every call generates a key, in a numbered file of its own, because the ledger may already name an earlier one. When one takes effect, it and all older ones are erased.
`rotate-keys --proof` refuses a proof that was made without `--new-consensus-key`, which named the current key and also reported success.

**Left.** An owner can still submit a proof from before the theft. Nothing in it tells when the theft was.

**Cost.** A proof of version 3 no longer serves for a rotation. An old order that executes after a newer rotation names an erased key; the node reports `next_key_missing`.

**Tests.** `TestRotationNamesNoKeyThatAnEarlierCopyOfTheSignerDirectoryHolds`, `TestRegisteredReplacementErasesOnlyItselfAndOlderOnes` and `TestValidatorLifecycle`. The reproducer fails at 48128eb and passes now.
