# SEC-14: A node exited when it needed an idle account from a damaged checkpoint

**Found by** the simulator, with seed 8003557 at 888815f.

**How it showed.** With 700,000 accounts and three damaged parts of 64 KiB in their checkpoints, a validator and a gateway panicked during a payout to many accounts. Without a service manager they stayed down.

**Cause.** A state cannot continue without the page, so it panics, and nothing recovered from that.

**Fix.** The event loop and its jobs recover from that panic. The node closes, and opens again in the same process, which verifies the whole checkpoint and replaces it. A replay during the opening of the chain does the same.

**Not chosen.** Fetching only the page: peers have usually executed the block that modifies it, and the fallback shares the file with the current checkpoint. Parity blocks would repair only small damage.

**Cost.** The node is absent as long as for a restart from its previous checkpoint or from the genesis. It still exits if the state is unreadable again within 10 s, or if it cannot close within a minute.

**Tests.** `TestNodeOpensAgainAfterAnUnreadableState` and `TestOpenReplaysPastADamagedAccount`. In the case above, both processes now kept running and reached the shard's height.
