package host

import (
	"errors"
	"path/filepath"
	"slices"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/adversary"
	"github.com/nalora/nalora/internal/verification/byzantine"
)

func (n *nodeRunner) isByzantine() bool { return len(n.listFaults(benchmark.FaultByzantine)) > 0 }

func (n *nodeRunner) getPlanPath() string {
	return filepath.Join(n.node.Directory, "byzantine_plan.json")
}

func (n *nodeRunner) getCountsPath() string {
	return filepath.Join(n.JournalDirectory, n.node.Name+".byzantine.json")
}

// writeByzantinePlans gives each Byzantine node its faults, with the start time if that is known.
func (r *runner) writeByzantinePlans() (err error) {
	for _, n := range r.nodes {
		if n.isByzantine() {
			err = errors.Join(err, n.wrapError("Byzantine plan", n.buildPlan().Write(n.getPlanPath())))
		}
	}
	return err
}

func (n *nodeRunner) buildPlan() *adversary.Plan {
	plan := &adversary.Plan{
		Start: n.clock.Start, Role: byzantine.RoleGateway, Faults: n.listFaults(benchmark.FaultByzantine),
		Addresses: map[peer.ID]string{}, CountsPath: n.getCountsPath(),
	}
	if n.process.IsValidator() {
		plan.Role = byzantine.RoleValidator
	}
	for _, other := range n.network.Nodes {
		switch process, key := getProcess(other), other.Keys.Node.PublicKey(); {
		case other.Shard != n.node.Shard || slices.Contains(plan.ColludingNodes, key):
		case n.Scenario.IsByzantine(process):
			plan.ColludingNodes = append(plan.ColludingNodes, key)
		case process.IsValidator():
			plan.Addresses[key] = other.Config.Advertise
		}
	}
	return plan
}

func (r *runner) collectByzantineCounts() (err error) {
	r.record.ByzantineCounts = map[byzantine.Name]int64{}
	for _, n := range r.nodes {
		err = errors.Join(err, adversary.AddCounts(r.record.ByzantineCounts, n.getCountsPath()))
	}
	return err
}
