package lightclient_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/clienttest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

const initialBalance = 1_000_000

// fixture is a network of two shards. Wallets hold account 1 of shard 0.
type fixture struct {
	network *ledgertest.Network
	shards  []*clienttest.Shard
	owner   ledgertest.Account
	store   *memoryStore
	mode    protocol.ChainMode
	// clockOffset is the wallet's time less that of the newest block of shard 0.
	clockOffset time.Duration
}

func newFixture(t testing.TB, options ledgertest.Options) *fixture {
	network := ledgertest.NewNetwork(options)
	return &fixture{network: network, shards: clienttest.NewShards(t, network), owner: network.GetAccount(0, 1), store: &memoryStore{}}
}

func (f *fixture) getTip() *protocol.Header { return &f.shards[0].Chain.State.Head().Header }

func (f *fixture) newToken(account ledgertest.Account) *protocol.ReadToken {
	return protocol.NewReadToken(protocol.ReadGrant{Network: f.network.ID, Address: account.Address, Scope: protocol.ScopeBalance},
		account.Key)
}

// newGateways gives each provider its own operator.
func newGateways(shard protocol.ShardID, providers ...lightclient.Provider) (gateways []*lightclient.Gateway) {
	for index, provider := range providers {
		name := fmt.Sprintf("gateway-%d-%d", shard, index)
		gateways = append(gateways, &lightclient.Gateway{Name: name, Operator: name, Shard: shard, Provider: provider})
	}
	return gateways
}

func (f *fixture) newClient(t testing.TB, gateways []*lightclient.Gateway) *lightclient.Client {
	now := f.getTip().Time.Time().Add(f.clockOffset)
	client, err := lightclient.New(lightclient.Config{
		Genesis: f.network.Genesis, Gateways: gateways, Store: f.store, Mode: f.mode, Now: func() time.Time { return now },
	})
	require.NoError(t, err)
	return client
}

// readBalance starts a wallet from the store, which asks the first provider first.
func (f *fixture) readBalance(t testing.TB, providers ...lightclient.Provider) (*lightclient.Balance, error) {
	gateways := newGateways(0, providers...)
	for _, gateway := range gateways[1:] {
		gateway.GetHealth().RecordFailure(time.Now(), nil)
	}
	return f.newClient(t, gateways).GetBalance(t.Context(), f.newToken(f.owner))
}

func (f *fixture) readHonestBalance(t testing.TB) *lightclient.Balance {
	balance, err := f.readBalance(t, f.shards[0], f.shards[0], f.shards[0])
	require.NoError(t, err)
	require.Equal(t, *f.getTip(), balance.Header)
	return balance
}

// newFork returns a second history of shard 0 with the same keys, in which the owner receives 500.
func (f *fixture) newFork(t testing.TB) *clienttest.Shard {
	fork := clienttest.NewShards(t, f.network)[0]
	fork.Update(func(chain *ledgertest.Chain) {
		chain.AppendTransactions(chain.SignTransfer(chain.GetAccount(2), f.owner.Address, 500))
	})
	return fork
}

// memoryStore keeps encoded copies, as a disk would.
type memoryStore struct{ checkpoints sync.Map }

func (s *memoryStore) LoadCheckpoint(_ protocol.NetworkID, shard protocol.ShardID) (*lightclient.Checkpoint, error) {
	stored, _ := s.checkpoints.Load(shard)
	checkpoint, _ := stored.(*lightclient.Checkpoint)
	return checkpoint, nil
}

func (s *memoryStore) SaveCheckpoint(checkpoint *lightclient.Checkpoint) error {
	s.checkpoints.Store(checkpoint.Document.Shard, codectest.CloneValue(checkpoint))
	return nil
}

func (f *fixture) loadCheckpoint() *lightclient.Checkpoint {
	checkpoint, _ := f.store.LoadCheckpoint(f.network.ID, 0)
	return checkpoint
}

// mockProvider replaces some responses of another provider, delays all, and counts them.
type mockProvider struct {
	lightclient.Provider
	roundTrip    time.Duration
	fetchAccount func(checkpointHeight uint64) (*protocol.AccountView, error)
	fetchChain   func(firstEpoch, lastEpoch uint64) (*protocol.Chain, error)
	closingHash  *protocol.Hash
	chainCount   atomic.Int64
	requestCount atomic.Int64
}

func (p *mockProvider) awaitRoundTrip(ctx context.Context) error {
	p.requestCount.Add(1)
	select {
	case <-ctx.Done():
	case <-time.After(p.roundTrip):
	}
	return ctx.Err()
}

func (p *mockProvider) FetchAccount(
	ctx context.Context, token *protocol.ReadToken, checkpointHeight, minHeight uint64,
) (*protocol.AccountView, error) {
	if err := p.awaitRoundTrip(ctx); err != nil {
		return nil, err
	}
	if p.fetchAccount != nil {
		return p.fetchAccount(checkpointHeight)
	}
	return p.Provider.FetchAccount(ctx, token, checkpointHeight, minHeight)
}

func (p *mockProvider) FetchChain(ctx context.Context, mode protocol.ChainMode, firstEpoch, lastEpoch uint64) (*protocol.Chain, error) {
	p.chainCount.Add(1)
	if err := p.awaitRoundTrip(ctx); err != nil {
		return nil, err
	}
	if p.fetchChain != nil {
		return p.fetchChain(firstEpoch, lastEpoch)
	}
	return p.Provider.FetchChain(ctx, mode, firstEpoch, lastEpoch)
}

func (p *mockProvider) FetchClosingHash(ctx context.Context, shard protocol.ShardID, epoch uint64) (protocol.Hash, error) {
	if err := p.awaitRoundTrip(ctx); err != nil {
		return protocol.Hash{}, err
	}
	if p.closingHash != nil {
		return *p.closingHash, nil
	}
	return p.Provider.FetchClosingHash(ctx, shard, epoch)
}

func newSilentProvider() *mockProvider { return &mockProvider{roundTrip: time.Hour} }
