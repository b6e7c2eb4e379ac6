package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

const (
	// signatureBatchCount is the number of transactions whose signatures one job verifies.
	signatureBatchCount = 4096
	// maxListedRecords bounds the damaged records that an error names.
	maxListedRecords = 10
)

// shardAuditor holds the progress of one shard's audit.
type shardAuditor struct {
	config chain.Config
	chain  *chain.Chain
	tip    *ledger.Version
	report ShardReport
	// The ends of the channels with each peer shard; nil for a shard that is not audited.
	outboxes, inboxes []*channelEnd
	sources           []*sourceBranch

	state          *checkpoint.SecondState
	export         *shardExporter // Nil unless the audit exports.
	otherUnchecked []string       // From each ShardCheck.
}

func openShard(config chain.Config) (*shardAuditor, error) {
	opened, err := chain.OpenReadOnly(config)
	if err != nil {
		return nil, err
	}
	opened.ReleaseState()
	tip := opened.GetCommitted()
	if tip.Header.Height == 0 && opened.GetHealth().DamagedRecords == 0 {
		return nil, errors.Join(fmt.Errorf("%s holds no finalized block", config.Directory), opened.Close())
	}
	return &shardAuditor{
		config: config, chain: opened, tip: tip,
		report:   ShardReport{Shard: config.Shard, Height: tip.Header.Height, Epoch: tip.Header.Epoch, Hash: tip.Hash},
		outboxes: make([]*channelEnd, len(tip.Channels)), inboxes: make([]*channelEnd, len(tip.Channels)),
		sources: make([]*sourceBranch, len(tip.Channels)),
	}, nil
}

func (a *shardAuditor) auditShard(ctx context.Context, checks []ShardCheck, reportProgress func(blockCount uint64)) error {
	var loadErr, damageErr error
	parallel.Run(a.config.CoreCount,
		func() { a.state, loadErr = a.chain.LoadOldestState() }, // A running node replaces its checkpoint during the other checks.
		func() { damageErr = a.checkDamage(ctx) },
	)
	defer func() {
		a.state.Close()
		a.state = nil
	}()
	if err := cmp.Or(damageErr, loadErr); err != nil {
		return err
	}
	if err := a.export.checkStart(&a.state.Committed().Header); err != nil {
		return err
	}
	documents, err := a.verifyEpochs()
	if err != nil {
		return err
	}
	if err := a.chain.VerifyAncestry(ctx); errors.Is(err, chain.ErrConflict) {
		return fmt.Errorf("%w: %w", ErrViolation, err)
	} else if err != nil {
		return err
	}
	for _, check := range checks {
		unchecked, err := check(ctx, a.config, a.chain)
		if err != nil {
			return err
		}
		a.otherUnchecked = append(a.otherUnchecked, unchecked...)
	}
	if a.state.SetCoreCount(a.config.CoreCount); a.export == nil {
		a.state.OmitReceipts()
	}
	start := a.state.Committed()
	a.report.ExecutedFrom = start.Header.Height
	for peerShard, record := range start.Channels {
		a.outboxes[peerShard].setStart(start.Outboxes[peerShard], record.SentAmount)
		a.inboxes[peerShard].setStart(start.Inboxes[peerShard], record.ReceivedAmount)
	}
	signatures, ctx := errgroup.WithContext(ctx)
	signatures.SetLimit(runtime.GOMAXPROCS(0))
	err = a.verifyBlocks(ctx, documents, signatures, reportProgress)
	if signatureErr := signatures.Wait(); signatureErr != nil {
		return signatureErr
	} else if err != nil {
		return err
	}
	if reached := a.state.Committed(); reached.Hash != a.tip.Hash {
		return fmt.Errorf("%w: re-execution ends at height %d with the header %s, expected %s",
			ErrViolation, reached.Header.Height, reached.Hash, a.tip.Hash)
	}
	a.report.Held, a.report.Issued, a.report.Redeemed = a.state.SumHoldings(), a.tip.Registry.Issued, a.tip.Registry.Redeemed
	for _, record := range a.tip.Channels {
		a.report.Held -= record.SentAmount - record.ReceivedAmount
	}
	return a.checkHoldings()
}

// checkDamage reads every record of the chain.
func (a *shardAuditor) checkDamage(ctx context.Context) error {
	firstIDs, err := a.chain.Scrub(ctx)
	if err != nil || len(firstIDs) == 0 {
		return err
	}
	var names []string
	for _, id := range firstIDs[:min(len(firstIDs), maxListedRecords)] {
		names = append(names, id.String())
	}
	return fmt.Errorf("%w (record count %d): %s. A running node repairs them from any copy; "+
		"those that its status keeps counting as missing_records are lost on every node that it can reach",
		store.ErrDamaged, a.chain.GetHealth().DamagedRecords, strings.Join(names, ", "))
}

// listUnchecked describes what the stored data did not allow the audit to verify.
func (a *shardAuditor) listUnchecked() (unchecked []string) {
	describe := func(format string, arguments ...any) {
		unchecked = append(unchecked, fmt.Sprintf("shard %d: ", a.config.Shard)+fmt.Sprintf(format, arguments...))
	}
	if firstHeight := min(a.chain.GetFirstHeight(), a.findReadableHeight(1)); firstHeight > 1 {
		describe("blocks 1 to %d, which retention has deleted", firstHeight-1)
	}
	for _, gap := range a.chain.ListGaps() {
		if gap.NextBlock < gap.End && a.config.Archive == nil {
			describe("blocks %d to %d, which have not been backfilled", gap.NextBlock, gap.End-1)
		}
		if gap.NextHash < gap.End {
			describe("that the blocks below %d are ancestors of the tip, because header hashes have not been backfilled", gap.NextHash)
		}
	}
	if a.report.ExecutedFrom > 0 {
		describe("the execution of blocks 1 to %d; a certificate proves the state after them", a.report.ExecutedFrom)
	}
	for _, other := range a.otherUnchecked {
		describe("%s", other)
	}
	return unchecked
}

// verifyEpochs follows the stake documents from the genesis to the tip, and returns them by epoch.
func (a *shardAuditor) verifyEpochs() ([]*protocol.StakeDocument, error) {
	documents := []*protocol.StakeDocument{&a.config.Genesis.BuildCommittee(a.config.Shard).Document}
	for epoch := range a.tip.Committee.Document.Epoch {
		change, err := a.chain.ReadEpochChange(epoch)
		if err == nil {
			err = change.Verify(a.tip.Header.Network, documents[epoch])
		}
		if err != nil {
			return nil, fmt.Errorf("end of epoch %d: %w", epoch, err)
		}
		documents = append(documents, new(change.Next.Document))
	}
	return documents, a.chain.Tip().Verify(a.tip.Header.Network, documents[a.tip.Header.Epoch])
}

// findReadableHeight returns the lowest height from minHeight on whose block the node or its archive should have.
func (a *shardAuditor) findReadableHeight(minHeight uint64) uint64 {
	if a.config.Archive != nil && minHeight == 1 { // A retention may have deleted the first blocks before there was an archive.
		return max(1, a.chain.ReadArchiveStart(blockstore.ArchivedBlocks))
	} else if a.config.Archive != nil {
		return minHeight
	}
	return a.chain.FindStoredHeight(minHeight)
}

// verifyBlocks verifies every stored block, and starts the checks of their signatures in signatures.
func (a *shardAuditor) verifyBlocks(
	ctx context.Context, documents []*protocol.StakeDocument, signatures *errgroup.Group, reportProgress func(uint64),
) error {
	var transactions []*protocol.Transaction
	for run := range a.readRuns(ctx, documents) {
		if run.firstHeight > a.state.Committed().Header.Height+1 {
			return errOvertaken
		}
		blocks, err := run.getBlocks()
		if err != nil {
			return fmt.Errorf("blocks from height %d: %w", run.firstHeight, err)
		}
		for _, block := range blocks {
			if err := a.executeBlock(block); err != nil {
				return err
			}
			for index := range block.Body.Slices {
				if slice := &block.Body.Slices[index]; int(slice.Source.Header.Shard) < len(a.sources) {
					a.sources[slice.Source.Header.Shard].checkSlice(slice)
				}
			}
			transactions = append(transactions, block.Body.Transactions...)
			a.report.TransactionCount += uint64(len(block.Body.Transactions))
		}
		if batch := transactions; len(batch) >= signatureBatchCount {
			signatures.Go(func() error { return verifySignatures(batch) })
			transactions = nil
		}
		a.report.BlockCount += uint64(len(blocks))
		reportProgress(uint64(len(blocks)))
	}
	if err := ctx.Err(); err != nil {
		return err
	} else if a.state.Committed().Header.Height < a.tip.Header.Height {
		return errOvertaken
	}
	return verifySignatures(transactions)
}

func verifySignatures(transactions []*protocol.Transaction) error {
	if invalidIndexes := protocol.FindInvalidSignatures(transactions); len(invalidIndexes) > 0 {
		return fmt.Errorf("%w: %w of the finalized transaction %s",
			ErrViolation, protocol.ErrInvalidSignature, transactions[invalidIndexes[0]].ID)
	}
	return nil
}

// executeBlock re-executes a block above the oldest state.
func (a *shardAuditor) executeBlock(block *protocol.Block) error {
	if block.Header.Height <= a.report.ExecutedFrom {
		return nil
	}
	result, err := a.state.Replay(block)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrViolation, err)
	}
	if err := a.export.addBlock(result); err != nil {
		return err
	}
	a.state.Commit()
	if err := a.state.LimitMemory(); err != nil {
		return err
	}
	for destination, entries := range result.Outbox {
		a.outboxes[destination].addEntries(entries)
	}
	for index := range block.Body.Slices {
		slice := &block.Body.Slices[index]
		a.inboxes[slice.Source.Header.Shard].addEntries(slice.Entries)
	}
	if block.Header.IsClosing() {
		return a.checkHoldings()
	}
	return nil
}

func (a *shardAuditor) checkHoldings() error {
	supply := a.state.Committed().Registry.ComputeSupply(&a.config.Genesis.Shards[a.config.Shard])
	if holdings := a.state.SumHoldings(); holdings != supply {
		return fmt.Errorf("%w: at height %d the holdings and net transfers add up to %d, the shard's supply is %d",
			ErrViolation, a.state.Committed().Header.Height, holdings, supply)
	}
	return nil
}
