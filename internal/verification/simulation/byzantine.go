package simulation

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
)

// behaviorTwin runs two processes with one key, each heard by some peers. It changes no message.
const behaviorTwin byzantine.Name = "twin"

// flood is small, because work takes no virtual time. It tests what a flood displaces, and not what it costs.
var flood = byzantine.Flood{Interval: 100 * time.Millisecond, MessageCount: 1, TransactionCount: 4}

// ListBehaviors returns the behaviors of roles that have an effect in the simulator, which has no connections.
func ListBehaviors(roles byzantine.Role) []byzantine.Name {
	names := slices.DeleteFunc(byzantine.ListNames(roles), func(name byzantine.Name) bool { return name == byzantine.SilentConnections })
	if roles&byzantine.RoleValidator != 0 {
		names = append(names, behaviorTwin)
	}
	return append(names, byzantine.All)
}

// newByzantineNode returns the network of a process that misbehaves during the fault period. Whatever it sends, the
// finality checker assumes that it has signed every vote.
func (p *process) newByzantineNode() *byzantine.Node {
	h, s := p.host, p.host.shard
	role := byzantine.RoleValidator
	if h.isGateway() {
		role = byzantine.RoleGateway
	}
	var colludingNodes []peer.ID
	for _, other := range slices.Concat(s.validators, s.gateways) {
		if other.isByzantine() {
			colludingNodes = append(colludingNodes, other.id)
		}
	}
	return byzantine.NewNode(byzantine.Config{
		Network: link{p}, NodeKey: h.nodeKey, Address: h.getAddress(),
		ColludingNodes: colludingNodes, Flood: flood, Random: s.random, GetTime: h.getTime,
		GetBehavior: func(time.Time) byzantine.Name {
			if p.replica == nil || !s.isFaultPeriod() {
				return ""
			}
			return byzantine.SelectTurn(h.behavior, role, s.Now(), s.plan.faultPeriod)
		},
		GetCommitted:    func() *ledger.Version { return p.replica.Chain().GetCommitted() },
		GetTip:          func() *protocol.CertifiedHeader { return p.replica.Chain().Tip() },
		GetHistory:      func() byzantine.History { return p.replica.Chain() },
		GetConsensusKey: func(document *protocol.StakeDocument) *protocol.PrivateKey { return h.getConsensusKey(document.Epoch) },
		HoldConnections: func(peer.ID) {},
		ForgeSlice:      func() *protocol.Slice { return s.forgeSlice(p.replica.Chain().State().Head()) },
	})
}

// countByzantineMessages adds what the process has done to the run's counts. It is called once, at the process's end.
func (p *process) countByzantineMessages() {
	if p.byzantine != nil {
		for name, count := range p.byzantine.GetCounts() {
			p.host.shard.counts["messages of "+string(name)] += int(count)
		}
	}
}

// startTwins assigns every peer to one or both processes of each twin, and stops one at the end.
func (s *shard) startTwins() {
	for _, validator := range s.validators {
		twins := s.hostsByID[validator.id]
		if len(twins) < 2 || twins[0] != validator {
			continue
		}
		s.countEvent("twin")
		var hidden [64]*host // By host index: the twin that this host does not reach.
		assignPeers := func() {
			for index := range hidden {
				hidden[index] = drawElement(s.random, twins[0], twins[1], nil)
			}
		}
		assignPeers()
		s.repeatAtRandom(time.Second, assignPeers)
		s.network.addRule(s.plan.faultPeriod, func(from, to *host) time.Duration {
			if hidden[from.index%len(hidden)] == to || hidden[to.index%len(hidden)] == from {
				return dropMessage
			}
			return 0
		})
		s.RunAt(s.plan.faultPeriod, twins[1].retire)
	}
}
