package node

import (
	"context"
	"runtime/debug"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/discovery"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/upgrade"
	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

// Role is the validator or gateway that a Node runs. Its functions run on the loop.
type Role struct {
	Name      string // "validator" or "gateway". It is part of the names of metrics.
	Component peer.Component
	Directory *discovery.Directory
	Receipts  coldstore.ReceiptSource // Nil for a validator. It is used off the loop.
	// ListConditions omits the conditions of the chain and of the configuration, which the node adds.
	ListConditions func(now time.Time) []health.Condition
	// GetVote returns the position of a validator's newest notarize vote. It is nil for a gateway.
	GetVote func() health.Position
	// GetConsensusKey is health.Config.GetConsensusKey.
	GetConsensusKey func(document *protocol.StakeDocument) *protocol.PrivateKey
	// HandOver, unless it is nil, is repeated before the node stops, until it reports that other nodes have taken its duties.
	HandOver func(now time.Time) (isDone bool)
	// GetStorageHealth must be safe off the loop.
	GetStorageHealth func() store.Health
	// BuildStatus returns the value that GET /status serves as JSON.
	BuildStatus func(now time.Time, summary *health.Summary) any
}

// GetRelease returns the version of this build.
func GetRelease() string {
	if info, hasInfo := debug.ReadBuildInfo(); hasInfo && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
}

// GetHealth returns a summary that is at most a second old, or nil until the loop has started. It is safe for concurrent use.
func (n *Node) GetHealth() *health.Summary { return n.summary.Load() }

// monitoredComponent adds the health monitor and the handling of upgrades to the component of a role.
type monitoredComponent struct {
	role     peer.Component
	monitor  *health.Monitor
	upgrades *upgrade.Tracker
	guard    *versionGuard
}

func (c monitoredComponent) Handle(now time.Time, from peer.ID, topic peer.Topic, payload []byte) error {
	if topic == peer.TopicHealth && upgrade.IsMessage(payload) {
		return c.upgrades.Handle(now, from, topic, payload)
	} else if topic == peer.TopicHealth {
		return c.monitor.Handle(now, from, topic, payload)
	}
	return c.role.Handle(now, from, topic, payload)
}

// Tick runs the monitor first, so that a summary exists before the role serves anything.
func (c monitoredComponent) Tick(now time.Time) time.Time {
	c.guard.checkVersion(now)
	return peer.PickEarliest(c.monitor.Tick(now), c.upgrades.Tick(now), c.role.Tick(now))
}

func (n *Node) startMonitor(role Role, stop context.CancelCauseFunc) peer.Component {
	n.role = role
	if role.GetVote == nil {
		n.Upgrades.SendStatements(func() []peer.ID {
			return role.Directory.ListSyncSources(n.observed.GetCommitted().Committee.Document.Epoch)
		})
	}
	n.monitor = health.NewMonitor(health.Config{
		Self: n.Key.PublicKey(), Name: n.getName(), Release: GetRelease(),
		IsRelay: role.GetVote == nil, Upstreams: n.Config.ListUpstreamKeys(), Network: n.Network, IsAttached: true,
		GetLocal: n.getLocalHealth, GetAddress: n.findAddress,
		NetworkID: n.observed.GetCommitted().Header.Network, GetConsensusKey: role.GetConsensusKey,
		Publish: func(now time.Time, summary *health.Summary) {
			n.summary.Store(summary)
			n.conditionLog.recordConditions(now, n.Logger, summary.Conditions)
		},
	}, n.observed.Tip())
	n.Network.AttachHealthReports(n.monitor.EncodeAttachment)
	n.observed.OnCommit(func(now time.Time, _ []*ledger.Result, tip *protocol.CertifiedHeader) {
		n.monitor.ObserveCommit(now, tip)
	})
	n.Metrics.MustRegister(newHealthCollector(role.Name, n.GetHealth))
	registerStorageMetrics(n.Metrics, role.GetStorageHealth)
	return monitoredComponent{role: role.Component, monitor: n.monitor, upgrades: n.Upgrades, guard: n.startVersionGuard(stop)}
}

func (n *Node) getLocalHealth(now time.Time) health.Local {
	local := health.Local{
		Committee: n.role.Directory.GetCommittee(n.Config.Shard), Recipients: n.role.Directory.ListObservers(),
		Conditions: slices.Concat(listChainConditions(now, n.observed), listStorageConditions(n.role.GetStorageHealth()),
			n.listDiskConditions(), n.role.ListConditions(now)),
	}
	committed := n.observed.GetCommitted()
	local.Upgrade = n.Upgrades.GetProgress(now, &committed.Committee.Document, committed.Registry)
	local.Conditions = append(local.Conditions, n.Upgrades.ListConditions(now, &committed.Committee.Document, committed.Registry)...)
	if n.role.GetVote != nil {
		local.Vote = n.role.GetVote()
	}
	if err := n.Network.CheckPeerVersions(); err != nil {
		local.Conditions = append(local.Conditions, health.CodePeerIncompatible.NewCondition("%v", err))
	}
	if err := n.configErr.Load(); err != nil {
		local.Conditions = append(local.Conditions, health.CodeConfigNotApplied.NewCondition("%v", *err))
	}
	return local
}

func (n *Node) findAddress(id peer.ID) string {
	if addresses := n.Network.GetRoutes()[id].Addresses; len(addresses) > 0 {
		return addresses[0]
	}
	return ""
}
