package service

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/submission"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

type content = protocol.TransactionContent

func forgeSignature(transaction *protocol.Transaction) *protocol.Transaction {
	return transaction.AttachSignature(protocol.Signature{1})
}

func TestRetryReturnsTheFirstResultAlsoInALaterEpoch(t *testing.T) {
	f := newFixture(t)
	transfer := f.signTransfer(1, 1)
	transactions := []*protocol.Transaction{
		transfer, f.signTransfer(1, 2, func(c *content) { c.Amount = protocol.MaxAmount }),
		f.signTransfer(2, 1, func(c *content) { c.Recipient.Shard = 1 }), transfer,
	}
	waitForResponses := f.submit(transactions...)
	f.source.AppendBlock(f.receiveBatches(3))
	f.commitTransactions() // The receipts' block has no certificate of its own.
	responses := waitForResponses()
	for index, expected := range []string{"settled", "rejected", "debited", "settled"} {
		require.Equal(t, expected, string(lightclient.ClassifyReceipt(transactions[index], &responses[index].receipt)))
	}
	f.source.CloseEpoch()
	f.commitTransactions()
	require.Equal(t, responses, f.submit(transactions...)())
	require.Empty(t, f.batches)

	response, err := f.SubmitOne(f.ctx, &api.SubmitOneRequest{Transaction: transactions[1].Bytes()})
	require.NoError(t, err)
	require.Equal(t, []protocol.Receipt{responses[1].receipt}, f.verifyReceipts(response.GetReceiptProof()))
	require.Equal(t, [2]string{"rejected", "insufficient_funds"}, [2]string{response.GetResult(), response.GetReceipt().GetReason()})
}

func TestEachCauseHasItsOwnRefusalCode(t *testing.T) {
	f := newFixture(t)
	f.commitTransactions(f.signTransfer(3, 1, func(c *content) { c.Amount = f.source.GetBalance(c.Sender) - testFee }))
	valid := f.signTransfer(1, 1)
	change := func(change func(*content)) []byte { return f.signTransfer(1, 1, change).Bytes() }
	cases := []struct {
		expected string
		encoded  []byte
	}{
		{"MALFORMED", nil},
		{"MALFORMED", valid.Bytes()[:100]},
		{"MALFORMED", append(slices.Clone(valid.Bytes()), 0)},
		{"WRONG_NETWORK", change(func(c *content) { c.Network[0]++ })},
		{"WRONG_SHARD", change(func(c *content) { c.Sender.Shard = 1 })},
		{"UNKNOWN_SHARD", change(func(c *content) { c.Recipient.Shard = 2 })},
		{"INVALID_AMOUNT", change(func(c *content) { c.Amount = 0 })},
		{"INVALID_AMOUNT", change(func(c *content) { c.Amount = protocol.MaxAmount + 1 })},
		{"INVALID_NONCE", change(func(c *content) { c.Nonce = 0 })},
		{"INVALID_NONCE", change(func(c *content) { c.Nonce = protocol.NonceWindow + 1 })},
		{"INVALID_PAYLOAD", change(func(c *content) { c.Payload = make([]byte, protocol.MaxReferenceBytes+1) })},
		{"INVALID_PAYLOAD", change(func(c *content) { c.Kind = 200 })},
		{"INVALID_SIGNATURE", forgeSignature(valid).Bytes()},
		{"WRONG_KEY", change(func(c *content) { c.Sender = f.source.GetAccount(2).Address })},
		{"UNKNOWN_SENDER", f.signTransfer(100, 1).Bytes()},
		{"CANNOT_PAY_FEE", f.signTransfer(3, 2).Bytes()},
		{"EXPIRED", change(func(c *content) { c.ValidUntil = f.network.Genesis.Time })},
		{"VALIDITY_TOO_LONG", change(func(c *content) { c.ValidUntil = c.ValidUntil.Add(protocol.MaxValidity) })},
	}
	var encoded [][]byte
	for _, next := range cases {
		encoded = append(encoded, next.encoded)
		_, err := f.SubmitOne(f.ctx, &api.SubmitOneRequest{Transaction: next.encoded})
		requireRefusal(t, next.expected, err)
	}
	for index, response := range f.submitBytes(encoded...)() {
		require.Equal(t, cases[index].expected, response.refusal)
	}
	require.Empty(t, f.batches)
}

func TestRefusalsDiscloseNothingWithoutTheSendersKey(t *testing.T) {
	f := newFixture(t)
	f.commitTransactions(f.signTransfer(1, 1))
	var probes []*protocol.Transaction
	// The victims are a used nonce, an unused nonce, and an absent account.
	for _, victim := range []*protocol.Transaction{f.signTransfer(1, 1), f.signTransfer(1, 2), f.signTransfer(100, 1)} {
		probes = append(probes, forgeSignature(victim), f.signTransfer(2, victim.Nonce, func(c *content) { c.Sender = victim.Sender }),
			f.signTransfer(2, victim.Nonce, func(c *content) { c.Sender, c.ValidUntil = victim.Sender, 1 }))
	}
	for index, response := range f.submit(probes...)() {
		require.Equal(t, elementResponse{refusal: []string{"INVALID_SIGNATURE", "WRONG_KEY", "WRONG_KEY"}[index%3]}, response,
			"probe %d", index)
	}
}

func TestForgedVariantsDoNotDiscloseThatANonceIsUnused(t *testing.T) {
	f := newFixture(t)
	var probes []*protocol.Transaction
	for amount := range uint64(10) {
		probes = append(probes, forgeSignature(f.signTransfer(1, 1, func(c *content) { c.Amount += amount })))
	}
	for index, response := range f.submit(probes...)() {
		require.Equal(t, "INVALID_SIGNATURE", response.refusal, "probe %d", index)
	}
}

func TestPendingTransfersThatCannotExecuteGetTheirProofs(t *testing.T) {
	f := newFixture(t)
	deadline := f.source.State.Head().Header.Time.Add(time.Second)
	conflicting := f.signTransfer(1, 1)
	voided := f.signTransfer(2, 1)
	expiring := f.signTransfer(3, 1, func(c *content) { c.ValidUntil = deadline })
	waitForResponses := f.submit(conflicting, voided, expiring)
	body := f.receiveBatches(3)
	winner := f.signTransfer(1, 1, func(c *content) { c.Amount++ })
	f.commitTransactions(winner, f.signTransfer(2, 2), f.signTransfer(2, protocol.NonceWindow+2))
	f.source.AppendBlockAt(deadline+1, body)
	f.deliverBlocks()

	responses := waitForResponses()
	require.Equal(t, winner.ID, responses[0].receipt.TransactionID)
	require.True(t, responses[1].receipt.Voided.Contains(1))
	require.Equal(t, "EXPIRED", responses[2].refusal)
	require.Equal(t, responses, f.submit(conflicting, voided, expiring)())
	response, err := f.GetAccount(f.ctx, &api.GetAccountRequest{Token: f.newToken(3)})
	require.NoError(t, err)
	view, account := f.verifyAccount(response.GetAccountView(), expiring.Sender)
	require.True(t, view.Header.Header.Time > deadline && account.Nonces.IsUnused(1))
}

func TestKeyRotationFlowsThroughSubmitAndKeepsOldResults(t *testing.T) {
	f := newFixture(t)
	account, nextKey := f.source.GetAccount(1), f.network.DeriveKey("next")
	rotation := f.source.SignOperation(account, protocol.NewSetAccountKeysOperation(protocol.AccountKeys{Key: nextKey.PublicKey()}))
	waitForResponses := f.submit(rotation)
	f.commitBatches(1)
	responses := waitForResponses()
	require.Equal(t, "settled", string(lightclient.ClassifyReceipt(rotation, &responses[0].receipt)))
	require.Equal(t, []elementResponse{responses[0], {refusal: "WRONG_KEY"}}, f.submit(rotation, f.signTransfer(1, 1))())
	_, err := f.GetAccount(f.ctx, &api.GetAccountRequest{Token: f.newToken(1)})
	requireRefusal(t, "INVALID_TOKEN", err)
}

func TestOversizeRequestsAreRefused(t *testing.T) {
	f := newFixture(t)
	for _, transactions := range [][][]byte{make([][]byte, api.MaxRequestElements+1), {bytes.Repeat([]byte{1}, api.MaxRequestBytes+100)}} {
		stream, err := f.Submit(f.ctx, &api.SubmitRequest{Transactions: transactions})
		require.NoError(t, err)
		require.False(t, stream.Receive())
		requireRefusal(t, "TOO_LARGE", stream.Err())
	}
}

func TestForgeriesNeitherEnterThePoolNorExcludeTheirAddress(t *testing.T) {
	f := newFixture(t)
	forged := make([]*protocol.Transaction, 1024)
	for index := range forged {
		forged[index] = forgeSignature(f.signTransfer(1, uint64(1+index)))
	}
	isReleased := make(chan struct{})
	f.loop.Post(func(time.Time) { <-isReleased }) // The pool runs on the loop.
	responses := f.submit(forged...)()
	close(isReleased)
	require.Equal(t, "INVALID_SIGNATURE", responses[1023].refusal)

	waitForResponses := f.submit(forged[0], f.signTransfer(1, 1))
	f.commitBatches(1)
	responses = waitForResponses()
	require.Equal(t, "INVALID_SIGNATURE", responses[0].refusal)
	require.Equal(t, protocol.ReceiptDebit, responses[1].receipt.Kind)
}

func TestForgeriesReturnAClientWithResultsToItsOwnShare(t *testing.T) {
	f := newFixture(t)
	var valid, forged []*protocol.Transaction
	for nonce := range uint64(100) {
		valid, forged = append(valid, f.signTransfer(1, 1+nonce)), append(forged, forgeSignature(f.signTransfer(2, 1+nonce)))
	}
	waitForAnswers := f.submit(valid...)
	f.commitBatches(len(valid))
	waitForAnswers()
	f.submit(forged...)() // Its results let these reach the pool.

	isReleased := make(chan struct{})
	defer close(isReleased)
	f.loop.Post(func(time.Time) { <-isReleased })
	require.Equal(t, "INVALID_SIGNATURE", f.submit(forged...)()[0].refusal, "the response must not need the pool's loop")
}

func TestCreditsAreStreamedBeforeAndAfterTheyArrive(t *testing.T) {
	f := newFixture(t)
	remote := f.network.NewChain(t, 1)
	var queries []*api.CreditQuery
	for index := range uint64(3) {
		transfer := remote.SignTransfer(remote.GetAccount(1), f.source.GetAccount(2).Address, 5+index)
		remote.AppendTransactions(transfer)
		queries = append(queries, &api.CreditQuery{SourceShard: 1, OutboxIndex: index, TransactionId: transfer.ID[:]})
	}
	queries[2].TransactionId = queries[0].GetTransactionId()
	watch := func() (*connect.ServerStreamForClient[api.WatchCreditsResponse], error) {
		return f.WatchCredits(f.ctx, &api.WatchCreditsRequest{Credits: queries})
	}
	stream, err := watch()
	require.NoError(t, err)
	require.True(t, stream.Receive())
	require.Empty(t, stream.Msg().GetResults(), "while the shard is stalled the stream sends heartbeats")
	waitForResponses := startCollecting(f, len(queries),
		func() (*connect.ServerStreamForClient[api.WatchCreditsResponse], error) { return stream, nil })
	f.source.ReceiveFrom(remote)
	f.deliverBlocks()

	responses := waitForResponses()
	require.Equal(t, [2]uint64{5, 6}, [2]uint64{responses[0].receipt.Amount, responses[1].receipt.Amount})
	require.Equal(t, "NOT_FOUND", responses[2].refusal, "an outbox index discloses nothing without its ID")
	require.Equal(t, responses, startCollecting(f, len(queries), watch)())

	for expected, query := range map[string]*api.CreditQuery{
		"UNKNOWN_SHARD": {SourceShard: 1<<16 + 1},
		"WRONG_SHARD":   {},
		"MALFORMED":     {SourceShard: 1},
	} {
		queries[0] = query
		stream, err := watch()
		require.NoError(t, err)
		require.False(t, stream.Receive())
		requireRefusal(t, expected, stream.Err())
	}
}

func TestStuckReaderDelaysNeitherBlocksNorOtherClients(t *testing.T) {
	f := newFixture(t)
	isBlocked, finished := make(chan struct{}), make(chan error)
	transactions := []*protocol.Transaction{f.signTransfer(1, 1), f.signTransfer(1, 2)}
	ctx := httplimit.WithClient(f.ctx, new(httplimit.Client))
	stuck, err := f.service.submissions.Submit(ctx, [][]byte{transactions[0].Bytes(), transactions[1].Bytes()}, submission.Options{
		SendMessage: func([]*api.Refusal, []*api.ProvenReceipts) error {
			close(isBlocked)
			<-f.ctx.Done()
			return f.ctx.Err()
		},
	})
	require.NoError(t, err)
	go func() { finished <- streamOutcomes(ctx, stuck, testTimeout, f.ctx.Err) }()
	t.Cleanup(func() { require.Error(t, <-finished) })
	body := f.receiveBatches(2)
	f.commitTransactions(transactions[0])
	<-isBlocked
	waitForResponses := f.submit(transactions[1])
	f.source.AppendBlock(body)
	f.deliverBlocks()
	require.Equal(t, transactions[1].ID, waitForResponses()[0].receipt.TransactionID)
}
