package historygen

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	chainDirectory = "chain"
	// segmentBytes is small so that most of the block log is in full segments, which nodes can share.
	segmentBytes = 1 << 20
)

// shardBuilder builds the chain of one shard in memory.
type shardBuilder struct {
	plan    *Plan
	network protocol.NetworkID
	shard   protocol.ShardID
	epochs  []Epoch

	fileSystem vfs.FS
	executor   peertest.Executor
	chain      *chain.Chain
	nonces     map[protocol.Address]uint64
}

func (b *shardBuilder) openChain(loadAllocations AllocationsLoader) (err error) {
	b.epochs = b.plan.ListEpochs(b.shard)
	b.fileSystem = vfs.NewMem()
	b.nonces = map[protocol.Address]uint64{}
	b.chain, err = chain.Open(chain.Config{
		FS: b.fileSystem, Directory: chainDirectory, Genesis: b.plan.Genesis, Shard: b.shard, Executor: &b.executor,
		LoadAllocations: func() (protocol.AllocationReader, error) { return loadAllocations(b.shard), nil },
		// The only checkpoint becomes due with the last block.
		Limits: chain.Limits{SegmentBytes: segmentBytes, CheckpointBlocks: uint64(len(b.epochs)), CheckpointBytes: math.MaxUint64},
	})
	return err
}

// listSlices returns the slices that take every peer of the shard out of the epoch before epoch.
func (b *shardBuilder) listSlices(epoch int, builders shardBuilders) (closingSlices []protocol.Slice, err error) {
	for _, source := range builders {
		if source == b || epoch == 0 {
			continue
		}
		slice, err := source.chain.BuildSlice(b.shard, uint64(epoch-1), 0, 0)
		if err != nil {
			return nil, err
		}
		slice.Source.Certificate = selectQuorum(&slice.Source.Certificate, &source.epochs[epoch-1].Committee.Document)
		closingSlices = append(closingSlices, *slice)
	}
	return closingSlices, nil
}

// appendBlock commits the block of epoch, which holds closingSlices. It closes epoch unless that is the last.
func (b *shardBuilder) appendBlock(epoch int, closingSlices []protocol.Slice) error {
	// A generated past predates version 2, so that every release derives the same blocks from one slices file.
	body := protocol.Body{Slices: closingSlices, Version: protocol.Version1}
	parent, nextEpoch := b.chain.GetCommitted(), min(epoch+1, len(b.epochs)-1)
	blockTime := parent.Header.Time + 1
	if nextEpoch > epoch {
		blockTime = parent.Committee.Document.EndsAt
		b.addStaking(&body, epoch)
	}
	result, err := b.chain.Execute(parent.Hash, blockTime, &body)
	if err != nil {
		return err
	}
	if err := checkResult(result, &b.epochs[nextEpoch].Committee.Document); err != nil {
		return err
	}
	b.executor.RunAll(b.getTime())
	return b.chain.Finalize(b.getTime(), b.signFinalization(result.Version, b.epochs[epoch].Validators))
}

// getTime returns the time for the chain's maintenance. It stands still, so that no periodic flush runs.
func (b *shardBuilder) getTime() time.Time { return b.plan.Genesis.Time.Time() }

func checkResult(result *ledger.Result, expected *protocol.StakeDocument) error {
	errs := slices.Concat(result.SkippedSlices, result.SkippedNotices)
	for _, skip := range result.Skipped {
		errs = append(errs, skip.Err)
	}
	for _, receipt := range result.Receipts {
		if receipt.Kind == protocol.ReceiptRejected {
			return fmt.Errorf("the ledger rejected a transaction of kind %s: %s", receipt.Operation, receipt.Reason)
		}
	}
	if result.Version.Registry.DocumentHash != protocol.HashValue(expected) {
		errs = append(errs, errors.New("the ledger deferred a replacement, as it does when a new validator would hold 1/3 of the stake"))
	}
	return errors.Join(errs...)
}

// BlockView is the view of every generated block within its epoch.
const BlockView = 1

// signFinalization returns the votes of all validators, as in a closing certificate with its late signatures.
func (b *shardBuilder) signFinalization(version *ledger.Version, validators []Validator) *protocol.Certificate {
	certificate := &protocol.Certificate{Vote: protocol.Vote{
		Network: b.network, Shard: b.shard, Epoch: version.Header.Epoch, View: BlockView,
		Kind: protocol.VoteFinalize, HeaderHash: version.Hash,
	}}
	message := codec.Encode(&certificate.Vote)
	for index, validator := range validators {
		certificate.AddSignature(index, validator.Consensus.Sign(message))
	}
	return certificate
}

// selectQuorum returns the heaviest signatures that form a quorum, from a certificate of all members.
// Every other shard verifies and stores them, which is most of the cost of a history.
func selectQuorum(complete *protocol.Certificate, document *protocol.StakeDocument) protocol.Certificate {
	indexes := make([]int, len(document.Members))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortStableFunc(indexes, func(first, second int) int {
		return cmp.Compare(document.Members[second].Stake, document.Members[first].Stake)
	})
	quorum := protocol.Certificate{Vote: complete.Vote}
	totalStake := document.SumStake()
	for stake := uint64(0); !protocol.IsQuorum(stake, totalStake); indexes = indexes[1:] {
		quorum.AddSignature(indexes[0], complete.Signatures[indexes[0]])
		stake += document.Members[indexes[0]].Stake
	}
	return quorum
}
