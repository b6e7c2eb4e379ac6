package execution

import "github.com/nalora/nalora/protocol"

// GetRules returns the rules of a block that a leader proposes on v.
func (v *Version) GetRules() *protocol.Rules { return v.Committee.Document.GetRules() }

// GetChannelVersion returns the newest protocol version whose entries a block on v may append to the outbox for destination. Both
// shards have certified it. A channel is ordered, so one entry that destination cannot decode would block all later ones.
func (v *Version) GetChannelVersion(destination protocol.ShardID) uint64 {
	return min(v.Committee.Document.GetActiveVersion(), v.PeerDocuments[destination].GetActiveVersion())
}
