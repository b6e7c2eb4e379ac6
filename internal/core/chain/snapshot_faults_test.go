package chain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// The two channels of a table of version 1 have the same root as no channel and two extra leaves.
func TestRestoreRefusesAnEpochRecordWithTooFewChannels(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{}).NewChain(t, 0)
	reference.Version = protocol.Version1
	reference.CloseEpoch()
	var forged codec.Codec
	forged.Tag(codec.Tag{Domain: "ER", Version: 2})
	reference.BuildEpochChange(0).Code(&forged)
	forged.Length(0, protocol.MaxShards)
	for _, leaf := range protocol.HashEach(reference.State.Head().Channels) {
		leaf.Code(&forged)
	}
	reference.AppendTransactions()
	source, node := chaintest.NewNode(t, reference, chain.Config{}), chaintest.NewNode(t, reference, singlePartConfig)
	source.AdvanceToTip()
	require.ErrorContains(t, restoreParts(node, func(id chain.PartID) []byte {
		if id.Kind == chain.PartEpoch {
			return forged.Buffer()
		}
		return readPart(t, source, id)
	}), "channel table")
}

func TestInstalledSnapshotEndsTheServedOnes(t *testing.T) {
	reference, config := buildPagedReference(t, 24), chain.Config{Limits: pagingLimits}
	config.Limits.MaxFallbackBytes = 1
	source, node := chaintest.NewNode(t, reference, config), chaintest.NewNode(t, reference, config)
	source.AdvanceToTip()
	node.AdvanceTo(12)
	readPart(t, node, chain.PartID{Kind: chain.PartHeader})
	require.NoError(t, restoreFrom(t, node, source))
	require.NoError(t, node.Sync())
	var serveErr error
	request := chain.PartRequest{PartID: chain.PartID{Kind: chain.PartChunk, Height: 12}, MinBytes: 1}
	node.ServeParts(node.Now, protocol.PublicKey{1}, request, func(_ time.Time, _ chain.PartList, err error) { serveErr = err })
	require.NotPanics(t, node.RunJobs)
	require.ErrorIs(t, serveErr, chain.ErrUnavailable)
	require.NoError(t, restoreFrom(t, chaintest.NewNode(t, reference, config), node))
}
