package replica

import (
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// MirrorDirectoryName is the directory in the signer directory that holds the end of the block log.
const MirrorDirectoryName = "blocks"

// restoreVotedBlocks takes the blocks in the signer directory, which after the loss of every data directory are the only copies of
// the newest ones. Format version 2 kept them among the records of the vote log, whose other records it returns.
func (r *Replica) restoreVotedBlocks(records [][]byte) (signerRecords [][]byte, err error) {
	blocks, err := r.chain.OpenMirror(r.config.Chain.FS.PathJoin(r.config.SignerDirectory, MirrorDirectoryName))
	if err != nil {
		return nil, err
	}
	for index, record := range records {
		if consensus.IsSignerRecord(record) {
			signerRecords = append(signerRecords, record)
			continue
		}
		block := new(protocol.Block)
		if err := codec.Decode(record, block); err != nil {
			return nil, fmt.Errorf("vote log record %d: %w", index, err)
		}
		blocks = append(blocks, block)
	}
	for _, block := range blocks {
		r.votedBlocks = append(r.votedBlocks, orphan{protocol.HashValue(&block.Header), block})
	}
	r.importVotedBlocks()
	if r.config.IsRestored && len(signerRecords) < len(records) { // The engine rewrites the vote log at once, without its blocks.
		err = r.chain.Sync()
	}
	return signerRecords, err
}

// importVotedBlocks imports those whose parent is stored, and drops those that the chain has passed.
func (r *Replica) importVotedBlocks() {
	r.votedBlocks = slices.DeleteFunc(r.votedBlocks, func(voted orphan) bool { return r.fetcher.importOrphan(voted.block) })
}
