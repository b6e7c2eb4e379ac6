# SEC-16: a rejoining validator erased the key that it had just proved

**Found by** an independent test of staking at 48128eb.

**How it showed.** It stayed a candidate with its bond locked, and had no condition.

**Cause.** The proof named the stored key of a validator that had retired while it was stopped. At its next start the node erased that key.

**Fix.** A proof names a new key if a node has ever run in the signer directory. A candidate or member that lacks its key for the next epoch reports `next_key_missing`.

**Failed.** The first attempt looked for a vote log, which `init` creates too. It now looks for the node's lock file.

**Not chosen.** A new key in every proof would break a join from a copy of a directory that was initialized and then moved to its host.

**Cost.** `join` after the first start changes `consensus.key`, so the backup must be replaced then.

**Tests.** `TestProofOfAFormerValidatorSurvivesTheErasureOfItsOldKey`. The reproducer fails at 48128eb and passes now.

**Again after a restore.** An independent test of the operator's tools at e29bc12 restored the two key files, which lack the lock file, and the fault returned. A proof now names the stored key
only if the directory still has the vote log of `init`, has no lock file, and the genesis does not name the key. A whole copy of a joiner's directory from before its first start still looks unused.
A proof that version 3 made names the stored key too. So a block of version 4 rejects a former member's registration of the key with which it left (`TestFormerMemberJoinsAgainWithItsNodeKey`).
The finder's script for that case expects a member, and now gets the refusal.
