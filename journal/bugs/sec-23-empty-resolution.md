# SEC-23: the union could not write the empty resolution

**Found by** an independent test of staking at 48128eb.

**How it showed.** `union propose` required a change, so the documented cancellation was impossible. It also accepted resolutions that no transaction holds.

**Cause.** A group of required flags, and no check of the size.

**Fix.** `--cancel` writes it, as for orders. `propose` checks the size with the approvals that the genesis requires.

**Cost.** None.

**Tests.** `TestUnionCancelsASignedResolution`. The reproducer passes no flag, which stays an error because it is more often a mistake. A copy that passes `--cancel` passes.
