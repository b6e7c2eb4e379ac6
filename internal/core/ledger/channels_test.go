package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/ledger/staking"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

// sendTransfers commits one block with count transfers of 1 to the unfunded payee of destination.
func sendTransfers(source, destination *ledgertest.Chain, count int) *ledger.Result {
	transactions := make([]*protocol.Transaction, count)
	for index := range transactions {
		transactions[index] = source.SignTransfer(source.GetAccount(1), getPayee(destination), 1)
	}
	return source.AppendTransactions(transactions...)
}

func getPayee(chain *ledgertest.Chain) protocol.Address { return chain.GetAccount(100).Address }

func appendSlices(chain *ledgertest.Chain, candidates ...protocol.Slice) *ledger.Result {
	return chain.AppendBlock(protocol.Body{Slices: candidates})
}

func TestHandoffIsDebitedCreditedAndAcknowledged(t *testing.T) {
	source, destination := newChains(t, ledgertest.Options{Fee: 3})
	sendTransfers(source, destination, 1)
	content := source.SignTransfer(source.GetAccount(2), getPayee(destination), 50).TransactionContent
	content.Payload = []byte("invoice 7")
	transfer := content.Sign(source.GetAccount(2).Key)
	debit := source.AppendTransactions(transfer).Receipts[0]
	require.Equal(t, uint64(1_000_000-53), source.GetBalance(transfer.Sender))
	require.Equal(t, uint64(1), debit.OutboxIndex)

	result := destination.ReceiveFrom(source)
	require.Equal(t, protocol.Receipt{
		Kind: protocol.ReceiptCredit, Account: transfer.Recipient, Sequence: 2, PreviousHash: protocol.HashValue(&result.Receipts[0]),
		Time: result.Block.Header.Time, TransactionID: transfer.ID, Counterparty: transfer.Sender, Nonce: 1, Amount: 50,
		OutboxIndex: 1, Reference: []byte("invoice 7"),
	}, result.Receipts[1])
	require.Equal(t, uint64(51), destination.GetBalance(transfer.Recipient))

	require.Zero(t, source.State.Head().Channels[1].Acknowledged)
	require.Equal(t, uint64(2), source.ReceiveFrom(destination).Version.Channels[1].Acknowledged)
	require.Equal(t, source.State.Head().Channels[1].Outbox, destination.State.Head().Channels[0].Inbox)
	requireSupply(t, source, destination)
}

func TestRestartNoticeAppendsOneMarkerBeforeTheTransfers(t *testing.T) {
	source, destination := newChains(t, ledgertest.Options{})
	notice := protocol.Notice{RestartOrderHash: &protocol.Hash{7}, RestartView: 1 << 60}
	require.Error(t, source.State.CheckNotice(&notice), "no peer can put it into a pool")
	transfer := source.SignTransfer(source.GetAccount(1), getPayee(destination), 1)
	result := source.AppendBlock(protocol.Body{Notices: []protocol.Notice{notice, notice}, Transactions: []*protocol.Transaction{transfer}})
	require.Len(t, result.SkippedNotices, 1)
	var decoded protocol.Block
	require.NoError(t, codec.Decode(codec.Encode(result.Block), &decoded))
	require.Equal(t, []protocol.Notice{notice}, decoded.Body.Notices)
	var registry protocol.Registry
	require.NoError(t, codec.Decode(codec.Encode(result.Version.Registry), &registry))
	require.Equal(t, notice.RestartView, registry.RestartView)
	receipts := destination.ReceiveFrom(source).Receipts
	require.Len(t, receipts, 2)
	require.Equal(t, *notice.RestartOrderHash, receipts[0].TransactionID)
	require.Zero(t, receipts[0].Amount)
	requireSupply(t, source, destination)
}

func TestRegistryListsEachRestartOrderOnce(t *testing.T) {
	chain, _ := newChains(t, ledgertest.Options{})
	buildNotice := func(shard protocol.ShardID, counter ceremony.Counter, keys []protocol.PublicKey) protocol.Notice {
		order := &ceremony.Order{Content: ceremony.Content{Network: chain.Network.ID, Shard: shard, Counter: counter}}
		for _, key := range keys {
			order.Approve(chain.Network.FindKey(key))
		}
		return protocol.Notice{RestartOrder: codec.Encode(order)}
	}
	const counter = 2 * ceremony.MinCounter
	parent, keys := chain.State.Head(), chain.State.Head().Registry.Union.Keys
	valid := buildNotice(1, counter, keys)
	for expected, notices := range map[error][]protocol.Notice{
		staking.ErrInvalidNotice: {
			buildNotice(1, 2*counter, nil), buildNotice(protocol.MaxShards, counter, keys), {RestartOrder: []byte("no order")},
			buildNotice(1, -counter, keys),
		},
		staking.ErrStaleNotice: {valid},
	} {
		result := chain.AppendBlock(protocol.Body{Notices: append([]protocol.Notice{valid}, notices...)})
		for _, err := range result.SkippedNotices[len(result.SkippedNotices)-len(notices):] {
			require.ErrorIs(t, err, expected)
		}
		require.NoError(t, codec.Decode(codec.Encode(result.Block), new(protocol.Block)))
	}
	chain.AppendBlock(protocol.Body{Notices: []protocol.Notice{buildNotice(1, counter/2, keys)}})
	var registry protocol.Registry
	require.NoError(t, codec.Decode(codec.Encode(chain.State.Head().Registry), &registry))
	require.Equal(t, counter.GetView(), registry.GetHighestOrderView(1))
	require.Len(t, registry.ExecutedOrders, 2, "a higher order does not imply a lower one")
	require.Zero(t, registry.GetHighestOrderView(0))
	require.Zero(t, registry.RestartView)
	require.Empty(t, parent.Registry.ExecutedOrders)
}

func TestOverlappingSlicesCreditEachEntryOnce(t *testing.T) {
	source, destination := newChains(t, ledgertest.Options{})
	sendTransfers(source, destination, 10)
	follower := destination.Network.NewState(t, 1)
	candidates := []protocol.Slice{
		source.BuildSlice(1, 0, 2, 3), source.BuildSlice(1, 0, 0, 4), source.BuildSlice(1, 0, 0, 4),
		source.BuildSlice(1, 0, 0, 2), source.BuildSlice(1, 0, 1, 6),
	}
	result := appendSlices(destination, candidates...)
	require.Equal(t, uint64(7), destination.GetBalance(getPayee(destination)))
	require.Len(t, result.SkippedSlices, 3)
	require.ErrorIs(t, result.SkippedSlices[0], protocol.ErrInvalidProof)
	require.ErrorIs(t, result.SkippedSlices[1], ledger.ErrStaleSlice)
	require.ErrorIs(t, result.SkippedSlices[2], ledger.ErrStaleSlice)
	require.Equal(t, uint64(4), result.Block.Body.Slices[1].FirstIndex)
	require.Equal(t, uint64(1), candidates[4].FirstIndex, "the candidate was modified")

	untrimmed := protocol.Block{Header: result.Block.Header, Body: protocol.Body{Slices: []protocol.Slice{candidates[1], candidates[4]}}}
	_, err := follower.Replay(&untrimmed)
	require.ErrorIs(t, err, ledger.ErrInvalidBlock)
	_, err = follower.Replay(codectest.CloneValue(result.Block))
	require.NoError(t, err)
}

func TestAlteredSliceHasNoEffectBeforeOrAfterTheCredit(t *testing.T) {
	source, destination := newChains(t, ledgertest.Options{Stakes: []uint64{1}})
	sendTransfers(source, destination, 2)
	source.CloseEpoch()
	for _, original := range []protocol.Slice{source.BuildSlice(1, 0, 0, 1), source.BuildSlice(1, 0, 1, 1)} {
		executeMutations := func() {
			for description, mutation := range codectest.ListMutations(codec.Encode(&original)) {
				var altered protocol.Slice
				if codec.Decode(mutation, &altered) == nil {
					result, err := destination.State.Execute(destination.State.Head().Header.Time+1,
						&protocol.Body{Slices: []protocol.Slice{altered}})
					require.NoError(t, err)
					require.Empty(t, result.Block.Body.Slices, description)
					destination.State.Rollback()
				}
			}
		}
		executeMutations()
		require.Len(t, appendSlices(destination, original).Receipts, 1)
		executeMutations()
	}
}

func TestSliceNeedsAQuorumAndTheRightChannel(t *testing.T) {
	network := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 3, Stakes: []uint64{10, 10, 9, 1}})
	source := network.NewChain(t, 0)
	destination := network.NewChain(t, 1)
	other := network.NewChain(t, 2)
	sendTransfers(source, destination, 1)
	slice, document := source.BuildSlice(1, 0, 0, 1), &source.State.Head().Committee.Document
	require.ErrorIs(t, appendSlices(other, slice).SkippedSlices[0], protocol.ErrInvalidProof)
	require.ErrorIs(t, appendSlices(source, slice).SkippedSlices[0], protocol.ErrUnknownShard)

	notarization := slice.Source.Certificate.Vote
	notarization.Kind = protocol.VoteNotarize
	slice.Source.Certificate = network.SignVote(notarization, document)
	require.ErrorIs(t, appendSlices(destination, slice).SkippedSlices[0], protocol.ErrInvalidCertificate)
	slice.Source = *network.CertifyHeader(&slice.Source.Header, document, 0, 1)
	require.ErrorIs(t, appendSlices(destination, slice).SkippedSlices[0], protocol.ErrNoQuorum)
	slice.Source = *network.CertifyHeader(&slice.Source.Header, document, 0, 1, 3)
	require.Len(t, appendSlices(destination, slice).Receipts, 1)
}

func TestLaggingDestinationFollowsTheSourceThroughTurnover(t *testing.T) {
	source, destination := newChains(t, ledgertest.Options{Stakes: []uint64{10, 10, 10, 10, 10}})
	for range 4 {
		sendTransfers(source, destination, 3)
		source.ReplaceMembers(0, 1)
	}
	sendTransfers(source, destination, 3)
	require.ErrorIs(t, appendSlices(destination, source.BuildSlice(1, 4, 0, 100)).SkippedSlices[0], protocol.ErrInvalidCertificate)

	require.Zero(t, appendSlices(destination, source.BuildSlice(1, 0, 0, 2)).Version.Channels[0].PeerEpoch,
		"an entry of epoch 0 is uncredited")
	var catchUp []protocol.Slice
	for epoch := range uint64(5) {
		catchUp = append(catchUp, source.BuildSlice(1, epoch, 3*epoch, 100))
	}
	result := appendSlices(destination, catchUp...)
	require.Empty(t, result.SkippedSlices)
	require.Equal(t, uint64(15), destination.GetBalance(getPayee(destination)))
	require.Equal(t, source.State.Head().Registry.DocumentHash, result.Version.Channels[0].PeerDocumentHash)

	// The destination now runs ahead of the source's record of it.
	for range 7 {
		destination.ReplaceMembers(0, 1)
	}
	for range 7 {
		require.Empty(t, source.ReceiveFrom(destination).SkippedSlices)
	}
	channel := source.State.Head().Channels[1]
	require.Equal(t, [2]uint64{7, 15}, [2]uint64{channel.PeerEpoch, channel.Acknowledged})
	requireSupply(t, source, destination)
}

func TestRetiredQuorumCannotExtendItsOutbox(t *testing.T) {
	source, destination := newChains(t, ledgertest.Options{})
	fork := source.Network.NewChain(t, 0)
	sendTransfers(source, destination, 1)
	sendTransfers(fork, destination, 2)
	source.ReplaceMembers(0, 1, 2, 3)
	destination.ReceiveFrom(source)

	forged := fork.BuildSlice(1, 0, 1, 1)
	require.ErrorIs(t, appendSlices(destination, forged).SkippedSlices[0], ledger.ErrStaleSlice)
	fork.CloseEpoch()
	sendTransfers(fork, destination, 1)
	require.ErrorIs(t, appendSlices(destination, fork.BuildSlice(1, 1, 1, 9)).SkippedSlices[0], protocol.ErrInvalidSignature)
	require.Equal(t, uint64(1), destination.GetBalance(getPayee(destination)))
}

func TestAcknowledgementOnlyRises(t *testing.T) {
	source, destination := newChains(t, ledgertest.Options{})
	sendTransfers(source, destination, 2)
	appendSlices(destination, source.BuildSlice(1, 0, 0, 1))
	sendTransfers(destination, source, 1)
	older, olderEmpty := destination.BuildSlice(0, 0, 0, 1), destination.BuildSlice(0, 0, 0, 0)
	destination.ReceiveFrom(source)
	result := appendSlices(source, destination.BuildSlice(0, 0, 0, 0), olderEmpty, older)
	require.Equal(t, []uint64{2, 1}, []uint64{result.Version.Channels[1].Acknowledged, result.Version.Channels[1].Inbox.Size})
	require.Len(t, result.SkippedSlices, 1)
}

func TestNodeRestoredInABacklogCreditsNothingTwice(t *testing.T) {
	source, destination := newChains(t, ledgertest.Options{})
	sendTransfers(source, destination, 9)
	appendSlices(destination, source.BuildSlice(1, 0, 0, 5))
	destination.State = restoreSnapshot(t, destination.Network.Genesis, destination.State.Snapshot())
	result := appendSlices(destination, source.BuildSlice(1, 0, 0, 5), source.BuildSlice(1, 0, 0, 9), source.BuildSlice(1, 0, 0, 9))
	require.Len(t, result.Receipts, 4)
	require.Equal(t, uint64(9), destination.GetBalance(getPayee(destination)))
}

func TestFullChannelRejectsBeforeTheDebitAndBlocksNoOtherRoute(t *testing.T) {
	network := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 3, Fee: 1})
	source := network.NewChain(t, 0)
	// Ten million real transfers would take too long, so the test sets the size of the backlog.
	head, outbox := source.State.Head(), protocol.Frontier{}
	for level := range protocol.CoverRange(0, protocol.MaxChannelBacklog-1) {
		outbox.AppendSubtree(level, protocol.Hash{level}, nil)
	}
	head.Outboxes[1], head.Channels[1].Outbox = outbox, outbox.ComputeTree()

	var transactions []*protocol.Transaction
	for _, shard := range []protocol.ShardID{1, 1, 2} {
		transactions = append(transactions, source.SignTransfer(source.GetAccount(1), network.GetAccount(shard, 0).Address, 10))
	}
	result := source.AppendTransactions(transactions...)
	require.Equal(t, []protocol.ReceiptKind{protocol.ReceiptDebit, protocol.ReceiptRejected, protocol.ReceiptDebit, protocol.ReceiptFees},
		listReceiptKinds(result))
	require.Equal(t, protocol.ReasonChannelFull, result.Receipts[1].Reason)
	require.Len(t, slices.Concat(result.Outbox...), 2)
	require.Equal(t, uint64(1_000_000-23), source.GetBalance(source.GetAccount(1).Address))
}
