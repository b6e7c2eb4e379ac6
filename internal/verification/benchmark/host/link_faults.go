package host

import (
	"context"
	"encoding/json"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/node/transport"
	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/internal/verification/benchmark"
)

var linkFaultTypes = []benchmark.FaultType{
	benchmark.FaultPartition, benchmark.FaultDropInbound, benchmark.FaultIsolate, benchmark.FaultDelay,
}

// scheduleLinkFaults gives each node its link faults of the whole run, with their times. The file covers
// every later start of the node, and the request a process that is already running.
func (r *runner) scheduleLinkFaults(ctx context.Context) error {
	var group errgroup.Group
	for _, n := range r.nodes {
		if rules := n.buildLinkRules(); len(rules) > 0 {
			group.Go(func() error {
				encoded, err := json.Marshal(rules)
				if err == nil {
					err = atomicfile.WriteBytes(n.node.Config.Testing.LinkFaults, encoded, 0o600)
				}
				if err == nil && n.running != nil {
					_, err = n.callAdmin(ctx, http.MethodPut, "/faults", encoded)
				}
				return n.wrapError("link faults", err)
			})
		}
	}
	return group.Wait()
}

func (n *nodeRunner) buildLinkRules() (rules []transport.FaultRule) {
	for _, fault := range n.listFaults(linkFaultTypes...) {
		rule := transport.FaultRule{
			From: n.clock.Start.Add(fault.At.Duration), Until: n.clock.Start.Add(fault.ComputeEnd()),
			DropInbound:     fault.Type != benchmark.FaultDelay,
			DropOutbound:    fault.Type == benchmark.FaultPartition || fault.Type == benchmark.FaultIsolate,
			OtherShardsOnly: fault.Type == benchmark.FaultIsolate,
		}
		if fault.Type == benchmark.FaultDelay {
			rule.Delay = fault.Delay.Duration
		}
		if fault.Type == benchmark.FaultPartition {
			for _, other := range n.network.Nodes {
				if process := getProcess(other); other.Shard == n.node.Shard && process.IsValidator() && !fault.Targets(process) {
					rule.Peers = append(rule.Peers, other.Keys.Node.PublicKey())
				}
			}
			if len(rule.Peers) == 0 {
				continue // The whole committee is on this side, and an empty list would match every peer.
			}
		}
		rules = append(rules, rule)
	}
	return rules
}
