package relay

import "github.com/nalora/nalora/protocol"

// GetBufferedHeader returns the header of the newest verified slice from source that no finalized block has credited, or nil.
func (r *Relay) GetBufferedHeader(source protocol.ShardID) *protocol.CertifiedHeader {
	segments := r.importers[source].segments
	if len(segments) == 0 {
		return nil
	}
	return &segments[len(segments)-1].Source
}
