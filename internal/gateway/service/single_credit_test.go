package service

import (
	"bytes"
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestCreditBringsThePeerCommitteeOnlyIfItHasChangedSinceTheDebit(t *testing.T) {
	f := newFixture(t)
	destination, credits := f.network.NewChain(t, 1), make(chan []byte, 1)
	f.service.config.FetchCredit = func(context.Context, *protocol.Receipt) ([]byte, error) { return <-credits, nil }
	defer close(credits)
	for index, hasChanged := range []bool{true, false} {
		transaction := f.signTransfer(1, uint64(index+1), func(content *protocol.TransactionContent) {
			content.Recipient = destination.GetAccount(1).Address
		})
		body := bytes.NewReader(codec.Encode(&single.TransferRequest{Transaction: transaction.Bytes()}))
		request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, f.url+single.TransferPath, body)
		require.NoError(t, err)
		f.commitTransactions(transaction)
		response, err := f.httpClient.Do(request)
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		debit, err := single.ReadMessage(response.Body)
		require.NoError(t, err)
		require.Equal(t, hasChanged, debit.PeerCommittee == nil)
		if hasChanged {
			destination.CloseEpoch()
			f.source.ReceiveFrom(destination)
			f.deliverBlocks()
		}
		credits <- []byte("credit")
		credit, err := single.ReadMessage(response.Body)
		require.NoError(t, err)
		require.Equal(t, "credit", string(credit.Receipt))
		require.Equal(t, hasChanged, credit.PeerCommittee != nil)
		if hasChanged {
			require.NoError(t, credit.PeerCommittee.VerifyInclusion(1))
			require.EqualValues(t, 1, credit.PeerCommittee.Document.Epoch)
		}
	}
}
