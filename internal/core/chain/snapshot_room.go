package chain

// finalAccountBytes is what the last step of a download writes for each account: its share of the address order and of the summary.
const finalAccountBytes = 16

// RequestRoom reports whether the next response may be stored. If Config.Budget has no room for it, it schedules the deletion of
// the fallback checkpoint and of the blocks that only a restart from that would replay.
//
// A download does not wait if the node can delete nothing more at its height, because then only the snapshot frees space.
func (r *Restore) RequestRoom() bool {
	c := r.chain
	byteCount := max(c.config.Limits.SnapshotResponseBytes, r.responseBytes) + finalAccountBytes*r.accountCount
	if c.config.Budget.HasRoomWithReserve(byteCount) {
		return true
	}
	if !r.hasDroppedFallback {
		r.hasDroppedFallback = true
		c.updateManifest(true, func(next *manifest) { next.soleCheckpointID = next.restart.ID })
	}
	isDeletionBlocked := c.config.Retention > 0 || (c.config.Archive != nil && c.config.Archive.IsDrained())
	return !c.config.CanSnapshotWait || (isDeletionBlocked && c.savedRevision.Load() >= c.maintenance.dueRevision)
}
