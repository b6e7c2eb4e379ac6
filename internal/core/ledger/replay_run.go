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

// verifyParties verifies the pages of all blocks at once. Those of one small block would leave most cores idle.
func (s *State) verifyParties(blocks []*protocol.Block) {
	if !s.accounts.HasUnverifiedPages() {
		return
	}
	var addresses []*protocol.Address
	for _, block := range blocks {
		for _, transaction := range block.Body.Transactions {
			addresses = append(addresses, &transaction.Sender, &transaction.Recipient)
		}
		for index := range block.Body.Slices {
			for position := range block.Body.Slices[index].Entries {
				addresses = append(addresses, &block.Body.Slices[index].Entries[position].Recipient)
			}
		}
	}
	s.accounts.VerifyAccounts(addresses)
}

func (s *State) replayRun(blocks []*protocol.Block, verifySlices execution.BatchVerifier) ([]*Result, error) {
	s.verifyParties(blocks)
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
