package ledgertest

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// Chain is the committed blocks of one shard, in memory.
type Chain struct {
	Network *Network
	Shard   protocol.ShardID
	State   *ledger.State
	Results []*ledger.Result // By height. At height 0 only Version is set.
	// Version selects the rules of the next blocks.
	Version protocol.FormatVersion

	t require.TestingT
	// nonces holds the highest nonce that SignTransfer or SignOperation gave to each sender.
	nonces map[protocol.Address]uint64
}

// NewChain returns the chain of shard at height 0. Its methods report failures to t.
func (n *Network) NewChain(t require.TestingT, shard protocol.ShardID) *Chain {
	state := n.NewState(t, shard)
	return &Chain{
		Network: n,
		Shard:   shard,
		State:   state,
		Results: []*ledger.Result{{Version: state.Head()}},
		t:       t,
		nonces:  map[protocol.Address]uint64{},
	}
}

// GetAccount returns Network.GetAccount for the chain's shard.
func (c *Chain) GetAccount(index int) Account { return c.Network.GetAccount(c.Shard, index) }

// GetBalance returns the balance of address, or 0 if it has no account.
func (c *Chain) GetBalance(address protocol.Address) uint64 {
	account, _ := c.State.GetAccount(address)
	return account.Balance
}

func (c *Chain) allocateNonce(sender protocol.Address) (nonce uint64, validUntil protocol.Timestamp) {
	c.nonces[sender]++
	return c.nonces[sender], c.State.Head().Header.Time.Add(protocol.MaxValidity)
}

// SignTransfer returns a transfer with the sender's next nonce that is valid for 24 h from the head.
func (c *Chain) SignTransfer(sender Account, recipient protocol.Address, amount uint64) *protocol.Transaction {
	nonce, validUntil := c.allocateNonce(sender.Address)
	return c.Network.SignTransfer(sender, recipient, amount, nonce, validUntil)
}

// NewKeyedContent returns a transfer with the payment key name, the sender's key count at the head as its point, and the
// head's fee as its limit. It is valid for 24 h from the head.
func (c *Chain) NewKeyedContent(sender Account, name string, recipient protocol.Address, amount uint64) protocol.TransactionContent {
	key, err := protocol.HashPaymentKey(sender.Address, name)
	require.NoError(c.t, err)
	head := c.State.Head()
	account, _ := c.State.GetAccount(sender.Address)
	return protocol.TransactionContent{
		Network: c.Network.ID, Sender: sender.Address, Recipient: recipient, Amount: amount,
		ValidUntil: head.Header.Time.Add(protocol.MaxValidity),
		HasMaxFee:  true, MaxFee: head.GetTariff().Fee, PaymentKey: key, KeyPoint: account.PaymentKeys.Count,
	}
}

// SignKeyedTransfer returns the signed result of NewKeyedContent.
func (c *Chain) SignKeyedTransfer(sender Account, name string, recipient protocol.Address, amount uint64) *protocol.Transaction {
	return c.NewKeyedContent(sender, name, recipient, amount).Sign(sender.Key)
}

// SignOperation is SignTransfer for the other transaction kinds.
func (c *Chain) SignOperation(sender Account, operation protocol.Operation) *protocol.Transaction {
	nonce, validUntil := c.allocateNonce(sender.Address)
	content := operation.NewContent(c.Network.ID, sender.Address, nonce, validUntil)
	if operation.Kind >= protocol.KindCancel { // Version 1 of the format lacks these kinds.
		content.HasMaxFee, content.MaxFee = true, protocol.MaxAmount
	}
	return content.Sign(sender.Key)
}

// AppendBlockAt executes and commits a block with blockTime.
func (c *Chain) AppendBlockAt(blockTime protocol.Timestamp, candidates protocol.Body) *ledger.Result {
	candidates.Version = c.Version
	result, err := c.State.Execute(blockTime, &candidates)
	require.NoError(c.t, err)
	c.State.Commit()
	c.Results = append(c.Results, result)
	return result
}

// AppendBlock commits a block one millisecond after the head.
func (c *Chain) AppendBlock(candidates protocol.Body) *ledger.Result {
	return c.AppendBlockAt(c.State.Head().Header.Time.Add(time.Millisecond), candidates)
}

// AppendTransactions is AppendBlock for a body of transactions.
func (c *Chain) AppendTransactions(transactions ...*protocol.Transaction) *ledger.Result {
	return c.AppendBlock(protocol.Body{Transactions: transactions})
}

// CloseEpoch commits a closing block with notices at the end of the current epoch.
func (c *Chain) CloseEpoch(notices ...protocol.Notice) *ledger.Result {
	return c.AppendBlockAt(c.State.Head().Committee.Document.EndsAt, protocol.Body{Notices: notices})
}

// CertifyHeight returns the header at height, from 1, with a finalization by its whole committee.
func (c *Chain) CertifyHeight(height uint64) *protocol.CertifiedHeader {
	return c.Network.CertifyHeader(&c.Results[height].Version.Header, &c.Results[height-1].Version.Committee.Document)
}

// CertifyTip is CertifyHeight for the newest block.
func (c *Chain) CertifyTip() *protocol.CertifiedHeader {
	return c.CertifyHeight(uint64(len(c.Results) - 1))
}

// findLastHeight returns the height of the newest block up to the end of epoch.
func (c *Chain) findLastHeight(epoch uint64) uint64 {
	height := len(c.Results) - 1
	for c.Results[height].Version.Header.Epoch > epoch {
		height--
	}
	return uint64(height)
}

// BuildEpochChange returns the record of the end of a closed epoch.
func (c *Chain) BuildEpochChange(epoch uint64) *protocol.EpochChange {
	height := c.findLastHeight(epoch)
	return &protocol.EpochChange{Closing: *c.CertifyHeight(height), Next: *c.Results[height].Version.Committee}
}

// ProveHeader proves the header at height under the tip.
func (c *Chain) ProveHeader(height uint64) protocol.HeaderProof {
	proof := protocol.HeaderProof{Certified: *c.CertifyTip()}
	if history := c.Results[:len(c.Results)-1]; height < uint64(len(history)) {
		leaves := make([]protocol.Hash, len(history))
		for index, result := range history {
			leaves[index] = result.Version.Hash
		}
		proof.Ancestor = &history[height].Version.Header
		proof.Proof = protocol.ProveLeaves(uint64(len(leaves)), []uint64{height}, protocol.NewLeafReader(leaves))
	}
	return proof
}

// ProveReceipts proves the receipts at ascending indexes of the block at height under the tip.
func (c *Chain) ProveReceipts(height uint64, indexes ...uint64) *protocol.ReceiptProof {
	result := c.Results[height]
	proof := &protocol.ReceiptProof{Header: c.ProveHeader(height), Indexes: indexes, Proof: result.ReceiptTree.ProveLeaves(indexes...)}
	for _, index := range indexes {
		proof.Receipts = append(proof.Receipts, result.Receipts[index])
	}
	return proof
}

// BuildSlice returns at most maxEntries outbox entries from firstIndex, under the newest header of peerEpoch.
func (c *Chain) BuildSlice(destination protocol.ShardID, peerEpoch, firstIndex uint64, maxEntries int) protocol.Slice {
	height := c.findLastHeight(peerEpoch)
	var entries []protocol.OutboxEntry
	var leaves []protocol.Hash
	for _, result := range c.Results[1 : height+1] {
		entries = append(entries, result.Outbox[destination]...)
		leaves = append(leaves, result.OutboxLeaves[destination]...)
	}
	version, size := c.Results[height].Version, uint64(len(entries))
	end := min(size, firstIndex+uint64(maxEntries))
	slice := protocol.Slice{
		Source: *c.CertifyHeight(height), Channel: version.BuildChannelTable().ProveChannel(destination), FirstIndex: firstIndex,
		Entries: slices.Clip(entries[firstIndex:end]), Remainder: protocol.ProveRange(end, size, protocol.NewLeafReader(leaves)),
	}
	if version.Header.IsClosing() && end == size {
		slice.NextDocument = &version.Committee.Document
	}
	return slice
}

// ReceiveFrom commits a block with the next slice from source, which must have a block.
func (c *Chain) ReceiveFrom(source *Chain) *ledger.Result {
	channel := c.State.Head().Channels[source.Shard]
	slice := source.BuildSlice(c.Shard, channel.PeerEpoch, channel.Inbox.Size, protocol.MaxBlockCredits)
	return c.AppendBlock(protocol.Body{Slices: []protocol.Slice{slice}})
}
