# A node exits if a block is damaged while it opens its chain

- **Found by** `make check-promises`, in one of its first five runs.
- **Symptom.** A bit of `data/current/blocks` was flipped about 60 ms after a validator's start. It exited with `open the chain in data: block … is missing`.
- **Cause.** The replay verifies each record of the block log, and reads a block a second time if more than 32 are pending. Damage between the two reads is a `MissingBlockError`, which `chain.Open` returned.
- **Fix.** `Open` loads the chain again after that error. The second scan sees the damage, so the node fetches the block from its peers. Further damage during the second load still ends the process.
- **Test.** `TestOpenSurvivesDamageDuringTheReplay` fails with the same message without the fix.
