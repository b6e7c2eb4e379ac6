package replica

import (
	"slices"

	"github.com/nalora/nalora/protocol"
)

// restoreVotedBlocks takes the blocks of the vote log, which after the loss of every data directory are the only copies
// of the newest ones.
func (r *Replica) restoreVotedBlocks() {
	for _, block := range r.engine.TakeVotedBlocks() {
		r.votedBlocks = append(r.votedBlocks, orphan{protocol.HashValue(&block.Header), block})
	}
	r.importVotedBlocks()
}

// importVotedBlocks imports those whose parent is stored, and drops those that the chain has passed.
func (r *Replica) importVotedBlocks() {
	r.votedBlocks = slices.DeleteFunc(r.votedBlocks, func(voted orphan) bool { return r.fetcher.importOrphan(voted.block) })
}
