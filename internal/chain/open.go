package chain

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/nalora/nalora/internal/ledger"
	"github.com/nalora/nalora/internal/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Open loads the newest checkpoint and replays the block log after it. If synced data is damaged, it
// moves all data to the subdirectory "damaged" and starts from the genesis, as with an empty disk.
func Open(config Config) (*Chain, error) {
	if err := store.MakeDirectory(config.FS, config.Directory); err != nil {
		return nil, err
	}
	lock, err := config.FS.Lock(config.FS.PathJoin(config.Directory, lockName))
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another process may be using: %w", config.Directory, err)
	}
	c, err := load(config)
	if errors.Is(err, store.ErrDamaged) {
		config.applyDefaults().Logger.Error("discarding damaged chain data and resynchronizing", "error", err)
		if err = Quarantine(config); err == nil {
			c, err = load(config)
		}
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the chain in %s: %w", config.Directory, err), lock.Close())
	}
	c.lock = lock
	c.state.PrepareMigration()
	return c, nil
}

// OpenReadOnly is Open for tools. It takes no lock, never writes and reports damage as an error, so it
// can read the directory of a running node. The result supports only reads and Close.
func OpenReadOnly(config Config) (*Chain, error) {
	c, err := load(config)
	if err != nil {
		return nil, fmt.Errorf("read the chain in %s: %w", config.Directory, err)
	}
	return c, nil
}

// Quarantine moves the data of a closed chain, if it has any, to the subdirectory "damaged", where it
// replaces any earlier copy.
func Quarantine(config Config) error {
	source := config.FS.PathJoin(config.Directory, dataName)
	target := config.FS.PathJoin(config.Directory, quarantineName)
	if _, err := config.FS.Stat(source); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := config.FS.RemoveAll(target); err != nil {
		return err
	}
	if err := config.FS.Rename(source, target); err != nil {
		return err
	}
	return store.SyncDirectory(config.FS, config.Directory)
}

// load builds a Chain from the files. It writes nothing.
func load(config Config) (*Chain, error) {
	config = config.applyDefaults()
	c := &Chain{
		config: config, network: config.Genesis.ComputeNetworkID(), files: newFiles(config.FS, config.Directory),
		pending: map[protocol.Hash]*pendingBlock{}, maintenance: maintenance{reservations: map[uint64]store.Position{}},
	}
	if err := c.recoverChain(); err != nil {
		return nil, errors.Join(err, c.files.close())
	}
	return c, nil
}

func (c *Chain) recoverChain() error {
	stored, err := c.readManifest()
	if err != nil {
		return err
	}
	state, err := c.loadCheckpoint(stored.restart.checkpoint)
	if err != nil {
		return err
	}
	if version := state.Committed(); stored.restart.id == 0 {
		stored.genesisHeader, stored.restart.header = version.Header, version.Header
		stored.restart.outboxes = make([]outbox, len(version.Channels))
		c.files.documents.putFrontier(version.Documents)
	}
	c.manifest.Store(stored)
	c.installState(state, &stored.restart)

	ids, err := c.files.listCheckpoints()
	if err != nil {
		return err
	}
	c.maintenance.nextID = slices.Max(append(ids, 0)) + 1
	segmentBytes := c.config.Limits.SegmentBytes
	if err := c.files.openDerivedLogs(segmentBytes, stored.ends); err != nil {
		return err
	}
	if c.files.blocks, err = store.ListSegments(c.config.FS, c.files.getPath("blocks"), segmentBytes); err != nil {
		return err
	}
	return c.files.blocks.Recover(stored.restart.replayPosition, c.recoverRecord)
}

func (c *Chain) readManifest() (*manifest, error) {
	if _, err := c.config.FS.Stat(c.files.getPath(damageFlagName)); err == nil {
		return nil, fmt.Errorf("%w: the previous run failed to read it", store.ErrDamaged)
	}
	log, records, err := store.OpenLog(c.config.FS, c.files.getPath("manifest"))
	if err != nil {
		return nil, err
	}
	c.files.manifests = log
	stored := &manifest{firstHeight: 1}
	if len(records) == 0 {
		return stored, nil
	}
	if err := codec.Decode(records[0], stored); err != nil {
		return nil, fmt.Errorf("read the manifest: %w", err)
	}
	return stored, c.checkOrigin(&stored.genesisHeader)
}

func (c *Chain) checkOrigin(header *protocol.Header) error {
	if header.Network != c.network || header.Shard != c.config.Shard {
		return fmt.Errorf("%w: the data is for shard %d of network %s, expected shard %d of network %s",
			protocol.ErrWrongNetwork, header.Shard, header.Network, c.config.Shard, c.network)
	}
	return nil
}

// installState makes state, which is at point, the committed state.
func (c *Chain) installState(state *ledger.State, point *restartPoint) {
	version := state.Committed()
	c.state = state
	c.speculative = nil
	c.history = version.History.Clone()
	c.documents = version.Documents.Clone()
	c.files.history.putFrontier(c.history)
	c.files.history.appendLeaf(&c.history, version.Hash)
	c.prunePending()
	next := &view{version: version, outboxes: point.outboxes}
	if point.certificate != nil {
		next.tip = &protocol.CertifiedHeader{Header: version.Header, Certificate: *point.certificate}
	}
	c.view.Store(next)
}

// recoverRecord repeats the effect of one record of the block log.
func (c *Chain) recoverRecord(position store.Position, record []byte) error {
	if isCommitRecord(record) {
		return c.recoverCommit(position, record)
	}
	block := new(protocol.Block)
	if err := codec.Decode(record, block); err != nil {
		return fmt.Errorf("read the block at position %d: %w", position, err)
	}
	if block.Header.Height > c.state.Committed().Header.Height {
		c.addPending(protocol.HashValue(&block.Header), block, position)
	}
	return c.checkOrigin(&block.Header)
}

func (c *Chain) recoverCommit(position store.Position, encoded []byte) error {
	var record commitRecord
	if err := codec.Decode(encoded, &record); err != nil {
		return fmt.Errorf("read the commit record at position %d: %w", position, err)
	}
	hash := protocol.HashValue(&record.header)
	if c.pending[hash] == nil {
		return nil // The checkpoint covers the block.
	}
	c.pending[hash].commitPosition = position
	if record.certificate == nil {
		return nil
	}
	path, err := c.executePath(hash, c.state.ReplayStored)
	if _, isMissing := errors.AsType[*MissingBlockError](err); isMissing {
		// The block follows a snapshot whose manifest was never saved, so no vote depends on it.
		delete(c.pending, hash)
		return nil
	} else if err != nil {
		return err
	}
	results, err := c.commitPath(path, record.certificate)
	if c.config.OnReplay != nil {
		for _, result := range results {
			c.config.OnReplay(result)
		}
	}
	return err
}
