package service

import (
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/protocol"
)

type exchangeClient struct {
	*connect.BidiStreamForClientSimple[api.ExchangeRequest, api.SubmitResponse]
	f *fixture
}

func (f *fixture) openExchange() exchangeClient {
	stream, err := f.Exchange(f.ctx)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _, _ = stream.CloseRequest(), stream.CloseResponse() })
	first, err := stream.Receive()
	require.NoError(f.t, err, "the first response precedes every request")
	require.Empty(f.t, first.GetResults())
	return exchangeClient{stream, f}
}

func (c exchangeClient) sendTransactions(transactions ...*protocol.Transaction) {
	request := &api.ExchangeRequest{}
	for _, transaction := range transactions {
		request.Transactions = append(request.Transactions, transaction.Bytes())
	}
	require.NoError(c.f.t, c.Send(request))
}

// receiveResponses returns the transaction ID of the receipt, or the refusal, of the next count elements that get one.
func (c exchangeClient) receiveResponses(count int) map[uint32]string {
	responses := map[uint32]string{}
	for len(responses) < count {
		message, err := c.Receive()
		require.NoError(c.f.t, err)
		for _, refusal := range message.GetRefusals() {
			for _, index := range refusal.GetIndexes() {
				responses[index] = nameRefusal(refusal)
			}
		}
		for _, result := range message.GetResults() {
			receipts := c.f.verifyReceipts(result.GetReceiptProof())
			for position, index := range result.GetIndexes() {
				responses[index] = receipts[result.GetReceiptPositions()[position]].TransactionID.String()
			}
		}
	}
	return responses
}

func (c exchangeClient) receiveError() error {
	for {
		if _, err := c.Receive(); err != nil {
			return err
		}
	}
}

func TestExchangeNumbersElementsAcrossRequestsAndRespondsOutOfOrder(t *testing.T) {
	f := newFixture(t)
	executed, first, second := f.signTransfer(3, 1), f.signTransfer(1, 1), f.signTransfer(2, 1)
	f.commitTransactions(executed)
	f.service.cache.Clear()
	stream := f.openExchange()
	stream.sendTransactions(first, forgeSignature(f.signTransfer(1, 2)))
	stream.sendTransactions(executed, second)
	require.Equal(t, map[uint32]string{1: "INVALID_SIGNATURE", 2: executed.ID.String()}, stream.receiveResponses(2))
	require.NoError(t, stream.CloseRequest())
	f.commitBatches(2)
	require.Equal(t, map[uint32]string{0: first.ID.String(), 3: second.ID.String()}, stream.receiveResponses(2))
	require.ErrorIs(t, stream.receiveError(), io.EOF)
}

func TestExchangeNumbersTransactionsBeforeCredits(t *testing.T) {
	f := newFixture(t)
	stream, transfer := f.openExchange(), f.signTransfer(1, 1)
	require.NoError(t, stream.Send(&api.ExchangeRequest{
		Transactions: [][]byte{transfer.Bytes()}, Credits: []*api.CreditQuery{{SourceShard: 1, TransactionId: transfer.ID[:]}},
	}))
	require.NoError(t, stream.Send(&api.ExchangeRequest{Transactions: [][]byte{nil}}))
	f.commitBatches(1)
	require.Equal(t, map[uint32]string{0: transfer.ID.String(), 2: "MALFORMED"}, stream.receiveResponses(2))
}

func TestInvalidRequestEndsItsExchangeWithARefusal(t *testing.T) {
	f := newFixture(t)
	for expected, request := range map[string]*api.ExchangeRequest{
		"MALFORMED":     {Credits: []*api.CreditQuery{{SourceShard: 1}}},
		"TOO_LARGE":     {Transactions: make([][]byte, api.MaxRequestElements), Credits: []*api.CreditQuery{{}}},
		"UNKNOWN_SHARD": {Credits: []*api.CreditQuery{{SourceShard: 99}}},
	} {
		stream := f.openExchange()
		stream.sendTransactions(f.signTransfer(1, 1)) // Its wait must not keep the stream open.
		require.NoError(t, stream.Send(request))
		requireRefusal(t, expected, stream.receiveError())
	}
}

// The bodies add up to more than the budget, which a charge that is not refunded would exhaust.
func TestExchangeRefundsFinishedRequests(t *testing.T) {
	const requestCount = 40
	f := newFixture(t)
	stream, request := f.openExchange(), &api.ExchangeRequest{Transactions: [][]byte{make([]byte, api.MaxRequestBytes-16)}}
	for index := range uint32(requestCount) {
		require.NoError(t, stream.Send(request))
		require.Equal(t, map[uint32]string{index: "MALFORMED"}, stream.receiveResponses(1))
	}
}

func TestExchangeAdmitsRequestsBehindABacklog(t *testing.T) {
	f := newFixture(t)
	stream, first, second := f.openExchange(), f.signTransfer(1, 1), f.signTransfer(2, 1)
	stream.sendTransactions(first)
	require.Eventually(t, f.service.hasBacklog, testTimeout, time.Millisecond)
	stream.sendTransactions(second, forgeSignature(f.signTransfer(3, 1)))
	require.Equal(t, map[uint32]string{2: "INVALID_SIGNATURE"}, stream.receiveResponses(1))
	require.NoError(t, stream.CloseRequest())
	f.commitBatches(2)
	require.Equal(t, map[uint32]string{0: first.ID.String(), 1: second.ID.String()}, stream.receiveResponses(2))
	require.ErrorIs(t, stream.receiveError(), io.EOF)
	require.Eventually(t, func() bool { return !f.service.hasBacklog() }, testTimeout, time.Millisecond)
}
