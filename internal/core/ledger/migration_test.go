package ledger_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestBlocksAndSnapshotOfVersion1ContinueInVersion2(t *testing.T) {
	readSample := func(format string, arguments ...any) []byte {
		sample, err := os.ReadFile("testdata/version1/" + fmt.Sprintf(format, arguments...))
		require.NoError(t, err)
		return sample
	}
	_, chain := newChains(t, sampleOptions)
	for height := 1; height <= 5; height++ {
		var block protocol.Block
		require.NoError(t, codec.Decode(readSample("block-%d.bin", height), &block))
		_, err := chain.State.Replay(&block)
		require.NoError(t, err)
		chain.State.Commit()
	}
	require.Equal(t, readSample("manifest.bin"), chain.State.Snapshot().EncodeManifest())
	restorer, err := ledger.NewRestorer(chain.Network.Genesis, &chain.State.Head().Header, readSample("manifest.bin"))
	require.NoError(t, err)
	for index := range restorer.CountChunks() {
		require.NoError(t, restorer.AddChunk(index, readSample("chunk-%d.bin", index)))
	}
	restored, err := restorer.Finish()
	require.NoError(t, err)
	_, hasTariff := restored.Head().ProveTariff(new(protocol.CertifiedHeader))
	require.False(t, hasTariff)

	result := chain.AppendTransactions(chain.SignKeyedTransfer(chain.GetAccount(1), "invoice", chain.GetAccount(2).Address, 1))
	require.Empty(t, result.Skipped)
	_, err = restored.Replay(result.Block)
	require.NoError(t, err)
	requireSupply(t, chain)
}

func TestVersion1EndsWithTheFirstBlockOfVersion2(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{})
	chain.Version = protocol.Version1
	keyed := chain.SignKeyedTransfer(chain.GetAccount(1), "invoice", chain.GetAccount(2).Address, 1)
	require.ErrorIs(t, chain.AppendTransactions(keyed).Skipped[0].Err, ledger.ErrUnsupportedVersion)
	blockTime := chain.State.Head().Header.Time
	require.NoError(t, chain.State.CheckTransaction(keyed, blockTime), "the next proposal is of version 2")

	_, err := chain.State.Execute(blockTime+1, &protocol.Body{})
	require.NoError(t, err)
	_, err = chain.State.Execute(blockTime+2, &protocol.Body{Version: protocol.Version1})
	require.ErrorIs(t, err, ledger.ErrInvalidBlock)

	// A notarized block of version 1 can still win against a speculative one of version 2.
	chain.State.Rollback()
	require.Empty(t, chain.AppendTransactions(chain.SignTransfer(chain.GetAccount(1), chain.GetAccount(2).Address, 1)).Skipped)
}

func TestNoEarlierVersionFollowsABlockOfVersion5(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{})
	chain.AppendTransactions()
	for _, state := range []*ledger.State{chain.State, restoreSnapshot(t, chain.Network.Genesis, chain.State.Snapshot())} {
		for version := protocol.Version1; version < protocol.Version5; version++ {
			_, err := state.Execute(state.Head().Header.Time+1, &protocol.Body{Version: version})
			require.ErrorIs(t, err, ledger.ErrInvalidBlock, "version %d", version)
		}
	}
}

func TestSliceOfVersion1IsCreditedInVersion2(t *testing.T) {
	source, destination := newChains(t, ledgertest.Options{})
	source.Version = protocol.Version1
	sendTransfers(source, destination, 2)
	source.CloseEpoch()
	source.Version = 0
	sendTransfers(source, destination, 3)
	require.Len(t, destination.ReceiveFrom(source).Receipts, 2)
	require.Len(t, destination.ReceiveFrom(source).Receipts, 3)
	requireSupply(t, source, destination)
}

func TestSnapshotOfVersion1IsReadableUnderASpeculativeMigration(t *testing.T) {
	checkSpeculativeMigration(t, protocol.Version1, protocol.Version, protocol.Version)
	checkSpeculativeMigration(t, protocol.Version1, protocol.Version2, protocol.Version)
}

func checkSpeculativeMigration(t *testing.T, versions ...protocol.FormatVersion) {
	chain, _ := newChains(t, ledgertest.Options{AccountCount: 4200})
	sender, validUntil := chain.GetAccount(1), chain.Network.Genesis.Time.Add(time.Hour)
	var blocks []*protocol.Block
	for nonce, version := range versions {
		transfer := chain.Network.SignTransfer(sender, chain.GetAccount(5000+nonce).Address, 1, uint64(1+nonce), validUntil)
		result, err := chain.State.Execute(chain.State.Head().Header.Time+1,
			&protocol.Body{Transactions: []*protocol.Transaction{transfer}, Version: version})
		require.NoError(t, err)
		blocks = append(blocks, result.Block)
	}
	for index := range blocks {
		restored := restoreSnapshot(t, chain.Network.Genesis, chain.State.Snapshot())
		for _, block := range blocks[index:] {
			_, err := restored.Replay(block)
			require.NoError(t, err)
		}
		proveAccounts(t, chain, 2)
		chain.State.Commit()
	}
}
