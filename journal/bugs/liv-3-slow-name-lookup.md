# LIV-3: peers never reconnected under a slow name lookup

**Found by** an independent test of the environment at 48128eb.

**How it showed.** The shard stalled while the first name server, or a name's first address, was dead.

**Cause.** The dial's 0.8 s included the lookup, and cancelled it.

**Fix.** A lookup runs for up to a minute by itself. Dials use the last known addresses, all at once.

**Cost.** The first dial after a change of address uses the old one. A host with several addresses gets connections that are closed at once.

**Tests.** `TestPeerConnectsDespiteASlowLookupAndADeadFirstAddress` and `TestFailedLookupLeavesTheLastAddressesInUse`. The reproducer's variant with two addresses fails at 48128eb and passes now.
Its two variants with a slow lookup passed on both commits in one run each, so only the first test shows that part.
