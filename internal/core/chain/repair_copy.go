package chain

import (
	"time"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/chain/repair"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// targetCopyBytes ends the response to a Request.
const targetCopyBytes = 1 << 20

// ReadCopies serves request. It is safe off the loop.
func (c *Chain) ReadCopies(request repair.Request) *PartList {
	var copies PartList
	for byteCount := 0; uint64(len(copies)) < request.Count && byteCount < targetCopyBytes; {
		var encoded []byte
		if value, err := c.repairer.ReadCopy(request.First+damage.RecordID(len(copies)), request.TreeSize); err == nil {
			encoded = codec.Encode(value)
		}
		copies, byteCount = append(copies, encoded), byteCount+len(encoded)
	}
	return &copies
}

// Repair replaces consecutive damaged records by the copies of untrusted peers.
type Repair struct {
	Request repair.Request
	chain   *Chain
	ids     store.Range
	tree    protocol.Tree // The trusted tree for the nodes of an accumulator.
}

// BeginRepair returns a repair of records for which no peer has been asked yet, or nil. It is cheap if there are none.
func (c *Chain) BeginRepair() *Repair {
	return c.newRepair(c.damage.GetState().Unfetched.FindNextRange(0))
}

// RetryRepair returns a repair of the first missing records from minID on, or else from the start, or nil.
func (c *Chain) RetryRepair(minID damage.RecordID) *Repair {
	missing := c.damage.GetState().Missing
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
	first, tree := damage.RecordID(ids.Begin), c.history.ComputeTree()
	if first.GetKind() == damage.KindDocumentNode {
		tree = c.documents.ComputeTree()
	}
	return &Repair{Request: repair.Request{First: first, Count: ids.End - ids.Begin, TreeSize: tree.Size}, chain: c, ids: ids, tree: tree}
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
		return c.repairRecords(r.ids, func(id damage.RecordID) error {
			if index := int(id - r.Request.First); index < len(copies) && len(copies[index]) > 0 {
				return c.repairer.StoreCopy(id, copies[index], r.tree)
			}
			return ErrUnavailable
		})
	}, func(now time.Time, err error) {
		done(now, c.damage.GetState().Damaged.FindMissing(r.ids.Begin) < r.ids.End, err)
	})
}

// MarkMissing ends a Repair for which every peer has been asked.
func (r *Repair) MarkMissing() {
	if !r.chain.damage.GetState().Missing.Contains(r.ids.Begin) {
		r.chain.config.Logger.Error("no reachable node has a copy of damaged data; still trying",
			"first_record", r.Request.First.String(), "count", r.Request.Count)
	}
	r.chain.damage.UpdateState(func(next *damage.State) {
		next.Unfetched = next.Unfetched.RemoveRange(r.ids.Begin, r.ids.End)
		next.Missing = next.AddDamaged(next.Missing, r.ids)
		next.Unexamined = next.AddDamaged(next.Unexamined, r.ids) // Other repairs or retention may have resolved them.
	})
}
