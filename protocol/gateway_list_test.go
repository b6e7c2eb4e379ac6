package protocol_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

// listFixture has the lists 1 to 3, of which the second replaces the genesis union by nextKey.
type listFixture struct {
	*ledgertest.Network
	nextKey *protocol.PrivateKey
	lists   []*protocol.GatewayList
}

func newListFixture() *listFixture {
	f := &listFixture{Network: ledgertest.NewNetwork(ledgertest.Options{})}
	f.nextKey = f.DeriveKey("next union")
	first := f.signList(nil, nil, f.UnionKeys[:2]...)
	second := f.signList(first, &protocol.Union{Threshold: 1, Keys: []protocol.PublicKey{f.nextKey.PublicKey()}}, f.UnionKeys[1:]...)
	f.lists = []*protocol.GatewayList{first, second, f.signList(second, nil, f.nextKey)}
	return f
}

func (f *listFixture) signList(previous *protocol.GatewayList, next *protocol.Union, keys ...*protocol.PrivateKey) *protocol.GatewayList {
	var gateways protocol.Gateways
	for shard := range protocol.ShardID(2) {
		url := fmt.Sprintf("https://%d-%d.test", shard, previous.GetSequence())
		gateways = append(gateways, protocol.Gateway{Shard: shard, URL: url, Operator: "operator"})
	}
	list := protocol.NewGatewayList(f.ID, previous, gateways, next)
	for _, key := range keys {
		list.Approve(key)
	}
	return list
}

func (f *listFixture) verifyList(list *protocol.GatewayList) error {
	return list.Verify(f.Genesis, f.ID)
}

func TestGatewayListIsTamperEvident(t *testing.T) {
	f := newListFixture()
	for _, list := range f.lists {
		codectest.RequireTamperEvident(t, list, f.verifyList)
	}
}

func TestGatewayListNeedsTheThresholdOfItsOwnUnion(t *testing.T) {
	f := newListFixture()
	repeated := f.signList(nil, nil, f.UnionKeys[0])
	repeated.Current.Approvals = slices.Repeat(repeated.Current.Approvals, 2)
	next := f.lists[1].Current.Decision.NextUnion
	for name, list := range map[string]*protocol.GatewayList{
		"under-approved":        f.signList(nil, nil, f.UnionKeys[0]),
		"repeated approval":     repeated,
		"validator keys":        f.signList(nil, nil, f.GetConsensusKey(0, 0), f.GetConsensusKey(0, 1)),
		"retired keys":          f.signList(f.lists[1], nil, f.UnionKeys...),
		"self-appointed union":  f.signList(nil, next, f.nextKey),
		"under-approved change": f.signList(f.signList(nil, next, f.UnionKeys[0]), nil, f.nextKey),
	} {
		require.ErrorIs(t, f.verifyList(list), protocol.ErrInvalidSignature, name)
	}
	require.ErrorIs(t, f.lists[0].Verify(f.Genesis, protocol.NetworkID{1}), protocol.ErrWrongNetwork)
}

func TestGatewayListSucceedsOnlyOlderListsWithItsUnionChanges(t *testing.T) {
	f := newListFixture()
	for index, list := range f.lists {
		require.NoError(t, list.CheckSuccession(nil))
		for previousIndex, previous := range f.lists {
			require.Equal(t, previousIndex < index, list.CheckSuccession(previous) == nil)
		}
	}
	var forged *protocol.GatewayList // The retired keys continue without the union change.
	for range 10 {
		forged = f.signList(forged, nil, f.UnionKeys...)
	}
	otherChange := f.signList(f.signList(forged, &f.Genesis.Union, f.UnionKeys...), nil, f.UnionKeys...)
	for _, list := range []*protocol.GatewayList{forged, otherChange} {
		require.NoError(t, f.verifyList(list))
		require.ErrorIs(t, list.CheckSuccession(f.lists[1]), protocol.ErrOutdatedGatewayList)
		require.ErrorIs(t, list.CheckSuccession(f.lists[2]), protocol.ErrOutdatedGatewayList)
	}
}

func TestGatewayListCoversEveryShardWithDistinctURLs(t *testing.T) {
	f := newListFixture()
	first := f.lists[0].Gateways[0]
	for expected, second := range map[string]protocol.Gateway{
		"no gateway for shard 1":    {URL: "https://other.test", Operator: "other"},
		"is repeated":               {Shard: 1, URL: first.URL + "/", Operator: "other"},
		"expected an http or https": {Shard: 1, URL: "other.test", Operator: "other"},
		`key "operator" is missing`: {Shard: 1, URL: "https://other.test"},
		`gateway 1: key "shard"`:    {Shard: 2, URL: "https://other.test", Operator: "other"},
	} {
		require.ErrorContains(t, f.verifyList(protocol.NewGatewayList(f.ID, nil, protocol.Gateways{first, second}, nil)), expected)
	}
}

func FuzzGatewayList(f *testing.F) {
	fixture := newListFixture()
	for _, list := range fixture.lists {
		f.Add(codec.Encode(list))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if list := new(protocol.GatewayList); codectest.CheckCanonical(t, data, list) && fixture.verifyList(list) == nil {
			require.Equal(t, fixture.lists[list.GetSequence()-1].Gateways, list.Gateways)
		}
	})
}
