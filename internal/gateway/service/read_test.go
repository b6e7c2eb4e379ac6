package service

import (
	"io"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/workqueue"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func (f *fixture) getPath(path string) (statusCode int, cacheControl string, body []byte) {
	request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, f.url+path, nil)
	require.NoError(f.t, err)
	response, err := f.httpClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, response.Header.Get("Cache-Control"), body
}

func TestGatewayServesNothingUntilItHasCaughtUp(t *testing.T) {
	f := newLaggingFixture(t)
	f.source.CloseEpoch()
	f.deliverBlocks()
	_, err := f.GetStatus(f.ctx, &api.GetStatusRequest{})
	requireRefusal(t, "NOT_CAUGHT_UP", err)
	_, err = f.GetAccount(f.ctx, &api.GetAccountRequest{Token: f.newToken(1)})
	requireRefusal(t, "NOT_CAUGHT_UP", err)
	stream, err := f.Submit(f.ctx, &api.SubmitRequest{Transactions: [][]byte{f.signTransfer(1, 1).Bytes()}})
	require.NoError(t, err)
	require.False(t, stream.Receive())
	requireRefusal(t, "NOT_CAUGHT_UP", stream.Err())
	statusCode, cacheControl, _ := f.getPath(protocol.ClosingHashPath(f.network.ID, 0, 1))
	require.Equal(t, []any{http.StatusServiceUnavailable, "no-store"}, []any{statusCode, cacheControl})

	f.isCaughtUp.Store(true)
	f.runOnLoop(func(time.Time) {})
	f.isCaughtUp.Store(false)
	status, err := f.GetStatus(f.ctx, &api.GetStatusRequest{})
	require.NoError(t, err, "afterwards it responds with its newest header, however old")
	require.Equal(t, uint64(1), status.GetHeader().GetHeight())
}

func TestGetAccountProvesBalanceAbsenceAndTheCheckpoint(t *testing.T) {
	f := newFixture(t)
	f.commitTransactions(f.signTransfer(1, 1))
	f.commitTransactions()
	response, err := f.GetAccount(f.ctx, &api.GetAccountRequest{Token: f.newToken(1), CheckpointHeight: 1})
	require.NoError(t, err)
	address := f.source.GetAccount(1).Address
	view, account := f.verifyAccount(response.GetAccountView(), address)
	require.Equal(t, [2]uint64{f.source.GetBalance(address), account.Balance}, [2]uint64{account.Balance, response.GetBalance()})
	require.NoError(t, view.Header.Header.History.VerifyLeaf(1, f.source.Results[1].Version.Hash, view.History))

	// A block without a certificate is not shown.
	var executeErr error
	f.runOnLoop(func(time.Time) {
		head := f.source.State.Head()
		_, executeErr = f.service.config.Chain.Execute(head.Hash, head.Header.Time+1, &protocol.Body{
			Transactions: []*protocol.Transaction{f.signTransfer(1, 2)},
		})
	})
	require.NoError(t, executeErr)
	response, err = f.GetAccount(f.ctx, &api.GetAccountRequest{Token: f.newToken(100), CheckpointHeight: 3})
	require.NoError(t, err)
	_, account = f.verifyAccount(response.GetAccountView(), f.source.GetAccount(100).Address)
	require.Nil(t, account)
}

func TestGetAccountRefusesAClientThatIsAhead(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	_, err := f.GetAccount(f.ctx, &api.GetAccountRequest{Token: f.newToken(1), CheckpointHeight: 2})
	requireRefusal(t, "NOT_CAUGHT_UP", err)
}

func TestNoAccountDataIsServedWithoutItsToken(t *testing.T) {
	f := newFixture(t)
	f.commitTransactions(f.signTransfer(1, 1))
	owner, other := f.source.GetAccount(1), f.source.GetAccount(2)
	signToken := func(key *protocol.PrivateKey, delegation *protocol.Delegation, change func(*protocol.ReadGrant)) []byte {
		token := &protocol.ReadToken{ReadGrant: f.newGrant(owner, protocol.ScopeHistory), Key: key.PublicKey(), Delegation: delegation}
		change(&token.ReadGrant)
		token.Signature = key.Sign(token.EncodeContent())
		return codec.Encode(token)
	}
	delegate := func(key *protocol.PrivateKey, scope protocol.Scope) *protocol.Delegation {
		delegation := &protocol.Delegation{ReadGrant: f.newGrant(owner, scope), Key: key.PublicKey(), Delegate: other.Key.PublicKey()}
		delegation.Signature = key.Sign(delegation.EncodeContent())
		return delegation
	}
	keepGrant := func(*protocol.ReadGrant) {}
	forged := f.newToken(1)
	forged[len(forged)-10]++
	for name, next := range map[string]struct {
		token                        []byte
		allowsBalance, allowsHistory bool
	}{
		"owner":                {f.newToken(1), true, true},
		"balance scope":        {signToken(owner.Key, nil, func(g *protocol.ReadGrant) { g.Scope = protocol.ScopeBalance }), true, false},
		"delegate":             {signToken(other.Key, delegate(owner.Key, protocol.ScopeHistory), keepGrant), true, true},
		"balance delegate":     {signToken(other.Key, delegate(owner.Key, protocol.ScopeBalance), keepGrant), true, false},
		"self-issued delegate": {token: signToken(other.Key, delegate(other.Key, protocol.ScopeHistory), keepGrant)},
		"missing":              {},
		"forged":               {token: forged},
		"other key":            {token: signToken(other.Key, nil, keepGrant)},
		"absent account": {
			token: signToken(other.Key, nil, func(g *protocol.ReadGrant) { g.Address = f.source.GetAccount(100).Address }),
		},
		"expired":       {token: signToken(owner.Key, nil, func(g *protocol.ReadGrant) { g.ExpiresAt = 1 })},
		"other network": {token: signToken(owner.Key, nil, func(g *protocol.ReadGrant) { g.Network[0]++ })},
	} {
		t.Run(name, func(t *testing.T) {
			requireAccess := func(isAllowed bool, err error) {
				if isAllowed {
					require.NoError(t, err)
				} else {
					requireRefusal(t, "INVALID_TOKEN", err)
				}
			}
			_, err := f.GetAccount(f.ctx, &api.GetAccountRequest{Token: next.token})
			requireAccess(next.allowsBalance, err)
			_, err = f.GetNonceReceipt(f.ctx, &api.GetNonceReceiptRequest{Token: next.token, Nonce: 1})
			requireAccess(next.allowsHistory, err)
			stream, err := f.StreamEntries(f.ctx, &api.StreamEntriesRequest{Token: next.token})
			require.NoError(t, err)
			defer stream.Close()
			require.Equal(t, next.allowsHistory, stream.Receive())
			requireAccess(next.allowsHistory, stream.Err())
		})
	}
}

func TestLookupsByIDAndByNonce(t *testing.T) {
	f := newFixture(t)
	transfer := f.signTransfer(1, 5)
	expected := f.commitTransactions(transfer).Receipts[:1]
	byID, err := f.GetReceipt(f.ctx, &api.GetReceiptRequest{TransactionId: transfer.ID.String()})
	require.NoError(t, err)
	require.Equal(t, expected, f.verifyReceipts(byID.GetReceiptProof()))
	byNonce, err := f.GetNonceReceipt(f.ctx, &api.GetNonceReceiptRequest{Token: f.newToken(1), Nonce: 5})
	require.NoError(t, err)
	require.Equal(t, expected, f.verifyReceipts(byNonce.GetReceiptProof()))

	_, err = f.GetNonceReceipt(f.ctx, &api.GetNonceReceiptRequest{Token: f.newToken(1), Nonce: 4})
	requireRefusal(t, "NOT_FOUND", err)
	_, err = f.GetReceipt(f.ctx, &api.GetReceiptRequest{TransactionId: protocol.Hash{}.String()})
	requireRefusal(t, "NOT_FOUND", err)
	// The index has an entry for block 1 under the key 0 and the ordinal 1.
	_, err = f.GetReceipt(f.ctx, &api.GetReceiptRequest{TransactionId: protocol.Hash{15: 1}.String()})
	requireRefusal(t, "NOT_FOUND", err)
	_, err = f.GetReceipt(f.ctx, &api.GetReceiptRequest{TransactionId: "12"})
	requireRefusal(t, "MALFORMED", err)
}

// receiveEntries verifies pages until the stream ends or proves that it has no further entry.
func (f *fixture) receiveEntries(
	stream *connect.ServerStreamForClient[api.StreamEntriesResponse], address protocol.Address,
) (sequences []uint64, final *protocol.Account) {
	for stream.Receive() {
		page := stream.Msg()
		if page.GetAccountView() != nil {
			_, final = f.verifyAccount(page.GetAccountView(), address)
			break
		}
		var receipts []protocol.Receipt
		for _, encoded := range page.GetReceipts() {
			receipts = append(receipts, protocol.Receipt{})
			require.NoError(f.t, codec.Decode(encoded, &receipts[len(receipts)-1]))
		}
		receipts = append(receipts, f.verifyReceipts(page.GetReceiptProof())...)
		for index, receipt := range receipts {
			require.True(f.t, receipt.Account == address && (index == 0 || receipt.PreviousHash == protocol.HashValue(&receipts[index-1])))
			sequences = append(sequences, receipt.Sequence)
		}
	}
	require.NoError(f.t, stream.Err())
	return sequences, final
}

func TestStatementIncludesTheEntriesThatBoundItsPeriod(t *testing.T) {
	f := newFixture(t)
	var times []int64 // Of the blocks with the entries 1 to 2, 3 to pageEntries+2, and the three after those.
	for _, count := range []int{2, pageEntries, 3} {
		var transfers []*protocol.Transaction
		for range count {
			transfers = append(transfers, f.source.SignTransfer(f.source.GetAccount(1), f.source.GetAccount(2).Address, 1))
		}
		times = append(times, int64(f.commitTransactions(transfers...).Version.Header.Time))
	}
	const last = pageEntries + 5
	for name, next := range map[string]struct {
		request      *api.StreamEntriesRequest
		first, last  uint64
		provesNoMore bool
	}{
		"all":              {&api.StreamEntriesRequest{}, 1, last, true},
		"resumed":          {&api.StreamEntriesRequest{AfterSequence: 5}, 6, last, true},
		"nothing new":      {&api.StreamEntriesRequest{AfterSequence: last}, 1, 0, true},
		"period":           {&api.StreamEntriesRequest{StartTimeUs: times[1], EndTimeUs: times[2]}, 2, pageEntries + 3, false},
		"empty period":     {&api.StreamEntriesRequest{StartTimeUs: times[0] + 1, EndTimeUs: times[1]}, 2, 3, false},
		"before the first": {&api.StreamEntriesRequest{StartTimeUs: 1, EndTimeUs: 2}, 1, 1, false},
		"after the last":   {&api.StreamEntriesRequest{StartTimeUs: times[2] + 1}, last, last, true},
	} {
		next.request.Token = f.newToken(2)
		stream, err := f.StreamEntries(f.ctx, next.request)
		require.NoError(t, err)
		sequences, final := f.receiveEntries(stream, f.source.GetAccount(2).Address)
		var expected []uint64
		for sequence := next.first; sequence <= next.last; sequence++ {
			expected = append(expected, sequence)
		}
		require.Equal(t, expected, sequences, name)
		require.Equal(t, next.provesNoMore, final != nil && final.EntryCount == last, name)
		require.False(t, stream.Receive(), name)
	}
}

func TestFeedFollowsUntilAKeyRotationRevokesItsToken(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	account := f.source.GetAccount(7)
	stream, err := f.StreamEntries(f.ctx, &api.StreamEntriesRequest{Token: f.newToken(7), Follow: true})
	require.NoError(t, err)
	sequences, _ := f.receiveEntries(stream, account.Address)
	require.Empty(t, sequences)
	f.commitTransactions(f.signTransfer(1, 1), f.signTransfer(1, 2))
	for len(sequences) == 0 {
		sequences, _ = f.receiveEntries(stream, account.Address)
	}
	require.Equal(t, []uint64{1, 2}, sequences)
	f.commitTransactions(f.source.SignOperation(account,
		protocol.NewSetAccountKeysOperation(protocol.AccountKeys{Key: f.network.DeriveKey("next").PublicKey()})))
	for stream.Receive() {
		require.Nil(t, stream.Msg().GetReceiptProof())
	}
	requireRefusal(t, "INVALID_TOKEN", stream.Err())
}

func TestChainAndClosingHashesAreImmutableAndErrorsAreNotCached(t *testing.T) {
	f := newFixture(t)
	for range 3 {
		f.source.CloseEpoch()
	}
	f.deliverBlocks()
	for _, mode := range []protocol.ChainMode{protocol.ChainHops, protocol.ChainStrict, protocol.ChainHops} {
		for firstEpoch := range uint64(3) {
			statusCode, cacheControl, body := f.getPath(protocol.ChainPath(f.network.ID, 0, mode, firstEpoch, 3))
			require.Equal(t, http.StatusOK, statusCode)
			require.Contains(t, cacheControl, "immutable")
			var proof protocol.Chain
			require.NoError(t, codec.Decode(body, &proof))
			document, _, err := proof.Verify(f.network.ID, &f.source.Results[1+firstEpoch].Version.Committee.Document, 3, mode)
			require.NoError(t, err)
			require.Equal(t, &f.source.State.Head().Committee.Document, document)
		}
	}
	_, _, body := f.getPath(protocol.ClosingHashPath(f.network.ID, 0, 1))
	require.Equal(t, f.source.Results[3].Version.Hash[:], body)
	for path, expected := range map[string]int{
		protocol.ClosingHashPath(f.network.ID, 0, 4):                           http.StatusNotFound,
		protocol.ChainPath(f.network.ID, 0, protocol.ChainHops, 0, 5):          http.StatusNotFound,
		protocol.ClosingHashPath(f.network.ID, 1, 0):                           http.StatusMisdirectedRequest,
		protocol.ChainPath(f.network.ID, 1, protocol.ChainHops, 0, 1):          http.StatusMisdirectedRequest,
		protocol.ChainPath(f.network.ID, 0, protocol.ChainHops, 2, 2):          http.StatusBadRequest,
		protocol.ChainPath(f.network.ID, 0, "other", 0, 1):                     http.StatusBadRequest,
		protocol.ChainPath(f.network.ID, 0, protocol.ChainHops, 0, 1e9):        http.StatusBadRequest,
		protocol.ClosingHashPath(protocol.NetworkID{1}, 0, 0):                  http.StatusBadRequest,
		protocol.ChainPath(protocol.NetworkID{1}, 0, protocol.ChainHops, 0, 1): http.StatusBadRequest,
		"/v1/networks/" + f.network.ID.String() + "/shards/0/closing/01":       http.StatusBadRequest,
		"/v1/networks/" + f.network.ID.String() + "/shards/65536/closing/1":    http.StatusBadRequest,
	} {
		statusCode, cacheControl, _ := f.getPath(path)
		require.Equal(t, []any{expected, "no-store"}, []any{statusCode, cacheControl}, path)
	}
}

func TestWitnessStatesOnlyItsCurrentEpochAsOpen(t *testing.T) {
	f := newFixture(t)
	for epoch, isOpen := range []bool{true, false} {
		statusCode, _, body := f.getPath(protocol.ClosingHashPath(f.network.ID, 0, uint64(epoch)))
		require.Equal(t, http.StatusNotFound, statusCode)
		require.Equal(t, isOpen, string(body) == protocol.FormatOpenEpoch(f.network.ID, 0, uint64(epoch)), "%s", body)
	}
}

func TestPublicStatusHeadersAndPeerCommittee(t *testing.T) {
	f := newFixture(t)
	f.commitTransactions(f.signTransfer(1, 1, func(c *content) { c.Recipient.Shard = 1 }))
	status, err := f.GetStatus(f.ctx, &api.GetStatusRequest{})
	require.NoError(t, err)
	require.Equal(t, [2]uint64{2, 1}, [2]uint64{status.GetHeader().GetHeight(), status.GetChannels()[0].GetOutboxSize()})
	require.True(t, status.GetHistoryComplete())

	stream, err := f.WatchHeaders(f.ctx, &api.WatchHeadersRequest{AfterHeight: 1})
	require.NoError(t, err)
	f.commitTransactions()
	var heights []uint64
	for len(heights) < 2 && stream.Receive() {
		for _, arrival := range stream.Msg().GetHeaders() {
			heights = append(heights, arrival.GetHeader().GetHeight())
		}
	}
	require.Equal(t, []uint64{2, 3}, heights)

	response, err := f.GetPeerCommittee(f.ctx, &api.GetPeerCommitteeRequest{PeerShard: 1})
	require.NoError(t, err)
	var proof protocol.PeerCommitteeProof
	require.NoError(t, codec.Decode(response.GetPeerCommitteeProof(), &proof))
	f.verifyHeader(&proof.Header)
	require.NoError(t, proof.VerifyInclusion(1))
}

func TestReadsAreShedWhileTransfersStillSettle(t *testing.T) {
	f := newFixture(t)
	f.service.readQueue = workqueue.New(0, func() bool { return true })
	_, err := f.GetAccount(f.ctx, &api.GetAccountRequest{Token: f.newToken(1)})
	requireRefusal(t, "OVERLOADED", err)
	transfer := f.signTransfer(1, 1)
	waitForResponses := f.submit(transfer)
	f.commitBatches(1)
	require.Equal(t, transfer.ID, waitForResponses()[0].receipt.TransactionID)
	require.Equal(t, transfer.ID, f.submit(transfer)()[0].receipt.TransactionID, "a retry is not a read")
}

func TestLargeAccountIsCopiedOncePerCommit(t *testing.T) {
	const gapCount = 1000
	f := newFixture(t)
	var transfers []*protocol.Transaction
	for index := range uint64(gapCount) {
		transfers = append(transfers, f.signTransfer(1, 2*index+2))
	}
	f.commitTransactions(transfers...)
	owner := f.source.GetAccount(1)
	proveAccount := func() *protocol.Account {
		state, err := f.service.config.Follower.ProveAccount(f.ctx,
			protocol.NewReadToken(f.newGrant(owner, protocol.ScopeBalance), owner.Key))
		require.NoError(t, err)
		account, err := state.Proof.Verify(&state.View.Tip.Header, owner.Address)
		require.NoError(t, err)
		return account
	}
	require.Same(t, proveAccount(), proveAccount())
	f.commitTransactions(f.signTransfer(1, 1))
	require.Len(t, proveAccount().Nonces.Unused, gapCount-1)
}
