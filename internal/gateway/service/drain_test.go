package service

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
)

func TestDrainRefusesNewElementsAndFinishesEarlierOnes(t *testing.T) {
	f := newFixture(t)
	stream, earlier := f.openExchange(), f.signTransfer(1, 1)
	stream.sendTransactions(earlier)
	require.NoError(t, stream.Send(&api.ExchangeRequest{Transactions: [][]byte{nil}}))
	require.Equal(t, map[uint32]string{1: "MALFORMED"}, stream.receiveResponses(1), "the first request has started")

	expired, cancel := context.WithCancel(t.Context())
	cancel()
	f.service.submissions.Drain(expired)
	drained := make(chan struct{})
	go func() {
		f.service.submissions.Drain(t.Context())
		close(drained)
	}()
	require.NoError(t, stream.Send(&api.ExchangeRequest{
		Transactions: [][]byte{f.signTransfer(2, 1).Bytes()}, Credits: []*api.CreditQuery{{SourceShard: 1, TransactionId: earlier.ID[:]}},
	}))
	require.Equal(t, map[uint32]string{2: "NOT_CAUGHT_UP", 3: "NOT_CAUGHT_UP"}, stream.receiveResponses(2))
	_, err := f.SubmitOne(f.ctx, &api.SubmitOneRequest{Transaction: f.signTransfer(3, 1).Bytes()})
	requireRefusal(t, "NOT_CAUGHT_UP", err)
	select {
	case <-drained:
		require.Fail(t, "Drain has returned while a request waits")
	default:
	}

	f.commitBatches(1)
	require.Equal(t, map[uint32]string{0: earlier.ID.String()}, stream.receiveResponses(1))
	<-drained
}
