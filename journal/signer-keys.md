# Storing evolving consensus keys

## Problem

A validator steps its consensus key every 32 epochs. Between announcing the next key and the boundary it needs both. A crash at any
point, or a restore from an old backup, must leave it able to sign with whichever key the ledger names; and old keys must be gone.

## Options

The starting design writes the next key over the key file and then announces it. That loses the current key if the process restarts
before the boundary. Storing both keys works, but needs a sync before `ready` and has three states to recover from.

The next key is a hash of the current one, so it need not be stored at all. The file holds one key. The signer derives successors
until one matches the document, and replaces the file only once finalized state names a successor. Crash recovery and restoring an
old backup are then the same code path as normal operation. The search is bounded by the epochs that have passed, and by 256 steps.

Two departures:

- A step is due when the stored key was announced before the last multiple of 32, not only in that epoch. Otherwise a validator that
  was down for one day would keep its key for 64 epochs. The ledger therefore accepts a new key in any epoch.
- Overwriting the file in place can tear it, and renaming over it leaves the old blocks on disk. The signer opens the old file, renames
  the new one over it, syncs the directory, and then zeroes the old file through the open handle. A crash between the two leaves
  the old blocks unlinked but not zeroed. Copy-on-write file systems and SSDs can keep them in any case, so disk encryption still matters.

A test clones the disk before every file operation, with none, half or all of the unsynced data, and restarts from each image.

## A step that a restored signer could not derive

The search for the ledger's key allowed one step per multiple of 32 since the epoch in the key file. Simulator seed 7300, one of the
first with 80 epochs, broke that: a validator missed epoch 64, announced its step in 65, and lost its disk. The restored signer stored the
still current key with epoch 65, the ledger then adopted the announced one, and the validator could not vote until epoch 96.
The search now allows one more step. One is enough, because a validator steps at most once in a period.
