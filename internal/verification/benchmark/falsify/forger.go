package falsify

import (
	"context"
	"sync"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// forkKey is the only member of every committee on a fork. All Byzantine gateways derive the same fork, so
// they can be each other's witnesses.
var forkKey = protocol.NewPrivateKey([32]byte{'f', 'o', 'r', 'k'})

// fork is a false chain of stake documents that leaves the true one after the document of firstEpoch.
type fork struct {
	firstEpoch uint64
	steps      []protocol.ChainStep
	last       *protocol.StakeDocument
}

type forkID struct {
	mode      benchmark.FalsifyMode
	lastEpoch uint64
}

// forger signs false headers with validators' real keys.
type forger struct {
	*Config

	mutex     sync.Mutex
	keys      map[protocol.PublicKey]*protocol.PrivateKey
	documents []*protocol.StakeDocument // The true ones, by epoch.
	forks     map[forkID]*fork
}

// getDocuments returns the true documents up to lastEpoch, or nil if that epoch has not begun.
func (f *forger) getDocuments(ctx context.Context, lastEpoch uint64) []*protocol.StakeDocument {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.keys == nil {
		f.keys = map[protocol.PublicKey]*protocol.PrivateKey{forkKey.PublicKey(): forkKey}
		f.forks = map[forkID]*fork{}
		for _, key := range f.ListConsensusKeys(f.Gateway.Shard) {
			f.keys[key.PublicKey()] = key
		}
	}
	var err error
	if f.documents, err = f.ExtendDocuments(ctx, f.Gateway, f.documents, lastEpoch); err != nil {
		return nil
	}
	return f.documents[:lastEpoch+1]
}

// certifyHeader finalizes header with the keys of document: all that it has, or with isMinority as much
// stake as stays short of a quorum.
func (f *forger) certifyHeader(
	header protocol.Header, vote protocol.Vote, document *protocol.StakeDocument, isMinority bool,
) *protocol.CertifiedHeader {
	vote.Kind = protocol.VoteFinalize
	vote.Network = header.Network
	vote.Shard = header.Shard
	vote.Epoch = header.Epoch
	vote.HeaderHash = protocol.HashValue(&header)
	certified := &protocol.CertifiedHeader{Header: header, Certificate: protocol.Certificate{Vote: vote}}
	var signedStake uint64
	for index, member := range document.Members {
		key := f.keys[member.ConsensusKey]
		if key != nil && (!isMinority || !protocol.IsQuorum(signedStake+member.Stake, document.SumStake())) {
			signedStake += member.Stake
			certified.Certificate.AddSignature(index, key.Sign(codec.Encode(&vote)))
		}
	}
	return certified
}

// certifyFalseHeader signs header as the committee of the retired quorum's fork if mode asks for that
// and one exists, and otherwise as a minority of the true committee. It returns nil if the gateway fails.
func (f *forger) certifyFalseHeader(
	ctx context.Context, mode benchmark.FalsifyMode, header protocol.Header, vote protocol.Vote,
) *protocol.CertifiedHeader {
	documents := f.getDocuments(ctx, header.Epoch)
	if documents == nil {
		return nil
	}
	if mode == benchmark.FalsifyRetiredFork {
		if retiredFork := f.getFork(ctx, mode, header.Epoch); retiredFork != nil {
			return f.certifyHeader(header, vote, retiredFork.last, false)
		}
	}
	return f.certifyHeader(header, vote, documents[header.Epoch], true)
}

// getFork returns the fork that ends with a document for lastEpoch, or nil if there can be none. A minority
// forks at the last link. A retired quorum forks at the newest committee whose keys no longer form a quorum.
func (f *forger) getFork(ctx context.Context, mode benchmark.FalsifyMode, lastEpoch uint64) *fork {
	documents := f.getDocuments(ctx, lastEpoch)
	if len(documents) < 2 {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	id := forkID{mode, lastEpoch}
	if _, isKnown := f.forks[id]; !isKnown {
		f.forks[id] = nil
		for epoch := len(documents) - 2; epoch >= 0 && f.forks[id] == nil; epoch-- {
			if isMinority := mode == benchmark.FalsifyMinorityFork; isMinority || isRetired(documents[epoch], documents[lastEpoch]) {
				f.forks[id] = f.buildFork(documents[epoch:], isMinority)
			}
		}
	}
	return f.forks[id]
}

func isRetired(old, current *protocol.StakeDocument) bool {
	var remainingStake uint64
	for _, member := range old.Members {
		if current.FindMember(member.ConsensusKey) >= 0 {
			remainingStake += member.Stake
		}
	}
	return !protocol.IsQuorum(remainingStake, old.SumStake())
}

// buildFork replaces every document after the first of documents, and keeps their times.
func (f *forger) buildFork(documents []*protocol.StakeDocument, isMinority bool) *fork {
	result := &fork{firstEpoch: documents[0].Epoch, last: documents[0]}
	member := protocol.Member{ConsensusKey: forkKey.PublicKey(), Stake: 1}
	for _, original := range documents[1:] {
		signing, next := result.last, *original
		next.PreviousHash = protocol.HashValue(signing)
		next.Members = []protocol.Member{member}
		header := protocol.Header{
			Network:          f.Network.ID,
			Shard:            next.Shard,
			Epoch:            signing.Epoch,
			Height:           next.Epoch,
			Time:             signing.EndsAt,
			NextDocumentHash: protocol.HashValue(&next),
		}
		result.last = &next
		result.steps = append(result.steps, protocol.ChainStep{
			Closing: *f.certifyHeader(header, protocol.Vote{View: 1}, signing, isMinority && len(result.steps) == 0),
			Next: protocol.DocumentDelta{
				EndsAt:          next.EndsAt,
				ProtocolVersion: next.ProtocolVersion,
				Members:         []protocol.MemberDelta{{Literal: member}},
				DirectoryHash:   &next.DirectoryHash,
			},
		})
	}
	return result
}
