package host

import (
	"context"
	"encoding/json"
	"net/http"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/atomicfile"
	"github.com/nalora/nalora/internal/scenario"
	"github.com/nalora/nalora/internal/transport"
)

var linkFaultTypes = []scenario.FaultType{scenario.FaultPartition, scenario.FaultDropInbound, scenario.FaultIsolate, scenario.FaultDelay}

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
			DropInbound:     fault.Type != scenario.FaultDelay,
			DropOutbound:    fault.Type == scenario.FaultPartition || fault.Type == scenario.FaultIsolate,
			OtherShardsOnly: fault.Type == scenario.FaultIsolate,
		}
		if fault.Type == scenario.FaultDelay {
			rule.Delay = fault.Delay.Duration
		}
		if fault.Type == scenario.FaultPartition {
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
