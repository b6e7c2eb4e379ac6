package transport

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
)

// FaultRule drops or delays this node's messages in a test network. Connections stay open, so a peer
// observes silence, as in a partition.
type FaultRule struct {
	Peers           []peer.ID     `json:"peers,omitempty"` // Empty matches every peer.
	OtherShardsOnly bool          `json:"other_shards_only,omitempty"`
	DropInbound     bool          `json:"drop_inbound,omitempty"`
	DropOutbound    bool          `json:"drop_outbound,omitempty"`
	Delay           time.Duration `json:"delay_ns,omitempty"` // Added to outbound messages.
	From            time.Time     `json:"from,omitzero"`
	Until           time.Time     `json:"until,omitzero"` // Zero means no end.
}

// SetFaultRules replaces all rules. It is safe for concurrent use, and retains rules.
func (t *Transport) SetFaultRules(rules []FaultRule) { t.faultRules.Store(&rules) }

// combineFaultRules returns the joint effect of the rules that apply to remote at now.
func (t *Transport) combineFaultRules(now time.Time, remote *identity) (combined FaultRule) {
	for _, rule := range *t.faultRules.Load() {
		isActive := !now.Before(rule.From) && (rule.Until.IsZero() || now.Before(rule.Until))
		isMatch := (len(rule.Peers) == 0 || slices.Contains(rule.Peers, remote.id)) &&
			(!rule.OtherShardsOnly || remote.shard != t.config.Shard)
		if isActive && isMatch {
			combined.DropInbound = combined.DropInbound || rule.DropInbound
			combined.DropOutbound = combined.DropOutbound || rule.DropOutbound
			combined.Delay += rule.Delay
		}
	}
	return combined
}
