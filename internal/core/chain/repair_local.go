package chain

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// maxRepairRecords bounds one repair job and one request to a peer.
	maxRepairRecords = 1024
	// maxCommitDistance bounds the search for a commit record from the block of the previous height.
	maxCommitDistance = 16 << 20
)

var errScanFinished = errors.New("the scan has found its record")

func limitRecords(ids store.Range) store.Range {
	return store.Range{Begin: ids.Begin, End: min(ids.End, ids.Begin+maxRepairRecords)}
}

// startRecompute repairs damaged records from this node's other data, and leaves the rest to BeginRepair.
func (c *Chain) startRecompute(now time.Time) {
	unexamined := c.damage.state.Load().unexamined
	if len(unexamined) == 0 || !c.maintenance.recompute.isIdle(now) {
		return
	}
	ids := limitRecords(unexamined[0])
	c.damage.updateState(func(next *damageState) { next.unexamined = next.unexamined.RemoveRange(ids.Begin, ids.End) })
	isDamagedBase := func(base checkpoint) bool { return c.damage.isDamaged(kindCheckpoint + RecordID(base.id)) }
	if slices.ContainsFunc(c.manifest.Load().replayBases, isDamagedBase) { // A replay can start from the previous base.
		c.updateManifest(true, func(next *manifest) { next.replayBases = slices.DeleteFunc(next.replayBases, isDamagedBase) })
	}
	if end := RecordID(ids.End); end > kindBlock {
		c.extendBackfill(end.getIndex(), true)
	}
	c.runTask(&c.maintenance.recompute, "repair stored data", func() error {
		archive := c.config.Archive
		return c.repairRecords(ids, func(id RecordID) error {
			err := c.recomputeRecord(id)
			if archive == nil || id.getKind() != kindBlock || !errors.Is(err, ErrUnavailable) ||
				!c.damage.state.Load().missing.Contains(uint64(id)) {
				return err
			}
			block, readErr := archive.ReadBlock(c, id.getIndex())
			if readErr != nil {
				archive = nil // The later blocks of this job do not wait for it again.
				return err
			}
			return c.storeRecoveredBlock(block)
		})
	}, func(err error) {
		c.damage.updateState(func(next *damageState) {
			if err != nil {
				next.unexamined = next.addDamaged(next.unexamined, ids)
			} else if RecordID(ids.Begin) >= kindHistoryNode {
				next.unfetched = next.addDamaged(next.unfetched, ids).RemoveSet(next.missing)
			}
		})
	})
}

// repairRecords calls repair for each damaged record of ids, and makes the results durable. repair returns
// ErrUnavailable if it lacks data. A record counts as repaired once it can be read, or is no longer needed.
func (c *Chain) repairRecords(ids store.Range, repair func(RecordID) error) (err error) {
	var repaired store.RangeSet
	for id := RecordID(ids.Begin); id < RecordID(ids.End) && err == nil; id++ {
		if !c.damage.isDamaged(id) {
			continue
		}
		if _, err = c.verifyRecord(id); errors.Is(err, store.ErrDamaged) {
			if err = repair(id); err == nil {
				_, err = c.verifyRecord(id)
			}
		} else if errors.Is(err, ErrUnavailable) {
			err = nil
		}
		if err == nil {
			repaired = repaired.AddRange(uint64(id), uint64(id)+1)
		} else if errors.Is(err, ErrUnavailable) {
			err = nil
		}
	}
	if len(repaired) == 0 {
		return err
	}
	if err := c.files.syncAll(); err != nil {
		return err
	}
	c.damage.markRepaired(repaired)
	c.config.Logger.Info("repaired stored data", "first_record", RecordID(repaired[0].Begin).String(), "count", repaired.CountMembers())
	return err
}

func (c *Chain) recomputeRecord(id RecordID) error {
	switch id.getKind() {
	case kindManifest:
		return c.rewriteManifest(id.getIndex())
	case kindHistoryNode, kindDocumentNode:
		node, err := c.recomputeNode(id)
		if err == nil {
			c.getTable(id).Put(id.getIndex(), node)
		}
		return err
	case kindEpoch:
		return c.recoverEpochRecord(id.getIndex())
	case kindBlock:
		return c.recoverBlock(id.getIndex())
	default: // isCheckpointDue replaces a checkpoint.
		return ErrUnavailable
	}
}

// rewriteManifest replaces the directory of a manifest, which may have lost the file that its log has open.
func (c *Chain) rewriteManifest(index uint64) error {
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	path := c.files.getPath(manifestNames[index])
	if err := errors.Join(c.files.manifests[index].Abandon(), c.config.FS.RemoveAll(path)); err != nil {
		return err
	}
	log, _, err := store.OpenLog(c.config.FS, path)
	if err != nil {
		return err
	}
	c.files.manifests[index] = log
	return c.writeManifest(index, c.saved[index].Load())
}

func (c *Chain) recomputeNode(id RecordID) (protocol.Hash, error) {
	level, index := locateNode(id.getIndex())
	switch {
	case level > 0:
		children, err := c.getAccumulator(id.getKind()).readNodes(level-1, 2*index, 2*index+2)
		if err != nil {
			return protocol.Hash{}, err
		}
		return protocol.HashChildren(children[0], children[1]), nil
	case id.getKind() == kindHistoryNode:
		header, err := c.ReadHeader(index)
		if err != nil {
			return protocol.Hash{}, err
		}
		return protocol.HashValue(header), nil
	default:
		committee, err := c.ReadCommittee(index)
		if err != nil {
			return protocol.Hash{}, err
		}
		return protocol.HashValue(&committee.Document), nil
	}
}

// recoverEpochRecord rebuilds the record from the state while its closing block is the tip. Otherwise, once no peer has
// a copy, it searches the whole log, because only the record's row may be damaged.
func (c *Chain) recoverEpochRecord(epoch uint64) error {
	if current := c.published.Load(); current.tip != nil && current.tip.Header.IsClosing() && current.tip.Header.Epoch == epoch {
		return c.appendEpochRecord(current.buildEpochRecord())
	}
	if !c.damage.state.Load().missing.Contains(uint64(kindEpoch) + epoch) {
		return ErrUnavailable
	}
	var copies [][]byte
	_, err := c.files.epochs.Scan(0, c.files.epochs.GetEnd(), store.Visitor{VisitRecord: func(_ store.Position, encoded []byte) error {
		var record epochRecord
		if codec.Decode(encoded, &record) == nil && record.change.Closing.Header.Epoch == epoch {
			copies = append(copies, encoded)
		}
		return nil
	}})
	for _, encoded := range copies {
		if c.storeEpochCopy(epoch, encoded) == nil { // An aborted snapshot can have left a record of a fork.
			return nil
		}
	}
	return cmp.Or(err, ErrUnavailable)
}

// recoverBlock searches the log from the block of the previous height on. If the block at height and its commit record
// are intact, it restores their row. If only the block is, and no peer has a copy, it commits that without a certificate.
func (c *Chain) recoverBlock(height uint64) error {
	var found location
	if height > 1 {
		previous, log, err := c.readCommitRecord(height - 1)
		if err != nil {
			return err
		}
		found = location{position: previous.blockPosition, isBackfilled: log == c.files.backfill}
	}
	var block *protocol.Block
	var record commitRecord
	log := c.files.getBlockLog(found)
	_, err := log.Scan(found.position, found.position+maxCommitDistance, store.Visitor{
		VisitRecord: func(position store.Position, encoded []byte) error {
			if isCommitRecord(encoded) && codec.Decode(encoded, &record) == nil && record.header.Height >= height {
				found.position = position
				return errScanFinished
			}
			if candidate := new(protocol.Block); block == nil && codec.Decode(encoded, candidate) == nil &&
				candidate.Header.Height == height && c.CheckHeaderHash(&candidate.Header) == nil && checkBodyHash(candidate) == nil {
				block = candidate
			}
			return nil
		},
	})
	if err != nil && !errors.Is(err, errScanFinished) {
		return err
	}
	if record.header.Height == height && !errors.Is(c.CheckHeaderHash(&record.header), ErrConflict) {
		if _, err := readBlockOf(&record, log); err == nil {
			c.files.heightIndex.Put(height, found.encodeRow())
			return nil
		}
	}
	if block == nil || !c.damage.state.Load().missing.Contains(uint64(kindBlock)+height) {
		return ErrUnavailable
	}
	return c.storeRecoveredBlock(block)
}

// storeRecoveredBlock commits a verified block without its certificate, unless it closes an epoch.
func (c *Chain) storeRecoveredBlock(block *protocol.Block) error {
	record := commitRecord{header: block.Header}
	if block.Header.IsClosing() { // A run ends with the certificate of its epoch.
		change, err := c.ReadEpochChange(block.Header.Epoch)
		if err != nil {
			return err
		}
		record.certificate = &change.Closing.Certificate
	}
	return c.appendBackfill(block, &record)
}

// extendBackfill keeps retention from deleting the blocks below endHeight with the backfill log.
func (c *Chain) extendBackfill(endHeight uint64, shouldSave bool) {
	if endHeight > c.manifest.Load().backfillEnd {
		c.updateManifest(shouldSave, func(next *manifest) { next.backfillEnd = endHeight })
	}
}

// startReclaim skips the blocks at the start of a gap that this node still stores: those that followed a lost block
// when a snapshot overtook them, and those of a backfill whose progress was not saved.
func (c *Chain) startReclaim(now time.Time) {
	m := &c.maintenance
	if !m.reclaim.isIdle(now) {
		return
	}
	for _, gap := range c.ListGaps() {
		if gap.NextHash < gap.End || m.reclaimedHeights[gap.End] == gap.NextBlock {
			continue
		}
		height := gap.NextBlock
		c.runTask(&m.reclaim, "search the stored blocks", func() error {
			for height < min(gap.End, gap.NextBlock+maxRepairRecords) && c.isBlockIntact(height) {
				height++
			}
			return nil
		}, func(error) {
			if m.reclaimedHeights[gap.End] = gap.NextBlock; height > gap.NextBlock {
				c.advanceGap(Gap{NextBlock: height, End: gap.End}, 0)
			}
		})
		return
	}
}

func (c *Chain) isBlockIntact(height uint64) bool {
	record, log, err := c.decodeCommitRecord(height)
	if err == nil {
		_, err = readBlockOf(record, log)
	}
	return err == nil && c.CheckHeaderHash(&record.header) == nil
}
