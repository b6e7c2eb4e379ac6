# REC-1: a rollback past a key step forked the shard

**Found by** an independent test of recovery at 48128eb.

**How it showed.** A shard returned from snapshots of epoch 26 in epoch 38, without `--restored`. The other shard responded at once with a newer certificate. The validators certified a second
history all the same, and a cross-shard amount existed twice.

**Cause.** Another shard keeps four epoch changes, so it showed a certificate that the validators could not verify. They only searched it for their own signature, by the key of epoch 26, and the keys
had stepped in epoch 32. A response that was not understood counted as one that showed nothing.

**Fix.** The search also uses the derived keys. Two further proofs need no own key, and so cover `rotate-keys`: the other shard's certified `PeerEpoch`, and claims by a third of its stake. One
unproved claim makes the validator ask that whole shard, and keeps it from signing until a third of that stake has denied it.

**Rejected.** Stopping for good at one claim lets any faulty member of any shard stall a cold start. Trying all 256 derivable keys on 256 signatures would block the event loop for seconds, so it tries three.

**Cost.** A faulty member of another shard can delay a cold start while less than a third of its own shard responds.

**Tests.** `TestShardThatIsRolledBackPastAKeyStepSignsNothing` and `TestClaimOfALaterEpochHoldsUntilAThirdOfItsShardDecides`.
