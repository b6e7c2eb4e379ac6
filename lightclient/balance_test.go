package lightclient_test

import (
	"errors"
	"io/fs"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/testnet/clienttest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func (f *fixture) appendBlockAfter(delay time.Duration) {
	f.shards[0].Update(func(chain *ledgertest.Chain) { chain.AppendBlockAt(f.getTip().Time.Add(delay), protocol.Body{}) })
}

func (f *fixture) fetchView(
	t testing.TB, shard *clienttest.Shard, account ledgertest.Account, checkpointHeight uint64,
) *protocol.AccountView {
	view, err := shard.FetchAccount(t.Context(), f.newToken(account), checkpointHeight, 0)
	require.NoError(t, err)
	return view
}

func TestAbsentAccountIsProved(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	f.owner = f.network.GetAccount(0, 1000)
	balance := f.readHonestBalance(t)
	require.False(t, balance.Exists)
	require.Equal(t, protocol.Account{Address: f.owner.Address}, balance.Account)
}

func TestStalledShardYieldsAnExplicitStaleResult(t *testing.T) {
	for name, age := range map[string]time.Duration{"within the epoch": 11 * time.Second, "past the boundary": 48 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, ledgertest.Options{})
			f.clockOffset = age
			balance, err := f.readBalance(t, f.shards[0], f.shards[0], f.shards[0])
			require.Nil(t, balance, name)
			stale, isStale := errors.AsType[*lightclient.StaleError](err)
			require.True(t, isStale, "%s: %v", name, err)
			require.Equal(t, age, stale.Age)
			require.EqualValues(t, initialBalance, stale.Balance.Account.Balance)
		})
	}
}

func TestFalseResponsesAreRefusedAndReplaced(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	shard, fork := f.shards[0], f.newFork(t)
	belowCheckpoint := f.fetchView(t, shard, f.owner, 0)
	f.appendBlockAfter(time.Second)
	f.readHonestBalance(t)
	checkpoint := f.loadCheckpoint()
	outdated := f.fetchView(t, shard, f.owner, checkpoint.Height)
	f.appendBlockAfter(time.Minute)
	fork.Update(func(chain *ledgertest.Chain) {
		chain.AppendBlockAt(f.getTip().Time-1, protocol.Body{})
		chain.AppendBlock(protocol.Body{})
	})
	alterView := func(alter func(*protocol.AccountView)) *protocol.AccountView {
		view := f.fetchView(t, shard, f.owner, checkpoint.Height)
		alter(view)
		return view
	}
	for name, test := range map[string]struct {
		view     *protocol.AccountView
		expected string
	}{
		"altered balance":       {alterView(func(view *protocol.AccountView) { view.Account.Account.Balance++ }), "computed root"},
		"another account":       {f.fetchView(t, shard, f.network.GetAccount(0, 2), checkpoint.Height), "not for the account"},
		"another's absence":     {f.fetchView(t, shard, f.network.GetAccount(0, 1000), checkpoint.Height), "does not exclude"},
		"another shard":         {alterView(func(view *protocol.AccountView) { view.Header.Header.Shard = 1 }), "header of shard 1"},
		"below the checkpoint":  {belowCheckpoint, "below the checkpoint"},
		"outdated":              {outdated, "stale"},
		"without history proof": {alterView(func(view *protocol.AccountView) { view.History = nil }), "does not extend"},
		"fork":                  {f.fetchView(t, fork, f.owner, checkpoint.Height), "does not extend"},
		"below quorum": {alterView(func(view *protocol.AccountView) {
			view.Header = *f.network.CertifyHeader(&view.Header.Header, shard.GetDocument(0), 0, 1)
		}), "2/3"},
		"notarized only": {alterView(func(view *protocol.AccountView) {
			view.Header.Certificate.Vote.Kind = protocol.VoteNotarize
			view.Header.Certificate = f.network.SignVote(view.Header.Certificate.Vote, shard.GetDocument(0))
		}), "does not finalize"},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, f.store.SaveCheckpoint(checkpoint))
			faulty := &mockProvider{Provider: shard, fetchAccount: func(uint64) (*protocol.AccountView, error) { return test.view, nil }}
			_, err := f.readBalance(t, faulty, faulty, faulty)
			require.ErrorContains(t, err, test.expected)
			require.Equal(t, checkpoint, f.loadCheckpoint())

			balance, err := f.readBalance(t, faulty, faulty, shard)
			require.NoError(t, err)
			require.Equal(t, *f.getTip(), balance.Header)
			require.EqualValues(t, initialBalance, balance.Account.Balance)
		})
	}
}

func TestViewMutationFailsOrKeepsTheResult(t *testing.T) {
	for _, accountIndex := range []int{1, 1000} {
		f := newFixture(t, ledgertest.Options{})
		f.owner = f.network.GetAccount(0, accountIndex)
		f.readHonestBalance(t)
		checkpoint := f.loadCheckpoint()
		f.appendBlockAfter(time.Second)
		expected := f.readHonestBalance(t)
		for description, mutation := range codectest.ListMutations(codec.Encode(f.fetchView(t, f.shards[0], f.owner, checkpoint.Height))) {
			if view := new(protocol.AccountView); codectest.CheckCanonical(t, mutation, view) {
				balance, err := lightclient.VerifyBalance(view, f.owner.Address, checkpoint, f.getTip().Time.Time(), time.Second)
				if err == nil {
					require.Equal(t, expected, balance, description)
				}
			}
		}
	}
}

func TestVerifyBalanceChecksTheCertificate(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	expected := f.readHonestBalance(t)
	checkpoint := f.loadCheckpoint()
	view := f.fetchView(t, f.shards[0], f.owner, checkpoint.Height)
	balance, err := lightclient.VerifyBalance(view, f.owner.Address, checkpoint, f.getTip().Time.Time(), time.Second)
	require.NoError(t, err)
	require.Equal(t, expected, balance)

	view.Header.Certificate.Signatures[0][0] ^= 1
	_, err = lightclient.VerifyBalance(view, f.owner.Address, checkpoint, f.getTip().Time.Time(), time.Second)
	require.ErrorContains(t, err, "signature")
}

func TestPeerCommitteeProofIsTamperEvident(t *testing.T) {
	f := newFixture(t, ledgertest.Options{ShardCount: 3})
	proof, err := f.shards[0].FetchPeerCommittee(t.Context(), 1)
	require.NoError(t, err)
	require.Error(t, proof.VerifyInclusion(2))
	codectest.RequireTamperEvident(t, proof, func(proof *protocol.PeerCommitteeProof) error {
		if err := proof.VerifyInclusion(1); err != nil {
			return err
		}
		return proof.Header.Verify(f.network.ID, f.shards[0].GetDocument(0))
	})
}

func FuzzAccountView(f *testing.F) {
	network := newFixture(f, ledgertest.Options{})
	codectest.Fuzz(f, network.fetchView(f, network.shards[0], network.owner, 0))
}

func FuzzPeerCommitteeProof(f *testing.F) {
	proof, err := newFixture(f, ledgertest.Options{}).shards[0].FetchPeerCommittee(f.Context(), 1)
	require.NoError(f, err)
	codectest.Fuzz(f, proof)
}

// readOnlyStore is a store on a disk that refuses every write.
type readOnlyStore struct{ memoryStore }

func (*readOnlyStore) SaveCheckpoint(*lightclient.Checkpoint) error { return fs.ErrPermission }

func TestUnwritableStoreFailsABalanceWithAnyNumberOfGateways(t *testing.T) {
	f := newFixture(t, ledgertest.Options{})
	for _, gateways := range [][]*lightclient.Gateway{newGateways(0, f.shards[0]), newGateways(0, f.shards[0], f.shards[0], f.shards[0])} {
		client, err := lightclient.New(lightclient.Config{
			Genesis: f.network.Genesis, Gateways: gateways, Store: &readOnlyStore{}, Now: f.getTip().Time.Time,
		})
		require.NoError(t, err)
		_, err = client.GetBalance(t.Context(), f.newToken(f.owner))
		require.Equal(t, &lightclient.StoreError{Err: fs.ErrPermission}, err)
		for _, gateway := range gateways {
			require.Zero(t, gateway.GetHealth().GetRetryTime(), "no gateway is blamed")
		}
	}
}

func TestFailedQueriesNameAWrongClock(t *testing.T) {
	f, errClock := newFixture(t, ledgertest.Options{}), errors.New("the clock is wrong")
	refusing := &mockProvider{fetchAccount: func(uint64) (*protocol.AccountView, error) { return nil, protocol.ErrInvalidToken }}
	for _, provider := range []lightclient.Provider{f.shards[0], refusing} {
		client, err := lightclient.New(lightclient.Config{
			Genesis: f.network.Genesis, Gateways: newGateways(0, provider), CheckClock: func() error { return errClock },
			Now: func() time.Time { return f.getTip().Time.Time().Add(15 * time.Second) },
		})
		require.NoError(t, err)
		_, err = client.GetBalance(t.Context(), f.newToken(f.owner))
		require.ErrorIs(t, err, errClock)
		require.ErrorContains(t, err, errClock.Error())
	}
}
