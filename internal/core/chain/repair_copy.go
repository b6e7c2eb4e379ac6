package chain

import (
	"fmt"
	"time"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// targetCopyBytes ends the response to a RecordRequest.
const targetCopyBytes = 1 << 20

// RecordRequest asks a peer for its copies of consecutive records. The response is a PartList with one part per
// record from First on, which is empty if the peer lacks it. The list may end early.
type RecordRequest struct {
	First RecordID
	Count uint64
	// TreeSize is the number of leaves of the tree in which to prove the nodes of an accumulator.
	TreeSize uint64
}

// Code implements codec.Value.
func (r *RecordRequest) Code(c *codec.Codec) {
	c.Uint64((*uint64)(&r.First))
	c.Varint(&r.Count)
	c.Varint(&r.TreeSize)
	if kind := r.First.getKind(); kind < kindHistoryNode || kind > kindBlock || r.Count == 0 || r.Count > maxRepairRecords ||
		(r.First+RecordID(r.Count-1)).getKind() != kind {
		c.Failf("request for %d records from %#x, expected 1 to %d of one shared kind", r.Count, uint64(r.First), maxRepairRecords)
	}
}

// nodeCopy is a node of an accumulator. Its proof is empty if its sender lacks a part of that.
type nodeCopy struct {
	node  protocol.Hash
	proof nodeProof
}

func (n *nodeCopy) Code(c *codec.Codec) {
	n.node.Code(c)
	n.proof.before.Code(c)
	n.proof.after.Code(c)
}

// ReadCopies serves request. It is safe off the loop.
func (c *Chain) ReadCopies(request RecordRequest) *PartList {
	var copies PartList
	for byteCount := 0; uint64(len(copies)) < request.Count && byteCount < targetCopyBytes; {
		var encoded []byte
		if value, err := c.readCopy(request.First+RecordID(len(copies)), request.TreeSize); err == nil {
			encoded = codec.Encode(value)
		}
		copies, byteCount = append(copies, encoded), byteCount+len(encoded)
	}
	return &copies
}

func (c *Chain) readCopy(id RecordID, treeSize uint64) (codec.Value, error) {
	switch id.getKind() {
	case kindHistoryNode, kindDocumentNode:
		node, err := c.readNode(id)
		if err != nil {
			return nil, err
		}
		proof, _ := c.getAccumulator(id.getKind()).proveNode(id.getIndex(), treeSize) // The receiver may have its own proof.
		return &nodeCopy{node, proof}, nil
	case kindEpoch:
		return c.readEpochRecord(id.getIndex())
	case kindOutboxPage:
		return c.readOutboxPage(id)
	default:
		record, block, err := c.readEncodedBlock(id.getIndex())
		if err != nil {
			return nil, err
		}
		run := &Run{Blocks: [][]byte{block}}
		if record.certificate == nil {
			run.Last, err = c.proveInEpoch(record.header.Height)
		} else {
			run.Last.Certified = protocol.CertifiedHeader{Header: record.header, Certificate: *record.certificate}
		}
		return run, err
	}
}

// Repair replaces consecutive damaged records by the copies of untrusted peers.
type Repair struct {
	Request RecordRequest
	chain   *Chain
	ids     store.Range
	tree    protocol.Tree // The trusted tree for the nodes of an accumulator.
}

// BeginRepair returns a repair of records for which no peer has been asked yet, or nil. It is cheap if there are none.
func (c *Chain) BeginRepair() *Repair {
	return c.newRepair(c.damage.state.Load().unfetched.FindNextRange(0))
}

// RetryRepair returns a repair of the first missing records from minID on, or else from the start, or nil.
func (c *Chain) RetryRepair(minID RecordID) *Repair {
	missing := c.damage.state.Load().missing
	if ids := missing.FindNextRange(uint64(minID)); ids.End != 0 {
		return c.newRepair(ids)
	}
	return c.newRepair(missing.FindNextRange(0))
}

func (c *Chain) newRepair(ids store.Range) *Repair {
	if ids.End == 0 {
		return nil
	}
	ids = limitRecords(ids)
	first, tree := RecordID(ids.Begin), c.history.ComputeTree()
	if first.getKind() == kindDocumentNode {
		tree = c.documents.ComputeTree()
	}
	return &Repair{Request: RecordRequest{First: first, Count: ids.End - ids.Begin, TreeSize: tree.Size}, chain: c, ids: ids, tree: tree}
}

// AddCopies verifies and stores an encoded PartList off the loop, and then calls done. If any record has been
// repaired, hasProgress is set and the Repair has ended.
func (r *Repair) AddCopies(response []byte, done func(now time.Time, hasProgress bool, err error)) {
	c := r.chain
	c.startJob(func() error {
		var copies PartList
		if err := codec.Decode(response, &copies); err != nil {
			return err
		}
		return c.repairRecords(r.ids, func(id RecordID) error {
			if index := int(id - r.Request.First); index < len(copies) && len(copies[index]) > 0 {
				return r.storeCopy(id, copies[index])
			}
			return ErrUnavailable
		})
	}, func(now time.Time, err error) {
		done(now, c.damage.state.Load().damaged.FindMissing(r.ids.Begin) < r.ids.End, err)
	})
}

// MarkMissing ends a Repair for which every peer has been asked.
func (r *Repair) MarkMissing() {
	if !r.chain.damage.state.Load().missing.Contains(r.ids.Begin) {
		r.chain.config.Logger.Error("no reachable node has a copy of damaged data; still trying",
			"first_record", r.Request.First.String(), "count", r.Request.Count)
	}
	r.chain.damage.updateState(func(next *damageState) {
		next.unfetched = next.unfetched.RemoveRange(r.ids.Begin, r.ids.End)
		next.missing = next.addDamaged(next.missing, r.ids)
		next.unexamined = next.addDamaged(next.unexamined, r.ids) // Other repairs or retention may have resolved them.
	})
}

func (r *Repair) storeCopy(id RecordID, encoded []byte) error {
	switch c := r.chain; id.getKind() {
	case kindHistoryNode, kindDocumentNode:
		return c.storeNodeCopy(id, encoded, r.tree)
	case kindEpoch:
		return c.storeEpochCopy(id.getIndex(), encoded)
	case kindOutboxPage:
		return c.storePageCopy(id, encoded)
	default:
		var run Run
		if err := codec.Decode(encoded, &run); err != nil {
			return err
		}
		// The copy goes to the backfill log, because its certificate need not have the size of the lost one.
		_, _, err := c.storeBlocks(Gap{NextBlock: id.getIndex(), End: id.getIndex() + 1}, &run, false)
		return err
	}
}

func (c *Chain) storeNodeCopy(id RecordID, encoded []byte, tree protocol.Tree) (err error) {
	var received nodeCopy
	if err := codec.Decode(encoded, &received); err != nil {
		return err
	}
	if len(received.proof.before)+len(received.proof.after) == 0 {
		if received.proof, err = c.getAccumulator(id.getKind()).proveNode(id.getIndex(), tree.Size); err != nil {
			return err
		}
	}
	if err := received.proof.verifyNode(id.getIndex(), received.node, tree); err != nil {
		return err
	}
	c.getTable(id).Put(id.getIndex(), received.node)
	return nil
}

func (c *Chain) storeEpochCopy(epoch uint64, encoded []byte) error {
	var record epochRecord
	if err := codec.Decode(encoded, &record); err != nil {
		return err
	}
	committee, err := c.ReadCommittee(epoch)
	if err != nil {
		return err
	}
	if err := record.verifyRecord(c, &committee.Document); err != nil {
		return err
	}
	// A retired quorum can sign another end of its epoch. Until the header hashes are backfilled, the next document excludes that.
	err = c.CheckHeaderHash(&record.change.Closing.Header)
	if err != nil && ignoreUnavailable(err) == nil {
		var documentHash protocol.Hash
		documentHash, err = c.readNode(kindDocumentNode + RecordID(computeNodeRow(0, epoch+1)))
		if err == nil && documentHash != record.change.Closing.Header.NextDocumentHash {
			err = fmt.Errorf("%w: the end of epoch %d", ErrConflict, epoch)
		}
	}
	if err != nil {
		return err
	}
	return c.appendEpochRecord(&record)
}

func (c *Chain) storePageCopy(id RecordID, encoded []byte) error {
	var page outboxPage
	if err := codec.Decode(encoded, &page); err != nil {
		return err
	}
	destination, pageNumber := id.splitPageID()
	box := &c.published.Load().outboxes[destination]
	pageOffset := pageNumber - box.base.Size>>outboxPageLevel
	if pageOffset >= uint64(len(box.spilled)) {
		return nil // It has been acknowledged meanwhile.
	}
	if len(page.entries) != outboxPageEntries || protocol.NewTree(protocol.HashEach(page.entries)).Root != box.spilled[pageOffset].root {
		return fmt.Errorf("%w: the copy of %s has another root", protocol.ErrInvalidProof, id)
	}
	return c.files.outbox.Rewrite(box.spilled[pageOffset].position, &page)
}
