package repair

import (
	"fmt"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/chain/outbox"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Request asks a peer for its copies of consecutive records. The response is a list with one part per
// record from First on, which is empty if the peer lacks it. The list may end early.
type Request struct {
	First damage.RecordID
	Count uint64
	// TreeSize is the number of leaves of the tree in which to prove the nodes of an accumulator.
	TreeSize uint64
}

// Code implements codec.Value.
func (r *Request) Code(c *codec.Codec) {
	c.Uint64((*uint64)(&r.First))
	c.Varint(&r.Count)
	c.Varint(&r.TreeSize)
	if kind := r.First.GetKind(); kind < damage.KindHistoryNode || kind > damage.KindBlock || r.Count == 0 || r.Count > MaxRecords ||
		(r.First+damage.RecordID(r.Count-1)).GetKind() != kind {
		c.Failf("request for %d records from %#x, expected 1 to %d of one shared kind", r.Count, uint64(r.First), MaxRecords)
	}
}

// nodeCopy is a node of an accumulator. Its proof is empty if its sender lacks a part of that.
type nodeCopy struct {
	node  protocol.Hash
	proof blockstore.NodeProof
}

func (n *nodeCopy) Code(c *codec.Codec) {
	n.node.Code(c)
	n.proof.Before.Code(c)
	n.proof.After.Code(c)
}

// ReadCopy returns what StoreCopy needs on a peer. treeSize is Request.TreeSize.
func (r *Repairer) ReadCopy(id damage.RecordID, treeSize uint64) (codec.Value, error) {
	switch id.GetKind() {
	case damage.KindHistoryNode, damage.KindDocumentNode:
		node, err := r.store.ReadNode(id)
		if err != nil {
			return nil, err
		}
		proof, _ := r.store.GetAccumulator(id.GetKind()).ProveNode(id.GetIndex(), treeSize) // The receiver may have its own proof.
		return &nodeCopy{node, proof}, nil
	case damage.KindEpoch:
		return r.store.ReadEpochRecord(id.GetIndex())
	case damage.KindOutboxPage:
		return r.store.ReadOutboxPage(id)
	default:
		record, block, err := r.store.ReadEncodedBlock(id.GetIndex())
		if err != nil {
			return nil, err
		}
		run := &blockstore.Run{Blocks: [][]byte{block}}
		if record.Certificate == nil {
			run.Last, err = r.store.ProveInEpoch(record.Header.Height)
		} else {
			run.Last.Certified = protocol.CertifiedHeader{Header: record.Header, Certificate: *record.Certificate}
		}
		return run, err
	}
}

// StoreCopy verifies and writes the encoded result of a peer's ReadCopy. tree is the trusted tree for the node of an accumulator.
func (r *Repairer) StoreCopy(id damage.RecordID, encoded []byte, tree protocol.Tree) error {
	switch id.GetKind() {
	case damage.KindHistoryNode, damage.KindDocumentNode:
		return r.storeNodeCopy(id, encoded, tree)
	case damage.KindEpoch:
		return r.storeEpochCopy(id.GetIndex(), encoded)
	case damage.KindOutboxPage:
		return r.storePageCopy(id, encoded)
	default:
		var run blockstore.Run
		if err := codec.Decode(encoded, &run); err != nil {
			return err
		}
		// The copy goes to the backfill log, because its certificate need not have the size of the lost one.
		_, _, err := r.store.StoreBlocks(blockstore.Gap{NextBlock: id.GetIndex(), End: id.GetIndex() + 1}, &run, nil)
		return err
	}
}

func (r *Repairer) storeNodeCopy(id damage.RecordID, encoded []byte, tree protocol.Tree) (err error) {
	var received nodeCopy
	if err := codec.Decode(encoded, &received); err != nil {
		return err
	}
	if len(received.proof.Before)+len(received.proof.After) == 0 {
		if received.proof, err = r.store.GetAccumulator(id.GetKind()).ProveNode(id.GetIndex(), tree.Size); err != nil {
			return err
		}
	}
	if err := received.proof.VerifyNode(id.GetIndex(), received.node, tree); err != nil {
		return err
	}
	r.store.GetTable(id).Put(id.GetIndex(), received.node)
	return nil
}

func (r *Repairer) storeEpochCopy(epoch uint64, encoded []byte) error {
	var record blockstore.EpochRecord
	if err := codec.Decode(encoded, &record); err != nil {
		return err
	}
	committee, err := r.store.ReadCommittee(epoch)
	if err != nil {
		return err
	}
	if err := record.VerifyRecord(r.store, &committee.Document); err != nil {
		return err
	}
	// A retired quorum can sign another end of its epoch. Until the header hashes are backfilled, the next document excludes that.
	err = r.store.CheckHeaderHash(&record.Change.Closing.Header)
	if err != nil && damage.IgnoreUnavailable(err) == nil {
		var documentHash protocol.Hash
		documentHash, err = r.store.ReadNode(damage.KindDocumentNode + damage.RecordID(blockstore.ComputeNodeRow(0, epoch+1)))
		if err == nil && documentHash != record.Change.Closing.Header.NextDocumentHash {
			err = fmt.Errorf("%w: the end of epoch %d", blockstore.ErrConflict, epoch)
		}
	}
	if err != nil {
		return err
	}
	return r.store.AppendEpochRecord(&record)
}

func (r *Repairer) storePageCopy(id damage.RecordID, encoded []byte) error {
	var page outbox.Page
	if err := codec.Decode(encoded, &page); err != nil {
		return err
	}
	destination, pageNumber := id.SplitPageID()
	box := &r.store.GetView().Outboxes[destination]
	pageOffset := pageNumber - box.Base.Size>>outbox.PageLevel
	if pageOffset >= uint64(len(box.Spilled)) {
		return nil // It has been acknowledged meanwhile.
	}
	if len(page.Entries) != outbox.PageEntries || protocol.NewTree(protocol.HashEach(page.Entries)).Root != box.Spilled[pageOffset].Root {
		return fmt.Errorf("%w: the copy of %s has another root", protocol.ErrInvalidProof, id)
	}
	return r.store.OutboxLog.Rewrite(box.Spilled[pageOffset].Position, &page)
}

// MaxRecords bounds one repair job and one request to a peer.
const MaxRecords = 1024
