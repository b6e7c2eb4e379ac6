package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/mempool"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/peer/peertest"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func newTestFetcher() (fetcher, *peertest.Mailbox, time.Time) {
	mailbox := new(peertest.Mailbox)
	config := Config{Random: rand.New(rand.NewPCG(1, 0)), Network: mailbox.NewNetwork(peer.ID{9})}
	return newFetcher(&Replica{config: config}), mailbox, time.Unix(1e9, 0)
}

func TestRequestsABatchOncePerLeader(t *testing.T) {
	f, mailbox, now := newTestFetcher()
	for _, leader := range []peer.ID{{1}, {2}} {
		for end := now.Add(retry.MaxTimeout); now.Before(end); now = now.Add(10 * time.Millisecond) {
			f.requireBatches(now, leader, []protocol.Hash{{7}})
		}
		requests := mailbox.TakeAll()
		require.Len(t, requests, 1)
		require.Equal(t, leader, requests[0].To)
	}
}

func TestLimitsRepliesPerPeer(t *testing.T) {
	f, mailbox, now := newTestFetcher()
	reply := &FetchMessage{Kind: FetchBatchReply, Batch: make([]byte, mempool.MaxBatchBytes)}
	for range 100 {
		f.sendReply(now, peer.ID{1}, reply)
	}
	require.Len(t, mailbox.TakeAll(), replyBytesPerSecond/mempool.MaxBatchBytes)
	f.sendReply(now, peer.ID{2}, reply)
	f.sendReply(now.Add(time.Second), peer.ID{1}, reply)
	require.Len(t, mailbox.TakeAll(), 2)
}

func TestAwaitsTheCostOfOneFullBatchFromALeader(t *testing.T) {
	f, mailbox, now := newTestFetcher()
	content := protocol.TransactionContent{Kind: protocol.KindSetAccountKeys, Payload: make([]byte, protocol.MaxPayloadBytes)}
	transactions := slices.Repeat([]*protocol.Transaction{content.Sign(protocol.NewPrivateKey([32]byte{1}))},
		2*mempool.MaxBatchBytes/5/protocol.MaxPayloadBytes)
	var ids []protocol.Hash
	for salt := range uint64(5) {
		ids = append(ids, (&mempool.Batch{Salt: salt, Transactions: transactions}).ComputeID())
	}
	f.requireBatches(now, peer.ID{1}, ids)
	for missingIDs := ids; len(missingIDs) > 0; {
		f.requireBatches(now.Add(fetchDelay), peer.ID{1}, missingIDs)
		requests, request := mailbox.TakeAll(), new(FetchMessage)
		require.Len(t, requests, 1)
		require.NoError(t, codec.Decode(requests[0].Payload, request))
		require.Equal(t, missingIDs[:min(2, len(missingIDs))], request.BatchIDs)
		missingIDs = missingIDs[len(request.BatchIDs):]
	}
}

func TestEightFloodersLeaveAGigabitLinkFreeAndAnotherPeerItsOwnRate(t *testing.T) {
	const flooderCount, measuredSeconds, stepsPerSecond, linkBytesPerSecond = 8, 4, 50, 125_000_000
	f, mailbox, now := newTestFetcher()
	payload, honest := make([]byte, mempool.MaxBatchBytes), peer.ID{flooderCount}
	runFlood := func() (floodBytes, honestBytes int) {
		for step := range measuredSeconds * stepsPerSecond {
			now = now.Add(time.Second / stepsPerSecond)
			for index := range byte(flooderCount + 1) {
				if requester := (peer.ID{index}); requester != honest || step%10 == 0 {
					f.sendWithinBudget(now, requester, peer.TopicFetch, func() []byte { return payload })
				}
			}
		}
		for _, sent := range mailbox.TakeAll() {
			if sent.To == honest {
				honestBytes += len(sent.Payload)
			} else {
				floodBytes += len(sent.Payload)
			}
		}
		return floodBytes, honestBytes
	}
	runFlood() // It uses up the bursts.
	floodBytes, honestBytes := runFlood()
	require.Less(t, floodBytes/measuredSeconds, linkBytesPerSecond*4/5)
	require.Equal(t, measuredSeconds*stepsPerSecond/10*len(payload), honestBytes)
}

// The leaders name the batch in their proposals in turn, and never serve it.
func TestFaultyLeadersDoNotDelayTheFetchOfAnEndorsedBatch(t *testing.T) {
	f, mailbox, now := newTestFetcher()
	id, holder := protocol.Hash{7}, peer.ID{20}
	f.pool = mempool.New(mempool.Config{})
	listed := mempool.ListedBatch{BatchReference: mempool.BatchReference{Gateway: peer.ID{30}, ID: id}}
	f.pool.ApplyWaitingList(now, holder, mempool.WaitingList{Batches: []mempool.ListedBatch{listed}}, 1, 2)
	f.pool.Tick(now)
	require.Len(t, f.pool.ListMissingEndorsed(), 1)
	for step := range byte(retry.MinTimeout/(10*time.Millisecond) + 1) {
		stepAt := now.Add(time.Duration(step) * 10 * time.Millisecond)
		f.requireBatches(stepAt, peer.ID{1 + step/4}, []protocol.Hash{id})
		f.requireEndorsedBatches(stepAt)
		isHolderAsked := slices.ContainsFunc(mailbox.TakeAll(), func(sent peertest.Message) bool { return sent.To == holder })
		require.Equal(t, stepAt.Sub(now) == retry.MinTimeout, isHolderAsked, "after %s", stepAt.Sub(now))
	}
}

func TestUnrequestedBlockReplyIsNotDecoded(t *testing.T) {
	f, _, now := newTestFetcher()
	transaction := protocol.TransactionContent{Amount: 1}.Sign(protocol.NewPrivateKey([32]byte{1}))
	block := &protocol.Block{Body: protocol.Body{Transactions: slices.Repeat([]*protocol.Transaction{transaction}, 2048)}}
	payload := codec.Encode(&FetchMessage{Kind: FetchBlockReply, Hash: protocol.Hash{7}, Blocks: []*protocol.Block{block}})
	truncated := payload[:len(payload)-1] // Only decoding can notice that.
	require.NoError(t, f.handle(now, peer.ID{1}, truncated))
	f.blocks[protocol.Hash{7}] = new(blockFetch)
	require.ErrorIs(t, f.handle(now, peer.ID{1}, truncated), codec.ErrMalformed)
}
