# The ceremony waited for running gateways behind upstreams

**Found by** an independent test of the fix of [REC-8](rec-8-absent-nodes.md).

**How it showed.** With four gateways per shard, each validator listed the fourth as absent, and `propose-restart` refused.

**Cause.** `nalora genesis` lists every gateway in a validator's `followers`, but from the fourth on they connect only to other gateways. Only its own response covered a follower.

**Fix.** The report of another node covers a follower that is not among the validator's seeds. Existing configurations need no change.

**Cost.** A faulty gateway can vouch for such a follower, as it already could for any node that only it knows.

**Tests.** `TestOnlyAFollowerThatIsNoSeedIsCoveredByAnotherOne`, and half of the simulator's seeds with the profile `reversion`.
