package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/chain/outbox"
	"github.com/nalora/nalora/internal/core/chain/repair"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// setPagedCheckpoint records that the state reads from paged, which can be nil.
func (c *Chain) setPagedCheckpoint(paged *checkpoint.Paged) {
	if previous := c.accounts; previous != nil && previous != paged {
		_ = previous.Close() // Nothing was written.
	}
	c.accounts = paged
}

// openState is LoadState, except that it leaves the accounts of an indexed checkpoint, or of a large genesis, on disk.
func (c *Chain) openState(stored checkpoint.Checkpoint) (state *ledger.State, snapshotBytes uint64, err error) {
	if stored.ID == 0 {
		state, c.genesisScratch, err = c.checkpoints.OpenGenesisState()
		return state, 0, err
	}
	state, paged, snapshotBytes, err := c.checkpoints.OpenIndexedState(stored)
	if err == nil && paged == nil {
		return c.checkpoints.LoadState(stored)
	}
	c.setPagedCheckpoint(paged)
	return state, snapshotBytes, err
}

// Open loads the newest checkpoint and replays the stored blocks after it. If that checkpoint or its manifest is
// damaged, it starts from the previous one, or else from the genesis. It discards nothing.
func Open(config Config) (*Chain, error) {
	if err := store.MakeDirectory(config.FS, config.Directory); err != nil {
		return nil, err
	}
	lock, err := config.FS.Lock(config.FS.PathJoin(config.Directory, lockName))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another process may be using: %w", config.Directory, err)
	}
	c, err := load(config)
	// The replay has requested the verification of the checkpoint, or a block was damaged after the scan of the log.
	if _, isMissing := errors.AsType[*MissingBlockError](err); isMissing || errors.Is(err, ledger.ErrUnreadableState) {
		c, err = load(config)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the chain in %s: %w", config.Directory, err), lock.Close())
	}
	c.lock = lock
	_ = config.FS.RemoveAll(c.config.ScratchDirectory) // If it stays, a second state that meets its files fails and starts again.
	// While a manifest names a damaged checkpoint, the next start must verify it too.
	if c.checkpoints.IsVerificationRequested() && len(c.damage.GetState().Damaged) == 0 {
		c.checkpoints.ClearVerificationRequest()
	}
	if c.genesisScratch == nil {
		c.checkpoints.DeleteGenesisScratch()
	}
	return c, nil
}

// OpenReadOnly is Open for tools. It takes no lock and never writes, so it
// can read the directory of a running node. The result supports only reads and Close.
func OpenReadOnly(config Config) (*Chain, error) {
	config.isReadOnly = true
	c, err := load(config)
	if err != nil {
		return nil, fmt.Errorf("read the chain in %s: %w", config.Directory, err)
	}
	return c, nil
}

// ReleaseState frees the state of a read-only chain. State then returns nil.
func (c *Chain) ReleaseState() {
	c.genesisScratch.Delete()
	c.state, c.speculative, c.genesisScratch = nil, nil, nil
}

// load builds a Chain from the files. It writes only the accounts of a genesis that exceeds the memory limit.
func load(config Config) (*Chain, error) {
	config = config.applyDefaults()
	c := &Chain{
		config: config, directory: config.FS.PathJoin(config.Directory, dataName), damage: damage.NewRegistry(config.Logger),
		pending: map[protocol.Hash]*pendingBlock{}, replayer: replayer{nextHeights: map[uint64]uint64{}},
		maintenance: maintenance{reservations: map[uint64]store.Position{}, reclaimedHeights: map[uint64]uint64{}},
	}
	if !config.isReadOnly {
		c.config.ScratchDirectory = config.FS.PathJoin(c.directory, scratchName)
	}
	c.createStores()
	if err := ledger.CatchUnreadableState(c.recoverChain); err != nil {
		return nil, errors.Join(err, c.closeFiles())
	}
	return c, nil
}

func (c *Chain) createStores() {
	config := &c.config
	c.store = blockstore.New(blockstore.Config{
		FS: config.FS, Directory: c.directory, Genesis: config.Genesis, Shard: config.Shard, Budget: config.Budget,
	}, c.damage)
	c.Reader, c.repairer = c.store, repair.New(c.store)
	c.checkpoints = checkpoint.NewStore(checkpoint.Config{
		FS: config.FS, Directory: c.directory, Genesis: config.Genesis, Shard: config.Shard, Logger: config.Logger,
		LoadAllocations: config.LoadAllocations, CountAllocations: config.countAllocations, CoreCount: config.CoreCount,
		ScratchDirectory: config.ScratchDirectory, IsReadOnly: config.isReadOnly, IsClosed: c.isClosed.Load,
		GetMemoryLimit: config.GetMemoryLimit, ReservedBytes: config.ReservedBytes,
		ResidentAccounts: config.Limits.ResidentAccounts, PinnedRecords: config.Limits.PinnedRecords,
		CountAccounts: c.countAccounts,
	})
}

func (c *Chain) recoverChain() error {
	stored, state, snapshotBytes, err := c.loadRestartPoint()
	if err != nil {
		return err
	}
	c.publishManifest(stored)
	c.signatures.setHeights(stored.unchecked)
	c.installState(state, &stored.restart)
	c.resetCheckpoints(&stored.restart, snapshotBytes)

	ids, err := c.checkpoints.ListIDs()
	if err != nil {
		return err
	}
	for index := range c.saved { // The ID of a deleted checkpoint stays registered as damaged.
		ids = append(ids, c.saved[index].Load().listCheckpointIDs()...)
	}
	c.maintenance.nextID = slices.Max(ids) + 1
	if err := c.store.OpenLogs(c.config.Limits.SegmentBytes, stored.ends); err != nil {
		return err
	}
	c.maintenance.evictedEnd = stored.restart.replayPosition
	if !c.config.isReadOnly {
		state.ReadBusyAccounts(c.store.BlockLog.CountOlderSegmentBytes(stored.restart.replayPosition))
	}
	if err = c.replayLogs(stored.restart.replayPosition); err == nil && !c.config.isReadOnly {
		c.state.PrepareMigration()
	}
	return err
}

// loadRestartPoint returns the newest manifest whose checkpoint is intact, and its state. It sets c.saved to the
// manifests on disk, so that a damaged checkpoint counts as repaired only once none of them names it.
func (c *Chain) loadRestartPoint() (stored *manifest, state *ledger.State, snapshotBytes uint64, err error) {
	var candidates [manifestCount + 1]*manifest // Nil if unreadable.
	for index := range uint64(manifestCount) {
		if candidates[index], err = c.readManifest(index); err != nil {
			return nil, nil, 0, err
		}
	}
	if candidates[currentManifest] == nil && candidates[fallbackManifest] != nil && candidates[fallbackManifest].restart.ID != 0 {
		_ = c.damage.CheckRead(damage.KindManifest+currentManifest, fmt.Errorf("%w: only the fallback manifest exists", store.ErrNotFound))
	}
	empty := &manifest{Inventory: blockstore.Inventory{FirstHeight: 1}}
	candidates[manifestCount] = empty
	for index := 0; state == nil; index++ {
		if stored = candidates[index]; stored == nil {
			continue
		}
		if state, snapshotBytes, err = c.openState(stored.restart.Checkpoint); errors.Is(err, store.ErrDamaged) {
			_ = c.damage.CheckRead(damage.KindCheckpoint+damage.RecordID(stored.restart.ID), err)
		} else if err != nil {
			return nil, nil, 0, err
		}
	}
	if version := state.Committed(); stored.restart.ID == 0 {
		stored.genesisHeader, stored.restart.Header = version.Header, version.Header
		stored.restart.outboxes = make([]outbox.Outbox, len(version.Channels))
		c.store.GetAccumulator(damage.KindDocumentNode).PutFrontier(version.Documents)
	}
	empty.genesisHeader, c.store.GenesisHeader = stored.genesisHeader, stored.genesisHeader
	c.saved[currentManifest].Store(cmp.Or(candidates[currentManifest], stored).newSavedManifest())
	c.saved[fallbackManifest].Store(cmp.Or(candidates[fallbackManifest], empty).newSavedManifest())
	return stored, state, snapshotBytes, nil
}

// readManifest returns nil if the manifest does not exist or is damaged.
func (c *Chain) readManifest(index uint64) (*manifest, error) {
	log, records, err := store.OpenLog(c.config.FS, c.store.GetPath(manifestNames[index]))
	c.manifestLogs[index] = log
	if errors.Is(c.damage.CheckRead(damage.KindManifest+damage.RecordID(index), err), store.ErrDamaged) {
		return nil, nil
	} else if len(records) == 0 {
		return nil, err
	}
	stored := new(manifest)
	if err := codec.Decode(records[0], stored); err != nil {
		return nil, fmt.Errorf("read the manifest: %w", err)
	}
	return stored, c.checkOrigin(&stored.genesisHeader)
}

func (c *Chain) checkOrigin(header *protocol.Header) error {
	if header.Network != c.store.Network || header.Shard != c.config.Shard {
		return fmt.Errorf("%w: the data is for shard %d of network %s, expected shard %d of network %s",
			protocol.ErrWrongNetwork, header.Shard, header.Network, c.config.Shard, c.store.Network)
	}
	return nil
}

// installState makes state, which is at point, the committed state.
func (c *Chain) installState(state *ledger.State, point *restartPoint) {
	version := state.Committed()
	state.SetCoreCount(c.config.CoreCount)
	state.SetReaderCount(c.checkpoints.GetReaderCount())
	if c.config.ShouldOmitReceipts {
		state.OmitReceipts()
	}
	c.state = state
	c.speculative = nil
	c.history = version.History.Clone()
	c.documents = version.Documents.Clone()
	c.store.GetAccumulator(damage.KindHistoryNode).PutFrontier(c.history)
	c.store.GetAccumulator(damage.KindHistoryNode).AppendLeaf(&c.history, version.Hash)
	c.prunePending()
	next := &blockstore.View{Version: version, Outboxes: point.outboxes}
	if point.certificate != nil {
		next.Tip = &protocol.CertifiedHeader{Header: version.Header, Certificate: *point.certificate}
	}
	c.store.Publish(next)
	c.limitResidents()
}

// scratchName is the Config.ScratchDirectory of a chain that is not read-only.
const scratchName = "scratch"
