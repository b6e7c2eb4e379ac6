package ledger

import (
	"github.com/nalora/nalora/internal/core/ledger/execution"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/signature"
)

// ReplayRun is Replay for consecutive finalized blocks, with one update of the state tree. It compares every field of every header,
// except Header.Accounts of the blocks before the last: the last one's covers every account that they have modified.
// An error leaves the state unchanged. Otherwise the next calls must commit all the blocks, or roll all of them back.
func (s *State) ReplayRun(blocks []*protocol.Block) ([]*Result, error) {
	return s.replayRun(blocks, signature.FindInvalid)
}

// ReplayStoredRun is ReplayRun with the checks of ReplayStored.
func (s *State) ReplayStoredRun(blocks []*protocol.Block) ([]*Result, error) {
	return s.replayRun(blocks, skipVerification)
}

func (s *State) replayRun(blocks []*protocol.Block, verifySlices execution.BatchVerifier) ([]*Result, error) {
	results := make([]*Result, 0, len(blocks))
	for index, block := range blocks {
		var certifiedTree *protocol.Tree
		// A migration hashes the records of the previous layout, whose tree must therefore be complete.
		if layout := block.Body.Version.GetRules().Layout; index+1 < len(blocks) && layout == s.Head().Layout &&
			layout == blocks[index+1].Body.Version.GetRules().Layout {
			certifiedTree = &block.Header.Accounts
		}
		result, err := s.replayBlock(block, verifySlices, certifiedTree)
		if err != nil {
			for range results {
				s.Rollback()
			}
			return nil, err
		}
		results = append(results, result)
	}
	return results, nil
}
