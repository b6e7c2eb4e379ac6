package execution

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger/commitment"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/internal/core/ledger/staking"
	"github.com/nalora/nalora/protocol"
)

// Version is the state after one block, apart from the accounts. It is immutable and safe to share.
type Version struct {
	Header protocol.Header
	Hash   protocol.Hash
	// Committee certifies the next block. After a closing block it is the new committee.
	Committee *protocol.Committee
	Registry  *protocol.Registry
	// History and Documents are the frontiers of the header's trees of the same names.
	History   protocol.Frontier
	Documents protocol.Frontier

	// The following slices are indexed by peer shard. For the own shard, Channels holds the zero record,
	// the frontiers are empty and PeerDocuments holds the document of Committee.
	Channels      []protocol.Channel
	Outboxes      []protocol.Frontier
	Inboxes       []protocol.Frontier
	PeerDocuments []*protocol.StakeDocument // The only committee whose slices are accepted.

	Layout  protocol.StateLayout // Of Header.Accounts.
	Private *PrivateState        // Nil in protocol.LayoutPlain.
}

// Result is the outcome of one block. It is immutable, and its byte slices alias the block's body.
type Result struct {
	Version *Version
	Block   *protocol.Block
	// Receipts and ReceiptTree, whose leaves are their hashes, are nil after State.OmitReceipts.
	Receipts    []protocol.Receipt
	ReceiptTree *merkle.Tree
	// Outbox holds, by destination shard, the entries that the block appended, and OutboxLeaves their hashes.
	Outbox       [][]protocol.OutboxEntry
	OutboxLeaves [][]protocol.Hash
	// Skipped lists the candidate transactions that had no effect, in their order.
	Skipped []Skip
	// SkippedSlices and SkippedNotices give the reason for each of the other skipped candidates.
	SkippedSlices  []error
	SkippedNotices []error
}

// Skip is a candidate transaction that did not execute. Err wraps a sentinel of this package or of protocol.
type Skip struct {
	ID  protocol.Hash
	Err error
}

// NewGenesisVersion returns the version of shard at height 0, given its state tree.
func NewGenesisVersion(genesis *protocol.Genesis, shard protocol.ShardID, stateTree protocol.Tree) *Version {
	shardCount := len(genesis.Shards)
	version := &Version{
		Header: protocol.Header{
			Network: genesis.ComputeNetworkID(), Shard: shard, Time: genesis.Time,
			BodyHash: (&protocol.Body{Version: protocol.Version1}).ComputeHash(), Accounts: stateTree,
		},
		Registry: staking.NewRegistry(genesis, shard),
		Channels: make([]protocol.Channel, shardCount), PeerDocuments: make([]*protocol.StakeDocument, shardCount),
		Outboxes: make([]protocol.Frontier, shardCount), Inboxes: make([]protocol.Frontier, shardCount),
	}
	for peer := range protocol.ShardID(shardCount) {
		if committee := genesis.BuildCommittee(peer); peer == shard {
			version.setCommittee(committee)
		} else {
			version.PeerDocuments[peer] = &committee.Document
			version.Channels[peer].PeerDocumentHash = protocol.HashValue(&committee.Document)
		}
	}
	version.completeHeader(nil)
	return version
}

// setCommittee records committee as the one that certifies the next block.
func (v *Version) setCommittee(committee *protocol.Committee) {
	v.Committee, v.PeerDocuments[v.Header.Shard] = committee, &committee.Document
	v.Documents = v.Documents.Extend(v.Registry.DocumentHash)
}

// CountRecords returns the number of accounts, plus one for the list head.
func (v *Version) CountRecords() int {
	return commitment.CountRecords(v.Layout, v.Header.Accounts.Size)
}

// SupportsIncrements reports whether State.TrackChanges can start at v.
func (v *Version) SupportsIncrements() bool { return v.Layout != protocol.LayoutPlain }

// CountAccounts returns the number of accounts.
func (v *Version) CountAccounts() uint64 { return uint64(v.CountRecords() - 1) }

// GetTariff returns the tariff of the next block.
func (v *Version) GetTariff() protocol.Tariff {
	return protocol.Tariff{Fee: v.Registry.Parameters.Fee, Currency: v.Registry.Currency}
}

// BuildChannelTable returns the leaves of Header.Channels. Unlike Channels, they disclose no amount in version 2.
func (v *Version) BuildChannelTable() *protocol.ChannelTable {
	if v.Private == nil {
		return &protocol.ChannelTable{Channels: v.Channels}
	}
	channels := slices.Clone(v.Channels)
	for index := range channels {
		channels[index].SentAmount, channels[index].ReceivedAmount = 0, 0
	}
	return &protocol.ChannelTable{
		Channels: channels, ExtraLeaves: []protocol.Hash{protocol.HashValue(new(v.GetTariff())),
			v.Private.computeHash(v.Layout, v.Channels)},
	}
}

// ProveTariff returns the proof of GetTariff under tip, which must certify Header. A header of version 1 has no tariff.
func (v *Version) ProveTariff(tip *protocol.CertifiedHeader) (proof *protocol.TariffProof, isAvailable bool) {
	if v.Private == nil {
		return nil, false
	}
	return &protocol.TariffProof{Header: *tip, Tariff: v.GetTariff(), Proof: v.BuildChannelTable().ProveTariff()}, true
}

// completeHeader sets the header fields that commit to the other fields of v, and then Hash.
func (v *Version) completeHeader(parent *Version) {
	v.Header.Channels = v.BuildChannelTable().ComputeTree()
	v.Header.History = v.History.ComputeTree()
	v.Header.Documents = v.Documents.ComputeTree()
	if parent != nil && v.Registry == parent.Registry {
		v.Header.RegistryHash = parent.Header.RegistryHash
	} else {
		v.Header.RegistryHash = protocol.HashValue(v.Registry)
	}
	v.Hash = protocol.HashValue(&v.Header)
}

// VerifyVersion checks every decoded field of v against v.Header.
func (v *Version) VerifyVersion(shardCount int) error {
	header := &v.Header
	switch {
	case v.Hash != protocol.HashValue(header):
		return fmt.Errorf("it belongs to the header %s", v.Hash)
	case v.Registry == nil || protocol.HashValue(v.Registry) != header.RegistryHash:
		return errors.New("registry does not match the header")
	case v.Committee == nil || protocol.HashValue(&v.Committee.Document) != v.Registry.DocumentHash ||
		protocol.HashValue(&v.Committee.Directory) != v.Committee.Document.DirectoryHash:
		return errors.New("committee does not match the registry")
	case v.History.ComputeTree() != header.History || v.Documents.ComputeTree() != header.Documents:
		return errors.New("history or documents frontier does not match the header")
	case len(v.Channels) != shardCount || len(v.Outboxes) != shardCount || len(v.Inboxes) != shardCount ||
		len(v.PeerDocuments) != shardCount || v.BuildChannelTable().ComputeTree() != header.Channels:
		return errors.New("channel table or private state does not match the header")
	}
	for peer, channel := range v.Channels {
		if peer == int(header.Shard) {
			channel.PeerDocumentHash = v.Registry.DocumentHash
		}
		if v.Outboxes[peer].ComputeTree() != channel.Outbox || v.Inboxes[peer].ComputeTree() != channel.Inbox ||
			protocol.HashValue(v.PeerDocuments[peer]) != channel.PeerDocumentHash {
			return fmt.Errorf("frontiers or stake document of shard %d do not match its channel", peer)
		}
	}
	return nil
}
