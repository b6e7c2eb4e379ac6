# After one old object was lost, a new node never deleted anything

**Found by** an independent test of the operator's tools at 48128eb.

**How it showed.** A gateway with an empty disk reached its budget and stopped, although both stores had every later segment.

**Cause.** Uploads and releases advanced from height 1, and could not pass a segment that neither the node nor the archive has.

**Fix.** After 30 s, or at its budget, a node passes over heights that it does not store, if the archive has a later segment. It still reports the hole. It waits for missing receipts that a replay can compute,
unless it is at its budget.

**Cost.** The node gives up the backfill of those blocks. A peer that has them, and the archive in its configuration, keeps them until it has uploaded them.

**Test.** `TestNodeWithoutOldBlocksPassesALostSegment`.
