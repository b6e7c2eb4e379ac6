# Evidence of a retired epoch halted a node with an empty disk

**Found by** an independent test of the operator's tools. 48128eb has the fault too.

**How it showed.** One member held a `fork.log` made with the keys of epoch 0. Two epochs later, a node with an empty `data/` reported `fork` at height 0, and stayed halted.

**Cause.** A node took the epoch of its own chain for the current one.

**Fix.** A halted node asks its peers to prove its tip in the history of that epoch's closing block. With that proof it deletes the evidence and resumes. A node without a block ignores evidence that its directory has passed.

**Rejected.** Resuming whenever the directory knows a later epoch. After a rollback the first branch may have closed the epoch, and the validators would go on with the second.

**Cost.** Such a node can report `fork` for about a second.

**Test.** `TestHaltedNodeResumesOnlyIfItsEpochHasClosedOnItsOwnBranch`.
