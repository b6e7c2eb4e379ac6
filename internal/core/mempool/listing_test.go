package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

// The committee of these tests has seven members of equal stake, so three endorse a batch and five confirm it.
const memberCount = 7

var listedAt = startTime.Add(ListingDelay)

func newListedBatch(gateway byte, id protocol.Hash, cost uint64) ListedBatch {
	return ListedBatch{BatchReference: BatchReference{Gateway: peer.ID{gateway}, ID: id, Cost: cost}}
}

// buildList lists batches of gateway 1.
func buildList(ids ...protocol.Hash) (list WaitingList) {
	for _, id := range ids {
		list.Batches = append(list.Batches, newListedBatch(1, id, minBatchCost))
	}
	return list
}

// applyLists applies list for the first listerCount members.
func (f *fixture) applyLists(now time.Time, listerCount byte, list WaitingList) {
	for member := range listerCount {
		f.ApplyWaitingList(now, peer.ID{100 + member}, list, 1, memberCount)
	}
	f.Tick(now)
}

func TestListHoldsTheOldestVerifiedBatchesOfWaitingGateways(t *testing.T) {
	f := newFixture()
	ids := f.addBatches(t, 1, listedBatchesPerGateway+1, 1)
	require.Empty(t, f.BuildWaitingList(listedAt, startTime).Batches, "they are not verified")
	f.verifyAll()
	require.Empty(t, f.BuildWaitingList(listedAt, startTime.Add(-1)).Batches)
	require.Equal(t, buildList(ids[:listedBatchesPerGateway]...), f.BuildWaitingList(listedAt, startTime))
}

func TestBatchMakesABlockDueOnlyWhileAQuorumListsIt(t *testing.T) {
	f := newFixture()
	list := buildList(f.addBatches(t, 1, 1, 1)...)
	for range 3 {
		f.applyLists(listedAt, 4, list)
	}
	require.Zero(t, f.GetConfirmedWaitingSince())
	confirmedAt := listedAt.Add(50 * time.Millisecond)
	f.applyLists(confirmedAt, 5, list)
	f.applyLists(confirmedAt.Add(ListingDelay), 5, list)
	require.Equal(t, confirmedAt.Add(-ListingDelay), f.GetConfirmedWaitingSince())
	f.applyLists(confirmedAt.Add(ListingDelay), 1, WaitingList{})
	require.Zero(t, f.GetConfirmedWaitingSince())
}

func TestListsExpire(t *testing.T) {
	f := newFixture()
	f.applyLists(listedAt, 5, buildList(f.addBatches(t, 1, 1, 1)[0], protocol.Hash{7}))
	f.Tick(listedAt.Add(listLifetime))
	require.Zero(t, f.GetConfirmedWaitingSince())
	require.Empty(t, f.ListMissingEndorsed())
	require.Empty(t, f.listing.listings)
}

func TestLeaderProposesABatchThatItsGatewayHasWithheldOnceAThirdListsIt(t *testing.T) {
	f := newFixture()
	payload, id := encodeBatch(validTransfer)
	f.applyLists(listedAt, 2, buildList(id))
	require.Empty(t, f.ListMissingEndorsed(), "faulty members alone can list it")
	f.applyLists(listedAt, 3, buildList(id))
	require.Len(t, f.ListMissingEndorsed(), 1)
	require.NoError(t, f.AddFetched(listedAt, f.ListMissingEndorsed()[0].Holders[0], payload, isAnyBatch))
	f.Tick(listedAt)
	f.verifyAll()
	require.Empty(t, f.ListMissingEndorsed())
	require.Equal(t, []protocol.Hash{id}, f.selectBatches(MaxBatchCost))
}

// The gateway fills its queue at the leader with other batches, or has the leader ignore it.
func TestGatewayCannotKeepAnEndorsedBatchOutOfAProposal(t *testing.T) {
	for name, prepareGateway := range map[string]func(f *fixture){
		"full queue": func(f *fixture) { f.addBatches(t, 1, MaxGatewayBatches, 1) },
		"ignored": func(f *fixture) {
			empty, _ := encodeBatch()
			require.Error(t, f.Add(startTime, peer.ID{1}, empty))
		},
	} {
		f := newFixture()
		prepareGateway(f)
		payload, id := encodeBatch(signTransfer(2))
		require.NoError(t, f.AddFetched(startTime, peer.ID{100}, payload, isAnyBatch))
		f.applyLists(startTime, 3, buildList(id))
		f.verifyAll()
		require.Contains(t, f.selectBatches(MaxBatchCost), id, name)
	}
}

func TestTrickleDoesNotPostponeTheDueBlock(t *testing.T) {
	f, later := newFixture(), startTime.Add(2*ListingDelay)
	const batchSize = 64
	ids := f.addBatches(t, 1, listedBatchesPerGateway, batchSize)
	f.verifyAll()
	f.applyLists(listedAt, 5, f.BuildWaitingList(listedAt, startTime))
	f.Consume(later, ids[:1])
	require.Equal(t, startTime, f.GetConfirmedWaitingSince(), "a trickle")
	f.Consume(later, ids[1:1+MaxBatchCost/batchSize])
	require.Equal(t, later, f.GetConfirmedWaitingSince(), "a backlog")
}

func TestShareOfTheSmallestBlockIsATrickleBesideALargePartOfAnotherGateway(t *testing.T) {
	f, later := newFixture(), startTime.Add(2*ListingDelay)
	const batchSize = 64
	ids, favoredIDs := f.addBatches(t, 1, listedBatchesPerGateway, batchSize), f.addBatches(t, 2, 5, MaxBatchCost)
	f.verifyAll()
	f.applyLists(listedAt, 5, f.BuildWaitingList(listedAt, startTime))
	f.Consume(later, slices.Concat(ids[:MaxBatchCost/2/batchSize], favoredIDs))
	require.Equal(t, startTime, f.GetConfirmedWaitingSince())
}

func TestRepeatedEntriesOfAListCountOnce(t *testing.T) {
	f := newFixture()
	f.applyLists(listedAt, 1, buildList(slices.Repeat([]protocol.Hash{{7}}, memberCount)...))
	require.Empty(t, f.ListMissingEndorsed())
	f.applyLists(listedAt, 1, WaitingList{})
	require.Empty(t, f.listing.listings)
}

func TestFloodThatBypassesTheLeaderIsFetchedInParts(t *testing.T) {
	f := newFixture()
	var list WaitingList
	for index := range byte(listedBatchesPerGateway) {
		list.Batches = append(list.Batches, newListedBatch(1, protocol.Hash{index}, MaxBatchCost))
	}
	list.Batches = append(list.Batches, newListedBatch(2, protocol.Hash{255}, minBatchCost))
	f.applyLists(time.Unix(1e9, 0), 3, list)
	missing := f.ListMissingEndorsed()
	require.Len(t, missing, maxFetchedCost/MaxBatchCost+1)
	require.Equal(t, peer.ID{2}, missing[len(missing)-1].Gateway)
}

func TestMemberEchoesABatchThatAThirdHoldsAndItCannotVerify(t *testing.T) {
	for name, prepareMember := range map[string]func(f *fixture){
		"missing": func(*fixture) {},
		"lagging": func(f *fixture) {
			f.SetLagging(true)
			f.addBatches(t, 1, 2, 1)
		},
		"cleared": func(f *fixture) { f.addBatches(t, 1, 1, 1) },
	} {
		f := newFixture()
		held := buildList(newFixture().addBatches(t, 1, 1, 1)...)
		echoed := WaitingList{Batches: []ListedBatch{{BatchReference: held.Batches[0].BatchReference, IsEcho: true}}}
		prepareMember(f)
		if f.applyLists(listedAt, 3, held); name == "cleared" {
			f.Clear()
		}
		require.Empty(t, f.BuildWaitingList(listedAt, startTime).Batches, "%s: the member first tries to obtain it", name)
		require.Equal(t, echoed, f.BuildWaitingList(listedAt, listedAt), name)
		f.applyLists(listedAt, 1, echoed)
		require.Empty(t, f.BuildWaitingList(listedAt, listedAt).Batches, "%s: an echo causes no echo", name)
	}
}

func TestEchoesConfirmABatchAndAreNotAskedForIt(t *testing.T) {
	f := newFixture()
	payload, id := encodeBatch(validTransfer)
	echoed := buildList(id)
	echoed.Batches[0].IsEcho = true
	f.applyLists(listedAt, 5, echoed)
	f.applyLists(listedAt, 3, buildList(id))
	require.Equal(t, []peer.ID{{100}, {101}, {102}}, f.ListMissingEndorsed()[0].Holders)
	require.NoError(t, f.AddFetched(listedAt, peer.ID{100}, payload, isAnyBatch))
	f.Tick(listedAt)
	require.Equal(t, startTime.Add(ListingDelay), f.GetConfirmedWaitingSince())
}

func FuzzWaitingList(f *testing.F) { codectest.Fuzz(f, new(buildList(protocol.Hash{1}))) }
