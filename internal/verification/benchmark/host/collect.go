package host

import (
	"encoding/binary"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/node/commitlog"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/protocol"
)

// collectNodes builds the records of the stopped nodes from the journal and their commit logs.
func (r *runner) collectNodes() ([]*record.Node, error) {
	entries, err := r.journal.readEntries()
	if err != nil {
		return nil, err
	}
	processesByKey := map[protocol.PublicKey]benchmark.Process{}
	for _, node := range r.network.Nodes {
		if node.Role != devnet.RoleTwin {
			processesByKey[node.Keys.Node.PublicKey()] = getProcess(node)
		}
	}
	records := make([]*record.Node, len(r.nodes))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, n := range r.nodes {
		_, statErr := os.Stat(n.getRetirementPath())
		records[index] = &record.Node{Process: n.process, IsPinned: n.isPinned, IsRetired: statErr == nil}
		group.Go(func() error {
			addJournalEntries(records[index], entries, r.clock)
			commits, err := commitlog.ReadFile(n.node.Config.Testing.CommitLog)
			if err != nil {
				return err
			}
			for position := range commits {
				addCommit(records[index], &commits[position], r.clock, processesByKey)
			}
			records[index].DiskBytes, err = n.measureDisk()
			return err
		})
	}
	return records, group.Wait()
}

func addJournalEntries(node *record.Node, entries []journalEntry, clock record.Clock) {
	var earlierCPUMicros, cpuMicros, lastSeenMicros int64
	isRunning := false
	for _, entry := range entries {
		micros := clock.Convert(entry.Time)
		if entry.Event == eventHostStarted && isRunning {
			// The node ended with the host's previous process, some time before its next sample was due.
			node.Events = append(node.Events, record.Event{
				Micros: min(micros, lastSeenMicros+sampleInterval.Microseconds()),
				Kind:   record.EventStopped,
			})
			isRunning = false
		}
		if entry.Process != node.Process {
			continue
		}
		if entry.IsLeader {
			node.LeaderSampleCount++
			continue
		}
		if entry.Event == "" {
			cpuMicros = max(cpuMicros, entry.CPUMicros)
			node.MaxRSSBytes = max(node.MaxRSSBytes, entry.MaxRSSBytes)
			node.MaxDiskBytes = max(node.MaxDiskBytes, entry.DiskBytes)
			node.Samples = append(node.Samples, record.Sample{
				Micros:    micros,
				CPUMicros: earlierCPUMicros + cpuMicros,
				RSSBytes:  entry.RSSBytes,
			})
		} else {
			node.Events = append(node.Events, record.Event{Micros: micros, Kind: entry.Event})
			isRunning = entry.Event != record.EventStopped
		}
		lastSeenMicros = micros
		if entry.Event == record.EventStarted {
			earlierCPUMicros, cpuMicros = earlierCPUMicros+cpuMicros, 0
		}
	}
}

func addCommit(node *record.Node, entry *commitlog.Entry, clock record.Clock, processesByKey map[protocol.PublicKey]benchmark.Process) {
	commit := record.Commit{
		Height:         int64(entry.Height),
		Epoch:          int64(entry.Epoch),
		BlockMicros:    clock.Convert(entry.Time),
		ObservedMicros: clock.Convert(entry.ObservedAt),
		HashPrefix:     int64(binary.BigEndian.Uint32(entry.Hash[:])),
		SignedStake:    int64(entry.SignedStake),
		TotalStake:     int64(entry.TotalStake),
	}
	if entry.HasOwnSignature {
		commit.OwnSignatureCount = 1
	}
	node.Commits = append(node.Commits, commit)
	if entry.Committee != nil {
		committee := record.Committee{Epoch: int64(entry.Committee.Epoch)}
		for index, nodeKey := range entry.Committee.NodeKeys {
			committee.Members = append(committee.Members, record.Member{
				Process: processesByKey[nodeKey],
				Stake:   entry.Committee.Stakes[index],
			})
		}
		node.Committees = append(node.Committees, committee)
	}
	if commit.Height <= node.Channels.Height {
		return // The node commits this block again, after restarting with an older disk.
	}
	node.Channels = record.Channels{Height: commit.Height, OutboxSizes: entry.OutboxSizes, InboxSizes: entry.InboxSizes}
	for _, credit := range entry.Credits {
		if node.Process.Role == benchmark.RoleGateway {
			node.Credits = append(node.Credits, record.Credit{
				Height:      commit.Height,
				Source:      int64(credit.Source),
				SourceEpoch: int64(credit.Epoch),
				Count:       int64(credit.Count),
			})
		}
	}
}
