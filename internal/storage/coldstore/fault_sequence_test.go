package coldstore

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/cli/operator/audit"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/storage/objectstore"
)

// storeFault holds the errors of one state of a store.
type storeFault struct {
	name                       string
	writeErr, readErr, listErr error
}

var storeFaults = []storeFault{
	{name: "read errors", readErr: syscall.EIO},
	{name: "full", writeErr: syscall.ENOSPC},
	{name: "read-only", writeErr: syscall.EROFS},
	{name: "absent", writeErr: syscall.ECONNREFUSED, readErr: syscall.ECONNREFUSED, listErr: syscall.ECONNREFUSED},
}

// failingStore returns the errors of fault, unless that is nil.
type failingStore struct {
	objectstore.Store
	fault atomic.Pointer[storeFault]
}

func (s *failingStore) Put(ctx context.Context, name string, data []byte) error {
	if fault := s.fault.Load(); fault != nil && fault.writeErr != nil {
		return fault.writeErr
	}
	return s.Store.Put(ctx, name, data)
}

func (s *failingStore) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	if fault := s.fault.Load(); fault != nil && fault.readErr != nil {
		return fault.readErr
	}
	return s.Store.ReadAt(ctx, name, buffer, offset)
}

func (s *failingStore) List(ctx context.Context, prefix, startAfter string, visit func(string)) error {
	if fault := s.fault.Load(); fault != nil && fault.listErr != nil {
		return fault.listErr
	}
	return s.Store.List(ctx, prefix, startAfter, visit)
}

// requireDeletedReceipts requires the first receipt of each block that the node has deleted.
func (f *fixture) requireDeletedReceipts(description string) {
	for _, result := range f.Reference.Results[1:f.GetFirstHeight()] {
		entry, err := f.findByID(result.Receipts[0].TransactionID)
		require.NotNil(f.t, entry, "%s: height %d has the error %v", description, result.Block.Header.Height, err)
	}
}

// runFaultSequence adds blocks while one copy at a time has each of storeFaults or is replaced, in an order that depends on seed. The
// node loses power in each state.
func runFaultSequence(t *testing.T, seed uint64, copyCount int, createStore func() objectstore.Store) {
	random, stores := rand.New(rand.NewPCG(seed, 0)), make([]*failingStore, copyCount)
	source := newFixture(t, Config{Copies: []objectstore.Store{newStore(t)}})
	config := source.archive.config
	config.Copies = make([]objectstore.Store, copyCount)
	replaceStore := func(index int) {
		stores[index] = &failingStore{Store: createStore()}
		config.Copies[index] = stores[index]
	}
	for index := range stores {
		replaceStore(index)
	}
	f := source.startNode(source.Reference, 7, config)
	require.NoError(t, f.runArchiver())
	for _, state := range random.Perm(len(storeFaults) + 1) {
		index, description := random.IntN(copyCount), "replaced"
		if state < len(storeFaults) {
			stores[index].fault.Store(&storeFaults[state])
			description = storeFaults[state].name
		} else {
			replaceStore(index)
			f.restartNode()
		}
		description = fmt.Sprintf("seed %d, copy %d %s", seed, index, description)
		f.AdvanceTo(f.GetCommitted().Header.Height + 5)
		require.NoError(t, f.Sync())
		firstHeight := f.GetFirstHeight()
		for restartCount := range 2 {
			// After a restart, only a required copy has work left that shows its fault.
			if err := f.runArchiver(); restartCount == 0 || copyCount == RequiredCopies {
				require.Equal(t, state < len(storeFaults), err != nil, "%s: %v", description, err)
			}
			f.requireDeletedReceipts(description)
			f.restartNode()
		}
		if state < len(storeFaults) && copyCount == RequiredCopies {
			require.LessOrEqual(t, f.GetFirstHeight(), firstHeight+3, "%s: at most one segment had two copies", description)
		}
		stores[index].fault.Store(nil)
		require.NoError(t, f.runArchiver(), description)
	}

	for index := range stores { // Each copy has everything.
		f.archive.config.Copies = config.Copies[index : index+1]
		f.restartNode()
		f.requireRelease()
		f.requireArchivedHistory()
		audited := f.Config
		audited.FS = f.Disk.Crash(0, 0)
		report, err := audit.VerifyChains(t.Context(), []chain.Config{audited}, func(uint64, uint64) {})
		require.NoError(t, err)
		require.Zero(t, report.Shards[0].ExecutedFrom)
	}
}

func TestHistorySurvivesASequenceOfFaultsOfSlowStores(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runOnSimulatedClock(t, func(t *testing.T) {
				runFaultSequence(t, seed, RequiredCopies+int(seed%2), func() objectstore.Store {
					return newSlowStore(newStore(t), 100*time.Millisecond)
				})
			})
		})
	}
}
