// Package adversary applies byzantine faults inside a real validator or gateway that nalora-bench runs.
package adversary

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/node"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
)

// PlanVariable is the environment variable that names a node's Plan file. Without it the node is honest.
const PlanVariable = "NALORA_BENCH_BYZANTINE_PLAN"

const (
	planPollInterval = 50 * time.Millisecond
	countsInterval   = 500 * time.Millisecond
)

// flood sends each member 500 messages, or 100,000 transfers, per second. Eight such senders of invalid certificates,
// or one of invalid transfers, would use up a validator's core.
var flood = byzantine.Flood{Interval: 10 * time.Millisecond, MessageCount: 5, TransactionCount: 1000}

// Plan is the JSON file that describes one node's faults. A node can start before the start time of its run is known,
// so it reads the file until that is set.
type Plan struct {
	Start          time.Time
	Role           byzantine.Role
	Faults         []*benchmark.Fault
	ColludingNodes []peer.ID
	Addresses      map[peer.ID]string // The peer ports of the shard's validators.
	CountsPath     string             // Receives byzantine.Node.GetCounts.
}

// Write atomically writes the plan to path.
func (p *Plan) Write(path string) error { return writeJSON(path, p) }

func (p *Plan) selectBehavior(now time.Time) byzantine.Name {
	for _, fault := range p.Faults {
		if offset := now.Sub(p.Start); !p.Start.IsZero() && fault.IsActive(offset) {
			return byzantine.SelectTurn(fault.Behavior, p.Role, offset-fault.At.Duration, fault.Duration.Duration)
		}
	}
	return ""
}

// AddCounts adds what the node has written to path, if anything, to counts.
func AddCounts(counts map[byzantine.Name]int64, path string) error {
	var stored map[byzantine.Name]int64
	if err := readJSON(path, &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for name, count := range stored {
		counts[name] += count
	}
	return nil
}

// Attach returns the context under which a node follows the plan that PlanVariable names.
func Attach(ctx context.Context) context.Context {
	if os.Getenv(PlanVariable) == "" {
		return ctx
	}
	return node.WithInterceptor(ctx, createInterceptor)
}

func createInterceptor(ctx context.Context, process *node.Node, observed *chain.Chain, component peer.Component) (node.Interceptor, error) {
	var current atomic.Pointer[Plan]
	plan, path := new(Plan), os.Getenv(PlanVariable)
	if err := readJSON(path, plan); err != nil {
		return nil, err
	}
	current.Store(plan)
	config := byzantine.Config{
		Network: process.Network.Transport, NodeKey: process.Key, Address: process.Config.Advertise,
		ColludingNodes: plan.ColludingNodes, Flood: flood,
		Random: rand.New(rand.NewPCG(rand.Uint64(), 0)), GetTime: time.Now, GetCommitted: observed.GetCommitted, GetTip: observed.Tip,
		GetBehavior:     func(now time.Time) byzantine.Name { return current.Load().selectBehavior(now) },
		GetHistory:      func() byzantine.History { return observed },
		GetConsensusKey: func(*protocol.StakeDocument) *protocol.PrivateKey { return nil },
		HoldConnections: newConnectionHolder(ctx, plan).holdConnections,
	}
	if plan.Role == byzantine.RoleValidator {
		signer, err := keys.LoadSigner(vfs.Default, process.Config.SignerDirectory)
		if err != nil {
			return nil, err
		}
		config.GetConsensusKey = signer.GetConsensusKey
	}
	interceptor := byzantine.NewNode(config)
	interceptor.SetComponent(component)
	go func() {
		for current.Load().Start.IsZero() && sleep(ctx, planPollInterval) {
			if updated := new(Plan); readJSON(path, updated) == nil {
				current.Store(updated)
			}
		}
		for sleep(ctx, countsInterval) {
			if err := writeJSON(plan.CountsPath, interceptor.GetCounts()); err != nil {
				process.Logger.Error("cannot write the counts of Byzantine messages", "error", err)
			}
		}
	}()
	return interceptor, nil
}

// sleep reports whether duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func readJSON(path string, target any) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, target)
}

func writeJSON(path string, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return atomicfile.WriteBytes(path, encoded, 0o600)
}
