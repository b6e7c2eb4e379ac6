// Package historytest builds the history of an ideal run, for tests of the checks and the report.
package historytest

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
	"github.com/nalora/nalora/protocol"
)

// Times of the ideal run, in microseconds. Shard 1 has no quorum from StallBegin to StallEnd.
const (
	Second     = 1_000_000
	StallBegin = 10 * Second
	StallEnd   = 20 * Second
	End        = 40 * Second

	blockInterval = 100_000
	certifyDelay  = 20_000 // From a block's time to its certificate.
	verifyDelay   = 30_000 // From a block's time to the client's verification.
)

// Indexes of the rows of the ideal run.
const (
	RowSameShard = iota
	RowCrossShard
	RowRetry
	RowConflict
	RowOverdraft
	RowBadSignature
	RowIntoStall
	RowDuringStall // On shard 0.
	RowFromStall
	RowAfterRecovery
)

const scenarioText = `duration = "36s"
network = {shards = 2, stakes = [1, 1, 1], gateways_per_shard = 1, accounts = 8, wallet_balance = 1000, fee = 2}
fault = [{at = "10s", duration = "10s", type = "kill", shards = [1], validators = [0]}]
`

const traceText = `offset_us,sender,recipient,amount,kind
1000000,0,2,10,transfer
2000000,0,1,20,transfer
3000000,0,,,retry
4000000,0,3,30,conflict
5000000,2,0,5000,overdraft
6000000,4,0,40,bad_signature
12000000,2,3,50,transfer
13000000,4,6,60,transfer
14000000,1,3,70,transfer
35000000,3,0,80,transfer
`

// findBlockTime returns the time of the first block of shard after micros.
func findBlockTime(shard int, micros int64) int64 {
	blockMicros := (micros/blockInterval + 1) * blockInterval
	if shard == 1 && blockMicros >= StallBegin && blockMicros <= StallEnd {
		return StallEnd + blockInterval
	}
	return blockMicros
}

// New returns a history in which every promise holds. After changing it, call its Analyze method.
func New(t testing.TB) *history.History {
	s, err := benchmark.Parse([]byte(scenarioText), nil)
	require.NoError(t, err)
	h := &history.History{Scenario: s, EndMicros: End, Loads: []*history.Load{{}}}
	h.Rows, err = workload.ReadTrace(strings.NewReader(traceText), s.Network.Accounts)
	require.NoError(t, err)
	for index := range h.Rows {
		h.Outcomes = append(h.Outcomes, buildOutcome(h, index))
	}
	h.Rechecks = []record.Recheck{{RowIndex: RowCrossShard, Outcome: h.Outcomes[RowCrossShard]}}
	for _, process := range s.ListNodes() {
		h.Nodes = append(h.Nodes, buildNode(process))
	}
	h.Analyze()
	buildRead := func(account, micros, change int64) record.BalanceRead {
		shard := h.Shards[account%2]
		block := shard.Blocks[shard.SearchBlockTime(micros)]
		return record.BalanceRead{
			Account: account, ScheduledMicros: micros, VerifiedMicros: block.BlockMicros + verifyDelay,
			Height: block.Height, BlockMicros: block.BlockMicros, BalanceChange: change,
		}
	}
	h.Reads = []record.BalanceRead{buildRead(0, 2*Second, -12), buildRead(0, 3*Second, -34)}
	for _, final := range [][2]int64{{0, 46}, {1, -52}, {2, -44}, {3, 38}, {4, -62}, {6, 60}} {
		h.AuditedAccounts = append(h.AuditedAccounts, uint32(final[0]))
		h.FinalBalances = append(h.FinalBalances, buildRead(final[0], End, final[1]))
	}
	h.NamedAccountCount = len(h.AuditedAccounts)
	return h
}

func buildOutcome(h *history.History, index int) record.Outcome {
	source, destination := h.GetRoute(index)
	outcome := record.NewOutcome()
	blockMicros := findBlockTime(source, h.Rows[index].OffsetMicros)
	switch index {
	case RowBadSignature:
		outcome.Result = record.ResultRefused
	case RowConflict:
		outcome.Result, outcome.FinalMicros = record.ResultNotExecuted, blockMicros+verifyDelay
	case RowOverdraft:
		outcome.Result = record.ResultRejected
		outcome.Reason = int64(protocol.ReasonInsufficientFunds)
		outcome.SourceBlockMicros, outcome.FinalMicros = blockMicros, blockMicros+verifyDelay
	case RowRetry:
		outcome = h.Outcomes[index-1]
		outcome.DebitedMicros, outcome.FinalMicros = blockMicros, blockMicros
	default:
		outcome.Result = record.ResultSettled
		outcome.SourceBlockMicros = blockMicros
		outcome.CreditBlockMicros = blockMicros
		if source != destination {
			outcome.CreditBlockMicros = findBlockTime(destination, blockMicros)
		}
		outcome.DebitedMicros = blockMicros + verifyDelay
		outcome.FinalMicros = outcome.CreditBlockMicros + verifyDelay
	}
	return outcome
}

func buildNode(process benchmark.Process) *record.Node {
	node := &record.Node{
		Process: process, MaxRSSBytes: 1 << 20, Events: []record.Event{{Micros: -Second, Kind: record.EventStarted}},
		Samples:  []record.Sample{{RSSBytes: 1 << 20}, {Micros: End, CPUMicros: End / 10, RSSBytes: 1 << 20}},
		Channels: record.Channels{OutboxSizes: []uint64{0, 2}, InboxSizes: []uint64{0, 1}},
	}
	if process.Shard == 1 {
		node.Channels = record.Channels{OutboxSizes: []uint64{1, 0}, InboxSizes: []uint64{2, 0}}
	}
	if process == (benchmark.Process{Role: benchmark.RoleValidator, Shard: 1}) {
		node.Events = slices.Concat(node.Events, []record.Event{
			{Micros: StallBegin, Kind: record.EventStopped}, {Micros: StallEnd, Kind: record.EventStarted},
		})
	}
	for blockMicros := int64(blockInterval); blockMicros <= End+Second; blockMicros = findBlockTime(process.Shard, blockMicros) {
		node.Channels.Height++
		node.Commits = append(node.Commits, record.Commit{
			Height: node.Channels.Height, BlockMicros: blockMicros, ObservedMicros: blockMicros + certifyDelay,
			HashPrefix: blockMicros, SignedStake: 3, TotalStake: 3, OwnSignatureCount: 1,
		})
	}
	return node
}
