# SEC-8: a consensus key of mode 0400 was never erased

**Found by** an independent test of the environment at 48128eb.

**How it showed.** The key of epoch 0 was still stored in epoch 68, without a condition, and `--can-stop` succeeded.

**Cause.** The overwrite failed to open the file. The error was only logged, and the signer forgot the key before it had removed it.

**Fix.** The node makes the file writable first. Any failure is the condition `key_not_erased`, is repeated at each block, and keeps `--can-stop` at no. A retired validator keeps asking its successors until they refuse it, since one that has fallen behind erases its key only then.

**Not chosen.** Removing a file that cannot be overwritten would hide a key that survives behind a symbolic link.

**Cost.** None.

**Tests.** `TestReadOnlyKeyFileIsMadeWritableAndErased`, `TestFailedErasureCanBeRepeated`, `TestRetiredNodeLearnsOfARefusalThatFollowsTheReplication`, and a case of `TestEjectedValidatorErasesItsKeyOnceTheNextCommitteeHasFinalizedABlock`. The reproducer fails at 48128eb and passes now.

**A failed overwrite.** An independent test at e29bc12 made the write of zeros fail. The file was already unlinked, so the next attempt found nothing and reported success. The signer now keeps
the descriptor until the write succeeds (`TestFailedOverwriteIsRepeatedAfterTheUnlink`). A restart closes it, after which no program can reach those blocks.
