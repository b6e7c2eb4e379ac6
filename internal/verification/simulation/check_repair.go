package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/repair"
)

// scrubPause lets a node complete several passes in one run.
const scrubPause = 3 * time.Second

// injectBitRot flips one bit in the chain files of every honest host of the shard, running or not.
func (s *shard) injectBitRot() {
	for _, h := range s.hosts {
		if h.shard == s && !h.isByzantine() {
			h.flipStoredBit(dataDirectory + "/current")
		}
	}
}

// findUnrepairedRecord describes a damaged record that its node could recompute, or fetch from a member or gateway.
func (s *shard) findUnrepairedRecord() (reason string) {
	holders := slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool {
		return h.shard != s || h.process == nil || h.isByzantine() || (!s.isMember(h) && !h.isGateway())
	})
	for _, h := range holders {
		if !h.disk.wasDamaged {
			continue
		}
		stored := h.process.replica.Chain()
		damaged, err := stored.Scrub(context.Background())
		requireSuccess(err)
		if health := stored.GetHealth(); health.DamagedRecords > health.MissingRecords {
			return fmt.Sprintf("%s has not repaired %v", h, damaged)
		}
		for _, id := range damaged {
			for _, holder := range holders {
				copies := *holder.process.replica.Chain().ReadCopies(repair.Request{First: id, Count: 1})
				if len(copies[0]) > 0 && (!h.isGateway() || !holder.isGateway()) { // Gateways are not each other's peers.
					return fmt.Sprintf("%s has not repaired %s, which %s stores", h, id, holder)
				}
			}
		}
	}
	return ""
}

// hasLostBlock reports whether stored cannot read one of its blocks, and has found no copy of some record.
func hasLostBlock(stored *chain.Chain) bool {
	if stored.GetHealth().MissingRecords == 0 {
		return false
	}
	for height := stored.GetFirstHeight(); height <= stored.GetCommitted().Header.Height; height++ {
		if _, err := stored.ReadBlock(height); err != nil {
			return true
		}
	}
	return false
}

// countRepairs adds the repairs of a process that ends to the run's counts.
func (p *process) countRepairs() {
	if p.replica == nil { // It has died while opening.
		return
	}
	for range p.replica.Chain().GetHealth().RepairedRecords {
		p.host.shard.countEvent("repaired record")
	}
}
