# With a damaged checkpoint and a full disk, a validator exited after every start

**Found by** an independent test of the operator's tools at 48128eb.

**How it showed.** Three exits in three starts, each with `verify-checkpoint.tmp: no space left on device`.

**Cause.** The marker that makes the next start verify the checkpoint held the error's text, so it needed a free block. A start also deleted it before a new checkpoint existed.

**Fix.** The marker is empty, and stays until a start finds no damage. It still needs a free inode.

**Cost.** One more start verifies a whole checkpoint.

**Test.** `TestDamagedCheckpointIsNotTrustedAgainBeforeItIsReplaced`.
