package chain_test

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func readParts(t testing.TB, source *chaintest.Node, request chain.PartRequest) (parts chain.PartList) {
	source.ServeParts(source.Now, protocol.PublicKey{1}, request, func(_ time.Time, served chain.PartList, err error) {
		require.NoError(t, err)
		parts = served
	})
	source.RunJobs()
	return parts
}

func readPart(t testing.TB, source *chaintest.Node, id chain.PartID) []byte {
	return readParts(t, source, chain.PartRequest{PartID: id, MinBytes: 1})[0]
}

// restoreResponses runs a whole restore on node with the responses that getResponse returns.
func restoreResponses(node *chaintest.Node, getResponse func(chain.PartRequest) chain.PartList) (err error) {
	restore := node.BeginRestore()
	for isFinished := false; !isFinished; {
		restore.AddParts(codec.Encode(new(getResponse(restore.GetNextRequest()))), func(_ time.Time, hasEnded bool, partErr error) {
			isFinished, err = hasEnded, partErr
		})
		node.Executor.RunAll(node.Now)
		if err != nil && !isFinished {
			restore.Abort()
			break
		}
	}
	return err
}

// singlePartConfig makes a node request one part at a time.
var singlePartConfig = chain.Config{Limits: chain.Limits{SnapshotResponseBytes: 1}}

// restoreParts is restoreResponses for a node with singlePartConfig.
func restoreParts(node *chaintest.Node, getPart func(chain.PartID) []byte) error {
	return restoreResponses(node, func(request chain.PartRequest) chain.PartList { return chain.PartList{getPart(request.PartID)} })
}

func restoreFrom(t testing.TB, node, source *chaintest.Node) error {
	source.Now = source.Now.Add(time.Minute) // Earlier snapshots expire.
	source.RunJobs()
	return restoreResponses(node, func(request chain.PartRequest) chain.PartList { return readParts(t, source, request) })
}

// backfillOnce fetches one run of the oldest gap.
func backfillOnce(t *testing.T, node, source *chaintest.Node) (backfillErr error) {
	gap, done := node.ListGaps()[0], func(_ time.Time, err error) { backfillErr = err }
	if gap.NextHash < gap.End {
		run, err := source.ReadHashRun(gap.NextHash, gap.End)
		require.NoError(t, err)
		node.BackfillHashes(gap, run, done)
	} else {
		run, err := source.ReadRun(max(gap.NextBlock, source.GetFirstHeight()), 1)
		require.NoError(t, err)
		node.BackfillBlocks(gap, []blockstore.Run{*run}, done)
	}
	node.Executor.RunAll(node.Now)
	node.RunJobs()
	return backfillErr
}

func backfillAll(t *testing.T, node, source *chaintest.Node) {
	for len(node.ListGaps()) > 0 {
		require.NoError(t, backfillOnce(t, node, source))
	}
}

func TestRestoreAroundBoundaryWithDisjointCommittees(t *testing.T) {
	reference := buildReference(t, 1, 100)
	reference.ReplaceMembers(0, 1, 2, 3)
	closingHeight := uint64(len(reference.Results) - 1)
	for range 3 {
		chaintest.AppendTransfers(reference, 1, 100)
	}
	for _, ownHeight := range []uint64{0, 4, closingHeight - 2} {
		for _, height := range []uint64{closingHeight - 1, closingHeight, closingHeight + 1} {
			t.Run(fmt.Sprintf("from %d to %d", ownHeight, height), func(t *testing.T) {
				source := chaintest.NewNode(t, reference, chain.Config{})
				source.AdvanceTo(height)
				node := chaintest.NewNode(t, reference, chain.Config{Limits: smallLimits})
				node.AdvanceTo(ownHeight)
				require.NoError(t, restoreFrom(t, node, source))

				for _, restored := range []*chaintest.Node{node.LosePower(), node} {
					require.Equal(t, reference.Results[height].Version.Committee, restored.GetCommitted().Committee)
					restored.RequireEpochs()
					_, err := restored.ReadBlock(height)
					require.ErrorIs(t, err, chain.ErrUnavailable)
					restored.AdvanceToTip()
					drainOutbox(t, restored, reference.Network.NewChain(t, 1), 250)
					backfillAll(t, restored, source)
					restored.LosePower().RequireHistory()
				}
			})
		}
	}
}

func TestRestoreInMiddleOfBacklogCreditsNothingTwice(t *testing.T) {
	reference := buildReference(t, 1, 3000) // More than one part.
	destination := reference.Network.NewChain(t, 1)
	credited := reference.BuildSlice(1, 0, 0, 700)
	destination.AppendBlock(protocol.Body{Slices: []protocol.Slice{credited}})
	reference.ReceiveFrom(destination)

	var restored []*chaintest.Node
	for _, source := range []*chaintest.Node{
		chaintest.NewNode(t, reference, chain.Config{}), chaintest.NewNode(t, destination, chain.Config{}),
	} {
		source.AdvanceToTip()
		node := chaintest.NewNode(t, source.Reference, chain.Config{Limits: smallLimits})
		require.NoError(t, restoreFrom(t, node, source))
		restored = append(restored, node.LosePower())
	}
	head := restored[1].GetCommitted()
	result, err := restored[1].Execute(head.Hash, head.Header.Time+1, &protocol.Body{Slices: []protocol.Slice{credited}})
	require.NoError(t, err)
	require.Empty(t, result.Receipts)
	require.Len(t, result.SkippedSlices, 1)
	drainOutbox(t, restored[0], destination, 5000)
}

func TestRestoreRefusesAlteredPartialAndRelabelledParts(t *testing.T) {
	reference := buildReference(t, 2, 2)
	older := chaintest.NewNode(t, reference, chain.Config{})
	source := chaintest.NewNode(t, reference, chain.Config{})
	older.AdvanceTo(7)
	source.AdvanceToTip()
	readPart(t, older, chain.PartID{Kind: chain.PartHeader})
	parts := map[chain.PartID][]byte{}
	require.NoError(t, restoreParts(chaintest.NewNode(t, reference, singlePartConfig), func(id chain.PartID) []byte {
		parts[id] = readPart(t, source, id)
		return parts[id]
	}))

	node := chaintest.NewNode(t, reference, singlePartConfig)
	for id, part := range parts {
		olderID := id
		olderID.Height, olderID.Index = 7, 0
		variants := [][]byte{nil, {0}, part[:len(part)-1], append(slices.Clone(part), 0), readPart(t, older, olderID)}
		for offset := 0; offset < len(part); offset += 29 {
			variants = append(variants, slices.Clone(part))
			variants[len(variants)-1][offset] ^= 1
		}
		for _, variant := range variants {
			if bytes.Equal(variant, part) {
				continue
			}
			require.Error(t, restoreParts(node, func(requested chain.PartID) []byte {
				if requested == id {
					return variant
				}
				return parts[requested]
			}), "part %+v", id)
			require.Zero(t, node.GetHeight())
		}
	}
	require.NoError(t, restoreFrom(t, node, source))
	require.Len(t, storetest.ListFiles(t, node.Disk, chaintest.Directory+"/current/checkpoints"), 1)
	stale := readPart(t, older, chain.PartID{Kind: chain.PartHeader})
	require.ErrorContains(t, restoreParts(node, func(chain.PartID) []byte { return stale }), "not above the committed height")
}

// The epoch after the largest one wraps to zero, so no epoch change seems to be missing.
func TestRestoreRefusesUncertifiedHeaderThatClosesTheLargestEpoch(t *testing.T) {
	reference := buildReference(t, 0, 2)
	source, node := chaintest.NewNode(t, reference, chain.Config{}), chaintest.NewNode(t, reference, chain.Config{})
	source.AdvanceToTip()
	forged := *source.Tip()
	forged.Header.Epoch, forged.Header.NextDocumentHash = math.MaxUint64, protocol.Hash{1}
	trueHash, forgedHash := protocol.HashValue(&source.Tip().Header), protocol.HashValue(&forged.Header)
	require.ErrorContains(t, restoreResponses(node, func(request chain.PartRequest) chain.PartList {
		parts := readParts(t, source, request)
		parts[0], parts[1] = codec.Encode(&forged), bytes.Replace(parts[1], trueHash[:], forgedHash[:], 1)
		return parts
	}), "no verified committee")
	require.Zero(t, node.GetHeight())
}

func TestRestoreRefusesCertifiedHeaderWithOtherStakeDocuments(t *testing.T) {
	reference := buildReference(t, 1, 2)
	source, node := chaintest.NewNode(t, reference, chain.Config{}), chaintest.NewNode(t, reference, chain.Config{})
	source.AdvanceToTip()
	header := source.Tip().Header
	header.Documents.Root[0] ^= 1
	require.ErrorContains(t, restoreResponses(node, func(request chain.PartRequest) chain.PartList {
		parts := readParts(t, source, request)
		parts[0] = codec.Encode(reference.Network.CertifyHeader(&header, &source.GetCommitted().Committee.Document))
		return parts
	}), "other stake documents")
}

func TestRestoreRefusesShortAndOverlongResponses(t *testing.T) {
	reference := buildReference(t, 2, 2)
	source, node := chaintest.NewNode(t, reference, chain.Config{}), chaintest.NewNode(t, reference, chain.Config{})
	source.AdvanceToTip()
	var parts chain.PartList
	require.NoError(t, restoreResponses(chaintest.NewNode(t, reference, chain.Config{}), func(request chain.PartRequest) chain.PartList {
		require.Empty(t, parts, "a small snapshot is one response")
		parts = readParts(t, source, request)
		return parts
	}))
	for count := range parts {
		err := restoreResponses(node, func(chain.PartRequest) chain.PartList { return parts[:count] })
		require.ErrorContains(t, err, "expected at least")
	}
	require.ErrorContains(t, restoreResponses(node, func(chain.PartRequest) chain.PartList { return append(parts, parts[0]) }), "last part")
	require.Zero(t, node.GetHeight())
}

func TestRestoreContinuesFromAnotherSourceAfterInvalidResponses(t *testing.T) {
	reference := buildReference(t, 1, 3000) // More than one part of the outbox.
	first, second := chaintest.NewNode(t, reference, chain.Config{}), chaintest.NewNode(t, reference, chain.Config{})
	first.AdvanceToTip()
	second.AdvanceToTip()
	node := chaintest.NewNode(t, reference, chain.Config{Limits: smallLimits})
	restore, isFinished := node.BeginRestore(), false
	addResponse := func(response []byte) (err error) {
		restore.AddParts(response, func(_ time.Time, hasEnded bool, partErr error) { isFinished, err = hasEnded, partErr })
		node.Executor.RunAll(node.Now)
		return err
	}
	for !isFinished {
		request := restore.GetNextRequest()
		if !request.IsInterchangeable() {
			require.NoError(t, addResponse(codec.Encode(new(readParts(t, first, request)))))
			continue
		}
		part := readParts(t, second, request)[0]
		invalidResponses := [][]byte{nil, codec.Encode(&chain.PartList{}), codec.Encode(&chain.PartList{part[:len(part)-1]})}
		for _, offset := range []int{0, len(part) / 2, len(part) - 1} {
			altered := slices.Clone(part)
			altered[offset] ^= 1
			invalidResponses = append(invalidResponses, codec.Encode(&chain.PartList{altered}))
		}
		if len(readParts(t, second, chain.PartRequest{PartID: request.PartID, MinBytes: 1 << 20})) == 1 {
			invalidResponses = append(invalidResponses, codec.Encode(&chain.PartList{part, part}))
		}
		for index, response := range invalidResponses {
			require.ErrorIs(t, addResponse(response), ledger.ErrInvalidSnapshot, "response %d for %+v", index, request)
			require.False(t, isFinished)
			require.Equal(t, request, restore.GetNextRequest())
		}
		require.NoError(t, addResponse(codec.Encode(&chain.PartList{part})))
	}
	restored := node.LosePower()
	require.Equal(t, first.GetCommitted().Hash, restored.GetCommitted().Hash)
	drainOutbox(t, restored, reference.Network.NewChain(t, 1), 5000)
}

func TestEachRequesterKeepsOneSnapshotThatIsNeverBelowIt(t *testing.T) {
	source := chaintest.NewNode(t, buildReference(t, 1, 1), chain.Config{})
	const header, manifest = chain.PartHeader, chain.PartManifest
	for _, step := range []struct {
		delay                                   time.Duration
		requester                               byte
		kind                                    chain.PartKind
		height, requestedHeight, expectedHeight uint64
	}{
		{0, 1, header, 1, 2, 0}, {0, 1, header, 1, 1, 1},
		{0, 2, header, 2, 1, 1}, // A recent snapshot is shared.
		{0, 2, header, 2, 2, 2},
		{time.Second, 3, header, 3, 1, 3}, // Two snapshots in use do not keep a third requester from the tip.
		{0, 1, header, 3, 1, 1},           // A repeated request keeps its snapshot.
		{0, 1, manifest, 3, 1, 1}, {0, 1, manifest, 3, 2, 0},
		{0, 1, header, 3, 1, 3}, {0, 1, manifest, 3, 1, 0},
	} {
		source.Now = source.Now.Add(step.delay)
		source.AdvanceTo(step.height)
		var tip protocol.CertifiedHeader
		request := chain.PartRequest{PartID: chain.PartID{Kind: step.kind, Height: step.requestedHeight}, MinBytes: 1}
		source.ServeParts(source.Now, protocol.PublicKey{step.requester}, request, func(_ time.Time, parts chain.PartList, err error) {
			if err == nil && step.kind == manifest {
				tip.Header.Height = step.requestedHeight
			} else {
				require.True(t, errors.Is(err, chain.ErrUnavailable) || codec.Decode(parts[0], &tip) == nil)
			}
		})
		source.RunJobs()
		require.Equal(t, step.expectedHeight, tip.Header.Height, "%+v", step)
	}
}

func TestCrashAtEveryOperationOfRestoreAndBackfill(t *testing.T) {
	reference := buildReference(t, 1, 150)
	source := chaintest.NewNode(t, reference, chain.Config{})
	source.AdvanceTo(6)
	for writeCount := 0; ; writeCount++ {
		node := chaintest.NewNode(t, reference, chain.Config{Limits: smallLimits})
		node.AdvanceTo(2)
		node.Disk.FailAfter(writeCount)
		var syncedHeight uint64
		if restoreFrom(t, node, source) == nil {
			syncedHeight = advanceUntilFailure(node)
		}
		for len(node.ListGaps()) > 0 && !node.Disk.HasFailed() {
			require.True(t, backfillOnce(t, node, source) == nil || node.Disk.HasFailed())
		}
		if !node.Disk.HasFailed() {
			break
		}
		node = node.OpenDisk(node.Disk.Crash(50*(writeCount%3), uint64(writeCount)))
		require.GreaterOrEqual(t, node.GetHeight(), syncedHeight, "crash after %d operations", writeCount)
		require.Empty(t, storetest.ListFiles(t, node.Disk, chaintest.Directory+"/damaged"))
		advanceUntilFailure(node)
		backfillAll(t, node, source)
		node.LosePower().RequireHistory()
	}
}

func TestOnBackfillReceivesEverySkippedBlockAcrossRestarts(t *testing.T) {
	reference := buildReference(t, 4, 2)
	source := chaintest.NewNode(t, reference, chain.Config{})
	receipts, deliveryErr := map[uint64][]protocol.Receipt{}, errors.New("the archive is full")
	node := chaintest.NewNode(t, reference, chain.Config{
		Limits:    smallLimits,
		Retention: 30 * time.Hour,
		OnBackfill: func(result *ledger.Result) error {
			if deliveryErr == nil {
				receipts[result.Version.Header.Height] = result.Receipts
			}
			return deliveryErr
		},
	})
	node.AdvanceTo(5)
	for _, heights := range [][2]uint64{{9, 11}, {15, 19}} { // Two gaps, each followed by ordinary blocks.
		source.AdvanceTo(heights[0])
		require.NoError(t, restoreFrom(t, node, source))
		node.AdvanceTo(heights[1])
		require.NoError(t, backfillOnce(t, node, source))
	}
	backfillAll(t, node, source)
	require.False(t, node.IsHistoryComplete())

	node, deliveryErr = node.LosePower(), nil
	node.RunJobs()
	require.True(t, node.IsHistoryComplete())
	require.True(t, node.LosePower().IsHistoryComplete())
	for height := uint64(6); height <= 15; height++ {
		require.Contains(t, receipts, height)
		require.Equal(t, reference.Results[height].Receipts, receipts[height])
	}
}

func TestRetentionGivesUpOnceAllOwedBlocksHaveExpired(t *testing.T) {
	reference := buildReference(t, 6, 1)
	source := chaintest.NewNode(t, reference, chain.Config{})
	source.AdvanceTo(6)
	node := chaintest.NewNode(t, reference, chain.Config{
		Limits:    smallLimits,
		Retention: 36 * time.Hour,
		OnBackfill: func(*ledger.Result) error {
			return errors.New("no block was backfilled")
		},
	})
	require.NoError(t, restoreFrom(t, node, source))
	require.NoError(t, backfillOnce(t, node, source), "header hashes")
	node.AdvanceTo(11)
	require.False(t, node.IsHistoryComplete())
	node.AdvanceToTip()
	require.True(t, node.IsHistoryComplete())
	require.Greater(t, node.GetFirstHeight(), uint64(6))
	require.Len(t, storetest.ListFiles(t, node.Disk, chaintest.Directory+"/current/checkpoints"), 2, "the newest and its fallback")
	node.LosePower().RequireHistory()
}

func TestBackfillRefusesForkOfRetiredQuorumAndFalseHashes(t *testing.T) {
	reference := buildReference(t, 1, 2)
	source := chaintest.NewNode(t, reference, chain.Config{})
	fork := chaintest.NewNode(t, buildReference(t, 1, 3), chain.Config{})
	source.AdvanceToTip()
	fork.AdvanceToTip()
	node := chaintest.NewNode(t, reference, chain.Config{})
	require.NoError(t, restoreFrom(t, node, source))
	require.ErrorIs(t, backfillOnce(t, node, fork), protocol.ErrInvalidProof)
	require.NoError(t, backfillOnce(t, node, source))
	require.ErrorIs(t, backfillOnce(t, node, fork), chain.ErrConflict)
	backfillAll(t, node, source)
	node.RequireHistory()
}

func TestBackfillSkipsOnlyExpiredBlocks(t *testing.T) {
	reference := buildReference(t, 6, 1)
	source := chaintest.NewNode(t, reference, chain.Config{Limits: smallLimits, Retention: 36 * time.Hour})
	source.AdvanceToTip()
	for retention, expectedErr := range map[time.Duration]error{
		0:               chain.ErrUnavailable,
		100 * time.Hour: chain.ErrUnavailable,
		36 * time.Hour:  nil,
	} {
		node := chaintest.NewNode(t, reference, chain.Config{Retention: retention})
		require.NoError(t, restoreFrom(t, node, source))
		require.NoError(t, backfillOnce(t, node, source), "header hashes")
		require.ErrorIs(t, backfillOnce(t, node, source), expectedErr)
		if expectedErr == nil {
			backfillAll(t, node, source)
			require.Equal(t, source.GetFirstHeight(), node.GetFirstHeight())
			node.LosePower().RequireHistory()
		}
	}
}

func FuzzRestorePart(f *testing.F) {
	reference := buildReference(f, 1, 2)
	source := chaintest.NewNode(f, reference, chain.Config{})
	source.AdvanceToTip()
	parts := map[chain.PartKind][]byte{}
	require.NoError(f, restoreParts(chaintest.NewNode(f, reference, singlePartConfig), func(id chain.PartID) []byte {
		parts[id.Kind] = readPart(f, source, id)
		f.Add(uint8(id.Kind), parts[id.Kind])
		return parts[id.Kind]
	}))
	f.Fuzz(func(t *testing.T, kind uint8, data []byte) {
		node := chaintest.NewNode(t, reference, singlePartConfig)
		err := restoreParts(node, func(id chain.PartID) []byte {
			if uint8(id.Kind) == kind {
				return data
			}
			return parts[id.Kind]
		})
		if err == nil {
			require.Equal(t, codec.Encode(&source.Tip().Header), codec.Encode(&node.Tip().Header))
		} else {
			require.Nil(t, node.Tip())
		}
	})
}

func TestRequestForAnyPartGetsAResponseOrAnError(t *testing.T) {
	source := chaintest.NewNode(t, buildReference(t, 1, 1), chain.Config{})
	source.AdvanceTo(3)
	shardCount := protocol.ShardID(len(source.GetCommitted().Channels))
	readPart(t, source, chain.PartID{Kind: chain.PartHeader})
	for kind := chain.PartHeader; kind <= chain.PartOutbox; kind++ {
		for _, destination := range []protocol.ShardID{0, 1, shardCount, protocol.MaxShards - 1} {
			for _, index := range []uint64{0, 1, 256, math.MaxInt32, math.MaxInt64, math.MaxUint64 - 1, math.MaxUint64} {
				id := chain.PartID{Kind: kind, Height: 3, Destination: destination, Index: index}
				request := chain.PartRequest{PartID: id, MinBytes: 1 << 20}
				var isAnswered bool
				source.ServeParts(source.Now, protocol.PublicKey{1}, request, func(_ time.Time, parts chain.PartList, err error) {
					isAnswered = err != nil || len(parts) > 0
					if kind == chain.PartOutbox && destination >= shardCount {
						require.ErrorIs(t, err, chain.ErrUnavailable)
					}
				})
				source.RunJobs()
				require.True(t, isAnswered, "%+v", request)
			}
		}
	}
}
