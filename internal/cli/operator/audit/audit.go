// Package audit verifies the stored chains of some or all shards without trusting the nodes that wrote them.
//
// For each shard it follows the stake documents from the genesis, verifies every stored block's
// certificate, signatures and ancestry of the tip, and re-executes the blocks. It then compares both ends of each channel,
// so that money in flight is accounted for by debits that really exist, and adds up the supply.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// ErrViolation reports verified blocks that contradict each other or the supply.
var ErrViolation = errors.New("audit failed")

// errOvertaken starts the audit again, up to maxAttempts times.
var errOvertaken = errors.New("the running node has deleted blocks before the audit could execute them; audit a copy of its directory")

const maxAttempts = 3

// minShardBytes is the memory that the audit of a shard should have besides its genesis state.
const minShardBytes = 1 << 30

// Report is the result of an audit that passed. Held + InFlight - CreditedLater + NetExported equals Supply.
type Report struct {
	Network     protocol.NetworkID `json:"network"`
	NetworkName string             `json:"network_name"`
	Shards      []ShardReport      `json:"shards"`
	// Unchecked describes what the audited data did not allow to verify.
	Unchecked []string `json:"unchecked"`
	// IsComplete is set if every shard of the network was audited.
	IsComplete bool `json:"complete"`
	// Supply is GenesisSupply + Issued - Redeemed, all of the audited shards. It is negative if they have redeemed more
	// money of other shards than they account for themselves.
	Supply        int64  `json:"supply,string"`
	GenesisSupply uint64 `json:"genesis_supply,string"`
	Issued        uint64 `json:"issued,string"`
	Redeemed      uint64 `json:"redeemed,string"`
	Held          uint64 `json:"held,string"` // Balances, bonds and withdrawals.
	// InFlight is debited and not yet credited. CreditedLater is credited, but its debit is above the
	// source's audited height. Both count only channels between audited shards.
	InFlight      uint64 `json:"in_flight,string"`
	CreditedLater uint64 `json:"credited_later,string"`
	// NetExported is the amount sent to shards that were not audited, less the amount received from
	// them. It is zero if IsComplete.
	NetExported int64 `json:"net_exported,string"`
	// Export is set by ExportChains.
	Export *ExportReport `json:"export,omitzero"`
}

// ShardReport describes the audit of one shard.
type ShardReport struct {
	Shard  protocol.ShardID `json:"shard"`
	Height uint64           `json:"height"`
	Epoch  uint64           `json:"epoch"`
	Hash   protocol.Hash    `json:"header_hash"`
	// ExecutedFrom is the height of the state on which re-execution started. It is 0 unless blocks are
	// missing because of retention or an unfinished backfill.
	ExecutedFrom     uint64 `json:"executed_from"`
	BlockCount       uint64 `json:"verified_blocks"`
	TransactionCount uint64 `json:"verified_transactions"`
	Held             uint64 `json:"held,string"`
	Issued           uint64 `json:"issued,string"`
	Redeemed         uint64 `json:"redeemed,string"`
	creditedHeight   uint64 // Of the highest header under which another shard has accepted credits or an epoch change.
}

// CheckForkedShard fails if other shards have accepted a block above the audited tip of shard. The caller knows that shard has
// forked, so such a block need not descend from that tip.
func (r *Report) CheckForkedShard(shard protocol.ShardID) error {
	for _, audited := range r.Shards {
		if audited.Shard == shard && audited.creditedHeight > audited.Height {
			return fmt.Errorf("%w: shard %d has forked, and another shard has accepted its block at height %d, above the audited tip at "+
				"height %d. That block is of the other branch, unless another node of this branch has it", ErrViolation, shard,
				audited.creditedHeight, audited.Height)
		}
	}
	return nil
}

// ShardCheck verifies other files of a node against its chain, whose headers belong to the tip.
type ShardCheck func(ctx context.Context, config chain.Config, audited *chain.Chain) (unchecked []string, _ error)

// VerifyChains audits one chain.Config per shard, all of one network. It only reads. Concurrent calls
// of reportProgress tell how many of all blocks have been verified since the previous call.
func VerifyChains(
	ctx context.Context, configs []chain.Config, reportProgress func(blockCount, totalBlockCount uint64), checks ...ShardCheck,
) (*Report, error) {
	return verifyChains(ctx, configs, nil, reportProgress, checks)
}

// verifyChains accepts a nil export.
func verifyChains(
	ctx context.Context, configs []chain.Config, export *exporter, reportProgress func(uint64, uint64), checks []ShardCheck,
) (report *Report, err error) {
	for range maxAttempts {
		if report, err = verifyChainsOnce(ctx, configs, export, reportProgress, checks); !errors.Is(err, errOvertaken) {
			break
		}
	}
	return report, err
}

func verifyChainsOnce(
	ctx context.Context, configs []chain.Config, export *exporter, reportProgress func(uint64, uint64), checks []ShardCheck,
) (report *Report, err error) {
	configs = slices.SortedFunc(slices.Values(configs), func(a, b chain.Config) int { return cmp.Compare(a.Shard, b.Shard) })
	if err := checkConfigs(configs); err != nil {
		return nil, err
	}
	// Opening all chains together keeps the heights of running nodes close to one instant.
	auditors := make([]*shardAuditor, len(configs))
	defer func() {
		for _, auditor := range auditors {
			if auditor != nil {
				err = errors.Join(err, auditor.chain.Close())
			}
		}
	}()
	concurrency := divideMemoryLimit(configs)
	for index := range configs {
		configs[index].CoreCount = max(1, runtime.GOMAXPROCS(0)/concurrency)
	}
	var opening errgroup.Group
	opening.SetLimit(concurrency)
	for index, config := range configs {
		opening.Go(func() error {
			return ledger.CatchUnreadableState(func() (err error) {
				auditors[index], err = openShard(config)
				return err
			})
		})
	}
	if err := opening.Wait(); err != nil {
		return nil, err
	}
	if export != nil {
		if err := export.startAttempt(auditors); err != nil {
			return nil, err
		}
	}
	channels, totalBlockCount := pairChannels(auditors), uint64(0)
	for _, auditor := range auditors {
		totalBlockCount += auditor.report.Height + 1 - auditor.findReadableHeight(1)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, auditor := range auditors {
		group.Go(func() error {
			if err := ledger.CatchUnreadableState(func() error {
				return auditor.auditShard(ctx, checks, func(blockCount uint64) { reportProgress(blockCount, totalBlockCount) })
			}); err != nil {
				return fmt.Errorf("shard %d in %s: %w", auditor.config.Shard, auditor.config.Directory, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return sumSupply(auditors, channels)
}

// divideMemoryLimit returns the number of shards to audit at a time, and gives each an equal part of the process's limit.
func divideMemoryLimit(configs []chain.Config) (concurrency int) {
	if configs[0].GetMemoryLimit == nil {
		return len(configs)
	}
	limitBytes, shardBytes := configs[0].GetMemoryLimit(), uint64(0)
	for index := range configs {
		shardBytes = max(shardBytes, minShardBytes+configs[index].EstimateGenesisBytes())
	}
	shardCount := max(1, min(uint64(len(configs)), limitBytes/shardBytes))
	for index := range configs {
		configs[index].GetMemoryLimit = func() uint64 { return limitBytes / shardCount }
	}
	return int(shardCount)
}

func checkConfigs(sorted []chain.Config) error {
	if len(sorted) == 0 {
		return errors.New("no shard to audit")
	}
	network := sorted[0].Genesis.ComputeNetworkID()
	for index, config := range sorted {
		if config.Genesis.ComputeNetworkID() != network {
			return fmt.Errorf("%w: %s and %s have different genesis files", protocol.ErrWrongNetwork, sorted[0].Directory, config.Directory)
		}
		if index > 0 && config.Shard == sorted[index-1].Shard {
			return fmt.Errorf("%s and %s both hold shard %d; give one node per shard",
				sorted[index-1].Directory, config.Directory, config.Shard)
		}
	}
	return nil
}

func sumSupply(auditors []*shardAuditor, channels []*channel) (*Report, error) {
	genesis := auditors[0].config.Genesis
	report := &Report{
		Network: genesis.ComputeNetworkID(), NetworkName: genesis.Name, Unchecked: []string{},
		IsComplete: len(auditors) == len(genesis.Shards),
	}
	for shard := range protocol.ShardID(len(genesis.Shards)) {
		if !slices.ContainsFunc(auditors, func(auditor *shardAuditor) bool { return auditor.config.Shard == shard }) {
			report.Unchecked = append(report.Unchecked, fmt.Sprintf("shard %d: everything, because none of its nodes was given", shard))
		}
	}
	for _, auditor := range auditors {
		report.Unchecked = append(report.Unchecked, auditor.listUnchecked()...)
		report.Shards = append(report.Shards, auditor.report)
		report.GenesisSupply += genesis.Shards[auditor.config.Shard].Supply
		report.Issued += auditor.report.Issued
		report.Redeemed += auditor.report.Redeemed
		report.Held += auditor.report.Held
		for peerShard, record := range auditor.tip.Channels {
			if auditor.outboxes[peerShard] == nil {
				report.NetExported += int64(record.SentAmount - record.ReceivedAmount)
			}
		}
	}
	var failures []error
	for _, audited := range channels {
		failures = append(failures, audited.compareEnds(), audited.checkBranch())
		report.InFlight += audited.sent.laterAmount
		report.CreditedLater += audited.received.laterAmount
		for index := range report.Shards {
			if source := &report.Shards[index]; source.Shard == audited.source {
				source.creditedHeight = max(source.creditedHeight, audited.branch.creditedHeight)
			}
		}
	}
	if err := errors.Join(failures...); err != nil {
		return nil, err
	}
	report.Supply = int64(report.GenesisSupply + report.Issued - report.Redeemed)
	if total := int64(report.Held+report.InFlight-report.CreditedLater) + report.NetExported; total != report.Supply {
		return nil, fmt.Errorf("%w: the shards add up to %d, the supply is %d", ErrViolation, total, report.Supply)
	}
	return report, nil
}
