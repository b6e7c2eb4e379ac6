package discovery

import "github.com/nalora/nalora/protocol"

// ObserveCommitted adopts what the node's own committed state proves: the stake documents by shard, its
// own shard's included. It is cheap when none is new.
func (d *Directory) ObserveCommitted(documents []*protocol.StakeDocument) {
	if epoch := documents[d.config.Shard].Epoch; epoch > d.GetCommittee(d.config.Shard).Document.Epoch {
		if change, err := d.config.Archive.ReadEpochChange(epoch - 1); err != nil {
			d.config.Logger.Error("cannot read the newest epoch change", "epoch", epoch-1, "error", err)
		} else {
			d.Observe(change)
		}
	}
	d.ObserveDocuments(documents)
}
