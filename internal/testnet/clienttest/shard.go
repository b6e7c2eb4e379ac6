// Package clienttest serves chains of the production ledger to the tests of lightclient and client,
// without consensus or sockets.
package clienttest

import (
	"context"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

// closingWait is how long a request for a chain to the end of the current epoch is held, as by a gateway.
const closingWait = 2 * time.Second

// Shard is an honest lightclient.Provider. It is safe for concurrent use with all Shards of its Network.
type Shard struct {
	Chain *ledgertest.Chain // Use it only inside Update, or while no request runs.

	mutex   *sync.Mutex
	changed chan struct{}
	changes []*protocol.EpochChange
	hashes  []protocol.Hash // Of the documents, by epoch.
	tip     *protocol.CertifiedHeader
}

// NewShards returns every shard of network, each with one block.
func NewShards(t require.TestingT, network *ledgertest.Network) (shards []*Shard) {
	mutex := &sync.Mutex{}
	for id := range protocol.ShardID(len(network.Genesis.Shards)) {
		shard := &Shard{Chain: network.NewChain(t, id), mutex: mutex}
		shard.hashes = []protocol.Hash{protocol.HashValue(&network.Genesis.BuildCommittee(id).Document)}
		shard.Update(func(chain *ledgertest.Chain) { chain.AppendBlock(protocol.Body{}) })
		shards = append(shards, shard)
	}
	return shards
}

// Update lets appendBlocks extend the chain, certifies the result, and wakes waiting requests.
func (s *Shard) Update(appendBlocks func(*ledgertest.Chain)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	appendBlocks(s.Chain)
	for epoch := uint64(len(s.changes)); epoch < s.Chain.State.Head().Committee.Document.Epoch; epoch++ {
		change := s.Chain.BuildEpochChange(epoch)
		s.changes = append(s.changes, change)
		s.hashes = append(s.hashes, protocol.HashValue(&change.Next.Document))
	}
	if s.tip != nil && s.tip.Header == s.Chain.State.Head().Header {
		return
	}
	s.tip = s.Chain.CertifyTip()
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// WaitUntil calls isDone under the lock, now and after each Update, until it returns true or ctx ends.
func (s *Shard) WaitUntil(ctx context.Context, isDone func() bool) error {
	for {
		s.mutex.Lock()
		if isDone() {
			s.mutex.Unlock()
			return nil
		}
		if s.changed == nil {
			s.changed = make(chan struct{})
		}
		changed := s.changed
		s.mutex.Unlock()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
		}
	}
}

// ReadEpochChange implements protocol.ChainSource. It takes no lock.
func (s *Shard) ReadEpochChange(epoch uint64) (*protocol.EpochChange, error) {
	return s.changes[epoch], nil
}

// ProveDocuments implements protocol.ChainSource. It takes no lock.
func (s *Shard) ProveDocuments(epochs []uint64, treeSize uint64) (protocol.Proof, error) {
	return protocol.ProveLeaves(treeSize, epochs, protocol.NewLeafReader(s.hashes)), nil
}

// GetDocument returns the stake document of epoch. It takes no lock.
func (s *Shard) GetDocument(epoch uint64) *protocol.StakeDocument {
	if epoch == 0 {
		return &s.Chain.Results[0].Version.Committee.Document
	}
	return &s.changes[epoch-1].Next.Document
}

// FetchHeader implements lightclient.Provider.
func (s *Shard) FetchHeader(context.Context) (*protocol.CertifiedHeader, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return codectest.CloneValue(s.tip), nil
}

func (s *Shard) awaitClosing(ctx context.Context, epoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, closingWait)
	defer cancel()
	if s.WaitUntil(ctx, func() bool { return epoch < uint64(len(s.changes)) }) != nil {
		return lightclient.ErrEpochOpen
	}
	return nil
}

// FetchChain implements lightclient.Provider.
func (s *Shard) FetchChain(ctx context.Context, mode protocol.ChainMode, firstEpoch, lastEpoch uint64) (*protocol.Chain, error) {
	if err := s.awaitClosing(ctx, lastEpoch-1); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return protocol.BuildChain(s, s.GetDocument(firstEpoch), lastEpoch, mode)
}

// FetchClosingHash implements lightclient.Provider, for this shard only.
func (s *Shard) FetchClosingHash(_ context.Context, shard protocol.ShardID, epoch uint64) (protocol.Hash, error) {
	if shard != s.Chain.Shard {
		return protocol.Hash{}, protocol.ErrUnknownShard
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if epoch >= uint64(len(s.changes)) {
		return protocol.Hash{}, lightclient.ErrEpochOpen
	}
	return protocol.HashValue(&s.changes[epoch].Closing.Header), nil
}

// FetchAccount implements lightclient.Provider.
func (s *Shard) FetchAccount(_ context.Context, token *protocol.ReadToken, checkpointHeight, _ uint64) (*protocol.AccountView, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	view := &protocol.AccountView{Header: *s.tip, Account: s.Chain.State.ProveAccount(token.Address)}
	if checkpointHeight > 0 {
		view.History = s.Chain.ProveHeader(checkpointHeight).Proof
	}
	return codectest.CloneValue(view), token.CheckKey(view.Account.Account)
}

// FetchPeerCommittee implements lightclient.Provider.
func (s *Shard) FetchPeerCommittee(_ context.Context, peer protocol.ShardID) (*protocol.PeerCommitteeProof, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	head := s.Chain.State.Head()
	return codectest.CloneValue(&protocol.PeerCommitteeProof{
		Header:   *s.tip,
		Channel:  head.BuildChannelTable().ProveChannel(peer),
		Document: *head.PeerDocuments[peer],
	}), nil
}

// Turnover describes how a committee changes while epochs pass.
type Turnover struct {
	Interval      uint64 // MemberCount members are replaced once in this many epochs; 0 is never.
	MemberCount   int
	KeyStepEpochs uint64 // All consensus keys change in each epoch divisible by this; 0 is never.
}

// CloseEpochs closes epochCount epochs, and appends one block in the new epoch.
func (s *Shard) CloseEpochs(epochCount int, turnover Turnover) {
	s.Update(func(chain *ledgertest.Chain) {
		for range epochCount {
			epoch := chain.State.Head().Committee.Document.Epoch
			isTurnover := turnover.Interval > 0 && epoch%turnover.Interval == turnover.Interval-1
			if isTurnover {
				longestServing := make([]int, turnover.MemberCount)
				for index := range longestServing {
					longestServing[index] = index
				}
				chain.AppendTransactions(chain.SignReplacement(longestServing...)...)
			}
			switch {
			case turnover.KeyStepEpochs > 0 && epoch > 0 && epoch%turnover.KeyStepEpochs == 0:
				chain.CloseEpoch(signKeySteps(chain)...)
			case isTurnover:
				chain.CloseEpoch(chain.SignAllReady()...)
			default:
				chain.CloseEpoch()
			}
		}
		chain.AppendBlock(protocol.Body{})
	})
}

func signKeySteps(chain *ledgertest.Chain) []protocol.Notice {
	notices := chain.SignAllReady()
	for index, notice := range notices {
		content := notice.Ready.ReadyContent
		notices[index] = content.Sign(chain.Network.FindKey(content.NextConsensusKey), chain.Network.DeriveKey(content.NextConsensusKey))
	}
	return notices
}
