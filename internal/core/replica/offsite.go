package replica

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/offsite"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/relay"
	"github.com/nalora/nalora/protocol"
)

// openOffsiteTracker returns relay.Config.GetExportable, which is nil without an off-site gateway.
func (r *Replica) openOffsiteTracker(now time.Time) func(time.Time, bool) (*ledger.Version, relay.SliceBuilder) {
	r.offsite = offsite.NewTracker(now, offsite.TrackerConfig{
		Chain: r.chain, Network: r.config.Network, Gateways: r.config.OffsiteGateways, MaxWait: r.config.OffsiteWait,
	})
	if len(r.config.OffsiteGateways) == 0 {
		return nil
	}
	return func(now time.Time, hasSubscribers bool) (*ledger.Version, relay.SliceBuilder) {
		view := r.offsite.GetExportableView(now, hasSubscribers)
		if view == nil {
			return nil, nil
		}
		return view.Version, func(destination protocol.ShardID, peerEpoch, firstIndex uint64, maxEntries int) (*protocol.Slice, error) {
			return r.chain.BuildSliceAt(view, destination, peerEpoch, firstIndex, maxEntries)
		}
	}
}

// listAwaitedGateways returns the gateways of which a stopped shard needs one, or none if any follower suffices. One that is no
// follower cannot respond, and the tracker reports it.
func (r *Replica) listAwaitedGateways() []peer.ID {
	if r.config.IsOffsiteGatewayLost {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.config.OffsiteGateways), func(id peer.ID) bool {
		return !slices.Contains(r.config.Directory.Followers, id)
	})
}

func (r *Replica) describeGatewayWait() health.Condition {
	const format = "the shard was stopped, and continues once %s has responded, because that may hold later blocks%s"
	if len(r.listAwaitedGateways()) == 0 {
		return health.CodeRecovering.NewCondition(format, "a gateway in followers", "")
	}
	return health.CodeRecovering.NewCondition(format, "its off-site gateway",
		"; if that is lost, and no validator came from a snapshot or backup, start with --offsite-gateway-lost")
}
