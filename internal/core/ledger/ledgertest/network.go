// Package ledgertest builds networks with known keys, and certified chains without consensus, for tests.
// Nothing in it is safe for concurrent use.
package ledgertest

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Options describes a network. A zero field selects the default in its comment.
type Options struct {
	ShardCount    int                // 2
	Stakes        []uint64           // Of each shard's validators: four of 10.
	AccountCount  int                // Funded accounts per shard: 8.
	Balance       uint64             // Of each funded account: 1,000,000.
	Fee           uint64             // 0
	EpochDuration time.Duration      // 24 h
	Time          protocol.Timestamp // 2000-01-01, at which the clock of testing/synctest starts.
	Currency      protocol.Currency  // None.
	RecentKeys    uint64             // protocol.MaxRecentKeys
	CanFreeze     bool               // false
}

// Account is an address with its first key.
type Account struct {
	Address protocol.Address
	Key     *protocol.PrivateKey
}

// Network is a genesis with all its private keys. Account 0 of each shard owns that shard's validators.
type Network struct {
	Genesis     *protocol.Genesis
	ID          protocol.NetworkID
	Allocations []protocol.Allocations // By shard.
	UnionKeys   []*protocol.PrivateKey // Three keys with a threshold of two.

	keysByName   map[string]*protocol.PrivateKey
	keysByPublic map[protocol.PublicKey]*protocol.PrivateKey
}

// NewNetwork returns the same network for the same options.
func NewNetwork(options Options) *Network {
	if options.Stakes == nil {
		options.Stakes = []uint64{10, 10, 10, 10}
	}
	genesis := &protocol.Genesis{
		Name: "ledgertest", Time: cmp.Or(options.Time, protocol.NewTimestamp(time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC))),
		Parameters: protocol.Parameters{Fee: options.Fee, EpochDurationMicros: cmp.Or(options.EpochDuration, 24*time.Hour).Microseconds()},
		Union:      protocol.Union{Threshold: 2},
		Currency:   options.Currency, RecentKeys: options.RecentKeys, CanFreeze: options.CanFreeze,
	}
	n := &Network{
		Genesis:      genesis,
		keysByName:   map[string]*protocol.PrivateKey{},
		keysByPublic: map[protocol.PublicKey]*protocol.PrivateKey{},
	}
	for index := range 3 {
		n.UnionKeys = append(n.UnionKeys, n.DeriveKey("union", index))
		genesis.Union.Keys = append(genesis.Union.Keys, n.UnionKeys[index].PublicKey())
	}
	for shard := range protocol.ShardID(cmp.Or(options.ShardCount, 2)) {
		n.addShard(shard, &options)
	}
	n.ID = genesis.ComputeNetworkID()
	return n
}

func (n *Network) addShard(shard protocol.ShardID, options *Options) {
	initial := protocol.GenesisShard{UnionAccount: protocol.NewAddress(shard, n.UnionKeys[0].PublicKey())}
	for index, stake := range options.Stakes {
		initial.Validators = append(initial.Validators, protocol.GenesisValidator{
			Owner: n.GetAccount(shard, 0).Address, Stake: stake,
			NodeKey: n.GetNodeKey(shard, index).PublicKey(), ConsensusKey: n.GetConsensusKey(shard, index).PublicKey(),
		})
		initial.Supply += stake
	}
	allocations := make(protocol.Allocations, cmp.Or(options.AccountCount, 8))
	for index := range allocations {
		allocations[index] = protocol.Allocation{Address: n.GetAccount(shard, index).Address, Balance: cmp.Or(options.Balance, 1_000_000)}
		initial.Supply += allocations[index].Balance
	}
	initial.AllocationsHash = protocol.HashValue(&allocations)
	n.Allocations = append(n.Allocations, allocations)
	n.Genesis.Shards = append(n.Genesis.Shards, initial)
}

// DeriveKey returns the key that the printed values name, and remembers it for FindKey.
func (n *Network) DeriveKey(name ...any) *protocol.PrivateKey {
	text := fmt.Sprintln(name...)
	if n.keysByName[text] == nil {
		key := protocol.NewPrivateKey(sha256.Sum256([]byte(text)))
		n.keysByName[text], n.keysByPublic[key.PublicKey()] = key, key
	}
	return n.keysByName[text]
}

// FindKey returns the private half of a key that n derived, or nil.
func (n *Network) FindKey(key protocol.PublicKey) *protocol.PrivateKey { return n.keysByPublic[key] }

// GetAccount returns an account of shard. It is funded if index is below Options.AccountCount.
func (n *Network) GetAccount(shard protocol.ShardID, index int) Account {
	key := n.DeriveKey("account", shard, index)
	return Account{protocol.NewAddress(shard, key.PublicKey()), key}
}

// GetNodeKey returns the node key of a validator. Indexes beyond Options.Stakes serve for candidates.
func (n *Network) GetNodeKey(shard protocol.ShardID, index int) *protocol.PrivateKey {
	return n.DeriveKey("node", shard, index)
}

// GetConsensusKey returns the first consensus key of the validator with the same GetNodeKey arguments.
func (n *Network) GetConsensusKey(shard protocol.ShardID, index int) *protocol.PrivateKey {
	return n.DeriveKey("consensus", shard, index)
}

// NewState returns the state of shard at height 0.
func (n *Network) NewState(t require.TestingT, shard protocol.ShardID) *ledger.State {
	state, err := ledger.NewState(n.Genesis, shard, n.Allocations[shard], 1)
	require.NoError(t, err)
	return state
}

// SignTransfer returns a transfer without a reference.
func (n *Network) SignTransfer(
	sender Account, recipient protocol.Address, amount, nonce uint64, validUntil protocol.Timestamp,
) *protocol.Transaction {
	return protocol.TransactionContent{
		Network: n.ID, Sender: sender.Address, Recipient: recipient, Amount: amount, Nonce: nonce, ValidUntil: validUntil,
	}.Sign(sender.Key)
}

// SignVote returns the signatures of vote by the members of document at memberIndexes, or by all if none is given.
func (n *Network) SignVote(vote protocol.Vote, document *protocol.StakeDocument, memberIndexes ...int) protocol.Certificate {
	certificate, message := protocol.Certificate{Vote: vote}, codec.Encode(&vote)
	if len(memberIndexes) == 0 {
		for index := range document.Members {
			memberIndexes = append(memberIndexes, index)
		}
	}
	for _, index := range memberIndexes {
		certificate.AddSignature(index, n.FindKey(document.Members[index].ConsensusKey).Sign(message))
	}
	return certificate
}

// CertifyHeader returns header with a finalization, in the view that equals its height, signed as by SignVote.
func (n *Network) CertifyHeader(header *protocol.Header, document *protocol.StakeDocument, memberIndexes ...int) *protocol.CertifiedHeader {
	vote := protocol.Vote{
		Network: n.ID, Shard: header.Shard, Epoch: header.Epoch, Kind: protocol.VoteFinalize,
		View: header.Height, ParentView: header.Height - 1, HeaderHash: protocol.HashValue(header),
	}
	return &protocol.CertifiedHeader{Header: *header, Certificate: n.SignVote(vote, document, memberIndexes...)}
}
