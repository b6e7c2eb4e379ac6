package ledger_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

var shouldUpdateSamples = flag.Bool("update-samples", false, "rewrite the files in testdata/version2")

// The releases of these versions have written the samples. Those of version 1 have a test of their own.
var sampleVersions = []protocol.FormatVersion{protocol.Version2, protocol.Version4, protocol.Version5}

var sampleOptions = ledgertest.Options{AccountCount: 3, Fee: 1, EpochDuration: time.Hour}

// buildSampleChains returns two chains. The second has rejections, nonce gaps, rotated keys, payment keys, a
// partly credited channel and a changed committee.
func buildSampleChains(t require.TestingT, version protocol.FormatVersion) (source, chain *ledgertest.Chain) {
	source, chain = newChains(t, sampleOptions)
	source.Version, chain.Version = version, version
	sendTransfers(source, chain, 3)
	source.CloseEpoch()
	sendTransfers(source, chain, 2)
	chain.ReceiveFrom(source)
	sendTransfers(chain, source, 3)
	chain.ReplaceMembers(0)
	sender, validUntil := chain.GetAccount(2), chain.State.Head().Header.Time.Add(time.Hour)
	chain.AppendTransactions(
		chain.SignOperation(sender,
			protocol.NewSetAccountKeysOperation(protocol.AccountKeys{Key: sender.Key.PublicKey(), RecoveryKey: protocol.PublicKey{1}})),
		chain.Network.SignTransfer(sender, sender.Address, protocol.MaxAmount, 9, validUntil),
		chain.Network.SignTransfer(sender, sender.Address, 1, protocol.NonceWindow+4, validUntil),
		chain.SignKeyedTransfer(chain.GetAccount(1), "first", source.GetAccount(1).Address, 5),
		chain.SignKeyedTransfer(chain.GetAccount(1), "second", sender.Address, 6),
	)
	return source, chain
}

// loadSample returns a committed file, after replacing it by current under -update-samples.
func loadSample(t *testing.T, version protocol.FormatVersion, name string, current []byte) []byte {
	path := filepath.Join("testdata", fmt.Sprint("version", version), name)
	if *shouldUpdateSamples && version.IsCurrent() {
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, current, 0o644))
	}
	sample, err := os.ReadFile(path)
	require.NoError(t, err)
	return sample
}

// Another process wrote the samples, so this also shows that execution depends on nothing in this one.
func TestCommittedBlocksReplayAndTheirSnapshotRestores(t *testing.T) {
	for _, version := range sampleVersions {
		_, chain := buildSampleChains(t, version)
		checkSamples(t, chain, "")
	}
}

func TestCommittedAuthorizationsReplayAndTheirSnapshotRestores(t *testing.T) {
	other, chain := newChains(t, sampleOptions)
	other.Version, chain.Version = protocol.Version5, protocol.Version5
	payer := chain.GetAccount(1)
	ids, _ := createAuthorizations(chain, payer, newHoldTerms(chain, 100, time.Minute), 2)
	chain.AppendTransactions(newCapture(chain, protocol.Capture{Authorization: ids[0], Legs: []protocol.CaptureLeg{
		{Recipient: chain.GetAccount(2).Address, Amount: 10},
		{Recipient: other.GetAccount(2).Address, Amount: 60, Reference: []byte("order")},
	}}, 1))
	checkSamples(t, chain, "authorizations-")
	require.EqualValues(t, 130, readReserve(chain, payer.Address).GetHeldAmount())
}

// checkSamples replaces the state of chain by that of the files whose names begin with prefix.
func checkSamples(t *testing.T, chain *ledgertest.Chain, prefix string) {
	version := chain.Version
	state := chain.Network.NewState(t, 1)
	for _, result := range chain.Results[1:] {
		var block protocol.Block
		sample := loadSample(t, version, prefix+fmt.Sprintf("block-%d.bin", result.Block.Header.Height), codec.Encode(result.Block))
		require.NoError(t, codec.Decode(sample, &block))
		_, err := state.Replay(&block)
		require.NoError(t, err)
		state.Commit()
	}
	snapshot := state.Snapshot()
	restorer, err := ledger.NewRestorer(chain.Network.Genesis, &state.Head().Header,
		loadSample(t, version, prefix+"manifest.bin", snapshot.EncodeManifest()))
	require.NoError(t, err)
	for index := range restorer.CountChunks() {
		sample := loadSample(t, version, prefix+fmt.Sprintf("chunk-%d.bin", index), snapshot.EncodeChunk(index))
		require.NoError(t, restorer.AddChunk(index, sample))
	}
	chain.State, err = restorer.Finish()
	require.NoError(t, err)
	requireSupply(t, chain)
}

func TestEveryAlteredSnapshotByteIsRefusedAndCanBeReplaced(t *testing.T) {
	for _, version := range sampleVersions {
		checkAlteredSnapshots(t, version)
	}
}

func checkAlteredSnapshots(t *testing.T, version protocol.FormatVersion) {
	_, chain := buildSampleChains(t, version)
	snapshot, genesis := chain.State.Snapshot(), chain.Network.Genesis
	header, manifest := &snapshot.Version().Header, snapshot.EncodeManifest()
	for description, mutation := range codectest.ListMutations(manifest) {
		_, err := ledger.NewRestorer(genesis, header, mutation)
		require.ErrorIs(t, err, ledger.ErrInvalidSnapshot, description)
	}
	_, err := ledger.NewRestorer(genesis, &chain.Results[3].Version.Header, manifest)
	require.ErrorIs(t, err, ledger.ErrInvalidSnapshot)

	restorer, err := ledger.NewRestorer(genesis, header, manifest)
	require.NoError(t, err)
	require.ErrorIs(t, restorer.AddChunk(restorer.CountChunks(), nil), ledger.ErrInvalidSnapshot)
	for index := range restorer.CountChunks() {
		for description, mutation := range codectest.ListMutations(snapshot.EncodeChunk(index)) {
			require.ErrorIs(t, restorer.AddChunk(index, mutation), ledger.ErrInvalidSnapshot, description)
		}
		_, err = restorer.Finish()
		require.ErrorContains(t, err, "is missing")
		require.NoError(t, restorer.AddChunk(index, snapshot.EncodeChunk(index)))
	}
	state, err := restorer.Finish()
	require.NoError(t, err)
	require.Equal(t, manifest, state.Snapshot().EncodeManifest())
}

func TestRestoreAroundABoundaryWithDisjointCommittees(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{})
	chain.ReplaceMembers(0, 1, 2, 3)
	chain.AppendTransactions(chain.SignTransfer(chain.GetAccount(1), chain.GetAccount(100).Address, 1))
	chain.AppendTransactions()
	state := chain.Network.NewState(t, 0)
	for _, result := range chain.Results[1:] {
		state = restoreSnapshot(t, chain.Network.Genesis, state.Snapshot())
		require.NoError(t, chain.CertifyHeight(result.Block.Header.Height).Verify(chain.Network.ID, &state.Head().Committee.Document))
		_, err := state.Replay(result.Block)
		require.NoError(t, err)
		state.Commit()
	}
	require.Equal(t, -1, state.Head().Committee.Document.FindMember(chain.Network.GetConsensusKey(0, 0).PublicKey()))
}

func TestChunksStayBoundedWithFragmentedNonces(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{AccountCount: 5000})
	content := chain.SignTransfer(chain.GetAccount(1), chain.GetAccount(1).Address, 1).TransactionContent
	compactCount := chain.State.Snapshot().CountChunks()
	for range 2 {
		transactions := make([]*protocol.Transaction, 25_000)
		for index := range transactions {
			content.Nonce += 2
			transactions[index] = content.AttachSignature(protocol.Signature{})
		}
		require.Empty(t, chain.AppendTransactions(transactions...).Skipped)
	}
	snapshot := chain.State.Snapshot()
	require.Greater(t, snapshot.CountChunks(), compactCount)
	restoreSnapshot(t, chain.Network.Genesis, snapshot)
}

func TestSnapshotOfSeveralSpansIsReadableWhileBlocksExecute(t *testing.T) {
	const accountCount = 2*4096 - 3 // New accounts complete the second span.
	chain, _ := newChains(t, ledgertest.Options{AccountCount: accountCount})
	createdCount := 0
	executeBlock := func() {
		var body protocol.Body
		for range 4 {
			sender := chain.GetAccount(createdCount * 37 % accountCount)
			recipient := chain.GetAccount(accountCount + createdCount)
			body.Transactions = append(body.Transactions,
				chain.Network.SignTransfer(sender, recipient.Address, 1, 5, chain.Network.Genesis.Time.Add(time.Hour)))
			createdCount++
		}
		result, err := chain.State.Execute(chain.State.Head().Header.Time+1, &body)
		require.NoError(t, err)
		require.Empty(t, result.Skipped)
	}
	executeBlock()
	executeBlock()
	snapshot, chunks := chain.State.Snapshot(), make(chan []byte)
	go func() {
		defer close(chunks)
		for index := range snapshot.CountChunks() {
			snapshot.ReleaseChunksBefore(index)
			chunks <- snapshot.EncodeChunk(index)
		}
	}()
	expected := chain.Network.NewState(t, 0).Snapshot()
	for index := range expected.CountChunks() {
		chain.State.Rollback()
		executeBlock()
		executeBlock()
		chain.State.Commit()
		require.Equal(t, expected.EncodeChunk(index), <-chunks)
	}
	require.Equal(t, expected.EncodeManifest(), snapshot.EncodeManifest())
	chain.State.Commit()
	chain.State.Commit()
	restoreSnapshot(t, chain.Network.Genesis, chain.State.Snapshot())
}

func FuzzRestore(f *testing.F) {
	_, chain := buildSampleChains(f, protocol.Version)
	snapshot := chain.State.Snapshot()
	f.Add(snapshot.EncodeManifest(), snapshot.EncodeChunk(0))
	f.Fuzz(func(t *testing.T, manifest, chunk []byte) {
		restorer, err := ledger.NewRestorer(chain.Network.Genesis, &snapshot.Version().Header, manifest)
		if err == nil && restorer.AddChunk(0, chunk) == nil {
			require.Equal(t, snapshot.EncodeChunk(0), chunk)
		}
	})
}
