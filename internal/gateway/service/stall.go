package service

import "github.com/nalora/nalora/protocol"

// GetStallProof returns the proof that the shard is stalled, or nil. A health summary can precede the first block after a stall.
func (s *Service) GetStallProof() *protocol.StallProof {
	summary, view := s.config.GetHealth(), s.config.Follower.GetView()
	if summary == nil || summary.StallProof == nil || summary.StallProof.Height != view.Tip.Header.Height {
		return nil
	}
	return summary.StallProof
}

// FindEpochEnd returns the encoded chain from epoch to the next, and the hash of its closing header. It returns nil unless epoch is
// among the last maxResumedEpochs that have closed, so a stranger cannot cause a read of the disk.
func (s *Service) FindEpochEnd(epoch uint64) (chain []byte, closingHash *protocol.Hash) {
	const maxResumedEpochs = 4
	if current := s.config.Follower.GetView().Version.Committee.Document.Epoch; epoch >= current || current-epoch > maxResumedEpochs {
		return nil, nil
	}
	if cached := s.epochEnd.Load(); cached != nil && cached.epoch == epoch {
		return cached.chain, &cached.closingHash
	}
	chain, err := s.chains.getOrBuild(protocol.ChainPath(s.network, s.config.Shard, protocol.ChainStrict, epoch, epoch+1),
		func() ([]byte, error) { return s.buildChain(epoch, epoch+1, protocol.ChainStrict) })
	change, changeErr := s.chains.ReadEpochChange(epoch)
	if err != nil || changeErr != nil { // The client then requests them, and gets the error.
		return nil, nil
	}
	found := &epochEnd{epoch: epoch, chain: chain, closingHash: change.Closing.Certificate.Vote.HeaderHash}
	s.epochEnd.Store(found)
	return chain, &found.closingHash
}

// epochEnd is the newest result of FindEpochEnd, which every request needs that has waited through the stall.
type epochEnd struct {
	epoch       uint64
	chain       []byte
	closingHash protocol.Hash
}
