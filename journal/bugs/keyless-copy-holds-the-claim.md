# A copy without the consensus key locked the validator out

**Found by** an independent test of the operator's tools. 48128eb has the fault too.

**How it showed.** A copy of `signer/` from before `rotate-keys` ran while the validator was stopped for 3 s. The validator then reported `duplicate_process` for as long as the copy ran, and the shard lost its stake.

**Cause.** The priority of two processes depended only on their fences, and the copy had set one although it could never vote.

**Fix.** A process says whether it lacks the key of its epoch, and then comes last.

**Cost.** One byte per consensus message.

**Left open.** A modified program with the stolen node key can lie about that. The validator must then move to a new node key.

**Test.** `TestCopyWithoutTheConsensusKeyYieldsToTheValidator`.
