package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// observedStorage calls onRead before each read.
type observedStorage struct {
	*memoryStorage
	onRead func()
}

func (s *observedStorage) ReadAt(buffer []byte, position int64) (int, error) {
	s.onRead()
	return s.memoryStorage.ReadAt(buffer, position)
}

// makeGrowingBody is makeBody, but every other transfer creates its recipient.
func (w *workload) makeGrowingBody(t *testing.T) *protocol.Body {
	body := w.makeBody(t)
	for index := 0; index < len(body.Transactions); index += 2 {
		content := body.Transactions[index].TransactionContent
		content.Recipient = protocol.NewAddress(0, sha256.Sum256(content.Payload))
		body.Transactions[index] = content.AttachSignature(protocol.Signature{})
	}
	return body
}

func TestBlockThatModifiesEveryPageStaysWithinTheResidentLimit(t *testing.T) {
	const residentLimit = 4096
	w := newWorkload(workloadOptions{accountCount: 20_000, blockSize: 1500, crossShardShare: 0.3})
	builder, resident := buildCheckpoint(t, w, 0)
	peakCount, storage := 0, &observedStorage{builder.storage, func() {}}
	paged, err := builder.openStorage(w.network.Genesis, storage, false)
	require.NoError(t, err)
	storage.onRead = func() { peakCount = max(peakCount, paged.CountResidentAccounts()) }
	paged.SetResidentLimit(residentLimit)
	for range 2 { // No increment is written in between.
		body := w.makeGrowingBody(t)
		_, err := paged.Execute(paged.Head().Header.Time+2, body)
		require.NoError(t, err)
		paged.Snapshot().Release()
		paged.Rollback()
		executeBody(t, paged, body)
		executeBody(t, resident, body)
		require.Equal(t, resident.Head().Hash, paged.Head().Hash)
	}
	require.Greater(t, peakCount, residentLimit)
	require.LessOrEqual(t, peakCount, residentLimit*11/8+64)
	require.Greater(t, paged.CountPinnedRecords(), 2*w.blockSize)
	require.Equal(t, listSnapshotParts(resident.Snapshot()), listSnapshotParts(paged.Snapshot()))
}

func TestSkippedTransactionsLoadNoRecipient(t *testing.T) {
	w := newWorkload(workloadOptions{accountCount: 5000, blockSize: 100, senderCount: 20})
	builder, _ := buildCheckpoint(t, w, 0)
	paged, err := builder.openState(w.network.Genesis, false)
	require.NoError(t, err)
	residentCount, body := paged.CountResidentAccounts(), w.makeBody(t)
	for index, transaction := range body.Transactions {
		content := transaction.TransactionContent
		content.Key = protocol.PublicKey{1}
		body.Transactions[index] = content.AttachSignature(protocol.Signature{})
	}
	result, err := paged.Execute(paged.Head().Header.Time+1, body)
	require.NoError(t, err)
	require.Len(t, result.Skipped, w.blockSize)
	require.Equal(t, residentCount, paged.CountResidentAccounts(), "the senders are on the first page")
}

// The race detector needs this test, because the others encode between blocks.
func TestCheckpointsAreEncodedWhilePagedBlocksExecute(t *testing.T) {
	for _, coreCount := range []int{1, 3} {
		w := newWorkload(workloadOptions{accountCount: 9000, blockSize: 520, crossShardShare: 0.2, nonceStride: 3})
		builder, paged := buildCheckpoint(t, w, 0)
		resident := builder.loadState(t, w.network.Genesis, 1)
		paged.SetCoreCount(coreCount)
		paged.SetReaderCount(4)
		paged.SetResidentLimit(2048)
		for round := range 5 {
			if round == 2 {
				builder.beginSnapshot(paged)
			} else {
				builder.beginRecords(paged)
			}
			expected, served, body := listSnapshotParts(resident.Snapshot()), paged.Snapshot(), w.makeGrowingBody(t)
			var actual [][]byte
			var encoders sync.WaitGroup
			encoders.Go(func() { actual = listSnapshotParts(served) })
			encoders.Go(builder.encodeRecords)
			_, err := paged.Execute(paged.Head().Header.Time+2, body)
			require.NoError(t, err)
			paged.Rollback()
			executeBody(t, paged, body)
			executeBody(t, resident, body)
			encoders.Wait()
			require.Equal(t, expected, actual)
			require.Equal(t, expected, listSnapshotParts(builder.loadState(t, w.network.Genesis, 1).Snapshot()))
			require.Equal(t, resident.Head().Hash, paged.Head().Hash)
		}
		builder.beginRecords(paged)
		builder.finishRecords()
		require.Zero(t, paged.CountPinnedRecords())
	}
}

func TestImportedSnapshotOpensWithoutItsAccounts(t *testing.T) {
	for _, options := range []workloadOptions{
		{accountCount: 9001, blockSize: 100, recentKeyCount: 300},
		// The unused nonces of 40 senders split the first span into several chunks.
		{accountCount: 9001, blockSize: 8000, senderCount: 40, nonceStride: 2},
	} {
		w := newWorkload(options)
		builder, source := buildCheckpoint(t, w, 2)
		parts := listSnapshotParts(source.Snapshot())
		for _, runLength := range []int{1, 5000, 1 << 20} {
			t.Run(fmt.Sprint(options.blockSize, "/", runLength), func(t *testing.T) {
				imported := &checkpointBuilder{storage: new(memoryStorage), encoder: builder.encoder}
				importer, err := ledger.NewCheckpointImporter(w.network.Genesis, &source.Head().Header, parts[0], imported, runLength)
				require.NoError(t, err)
				require.NoError(t, imported.WriteRecord(parts[0]))
				for index, part := range parts[1:] {
					require.ErrorIs(t, importer.Finish(), ledger.ErrInvalidSnapshot)
					part[len(part)/2] ^= 1
					require.ErrorIs(t, importer.AddChunk(index, part), ledger.ErrInvalidSnapshot)
					part[len(part)/2] ^= 1
					require.NoError(t, importer.AddChunk(index, part))
				}
				require.NoError(t, importer.Finish())
				opened, err := imported.openState(w.network.Genesis, true)
				require.NoError(t, err)
				require.Less(t, opened.CountResidentAccounts()-opened.GetResidentWeight(), 64)
				for index := 0; index < options.accountCount; index += 97 {
					address := w.network.Allocations[0][index].Address
					require.Equal(t, source.ProveAccount(address), opened.ProveAccount(address))
				}
				require.Equal(t, parts, listSnapshotParts(opened.Snapshot()))
				require.Equal(t, parts, listSnapshotParts(imported.loadState(t, w.network.Genesis, 2).Snapshot()))
			})
		}
	}
}

func TestSnapshotThatIsImportedOnSeveralCoresCanKeepItsAccounts(t *testing.T) {
	const accountCount, chunksPerResponse = 21_001, 3
	w := newWorkload(workloadOptions{accountCount: accountCount, blockSize: 8000, senderCount: 40, nonceStride: 2})
	builder, source := buildCheckpoint(t, w, 2)
	header, parts, body := source.Head().Header, listSnapshotParts(source.Snapshot()), w.makeBody(t)
	executeBody(t, source, body)
	for _, keepsAccounts := range []bool{false, true} {
		imported := &checkpointBuilder{storage: new(memoryStorage), encoder: builder.encoder}
		importer, err := ledger.NewCheckpointImporter(w.network.Genesis, &header, parts[0], imported, 10_000)
		require.NoError(t, err)
		require.NoError(t, imported.WriteRecord(parts[0]))
		pages := new(ledger.ImportedPages)
		if importer.SetCoreCount(3); keepsAccounts {
			pages = importer.KeepAccounts()
		}
		// Each response ends at an altered chunk, with which the next one starts.
		for chunks, index := parts[1:], 0; index < len(chunks); {
			response := slices.Clone(chunks[index:min(len(chunks), index+chunksPerResponse+1)])
			if len(response) > chunksPerResponse {
				altered := slices.Clone(response[chunksPerResponse])
				altered[len(altered)/2] ^= 1
				response[chunksPerResponse] = altered
			}
			importer.PrepareChunks(response)
			for _, part := range response[:min(len(response), chunksPerResponse)] {
				require.NoError(t, importer.AddChunk(index, part))
				index++
			}
			if len(response) > chunksPerResponse {
				require.ErrorIs(t, importer.AddChunk(index, response[chunksPerResponse]), ledger.ErrInvalidSnapshot)
			}
		}
		require.NoError(t, importer.Finish())
		opened, err := imported.openState(w.network.Genesis, true)
		require.NoError(t, err)
		opened.InstallPages(pages, 3)
		require.Equal(t, keepsAccounts, opened.CountResidentAccounts()-opened.GetResidentWeight() >= 4*4096)
		require.Equal(t, parts, listSnapshotParts(opened.Snapshot()))
		executeBody(t, opened, body)
		require.Equal(t, source.Head().Header, opened.Head().Header)
	}
}
