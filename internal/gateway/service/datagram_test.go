package service

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/gateway/datagramserver"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/ticket"
	"github.com/nalora/nalora/internal/gateway/waiting"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// datagramFixture is a fixture that also serves datagrams, on all addresses of the loopback interface.
type datagramFixture struct {
	*fixture
	keyring *ticket.Keyring
	port    int

	isLagging atomic.Bool
}

func newDatagramFixture(t *testing.T, tableBytes int64, changes ...func(*ledgertest.Options)) *datagramFixture {
	return serveDatagrams(newFixture(t, changes...), tableBytes)
}

func serveDatagrams(inner *fixture, tableBytes int64) *datagramFixture {
	f, t := &datagramFixture{fixture: inner}, inner.t
	limiter, err := httplimit.New(httplimit.Config{CoreCount: 2})
	require.NoError(t, err)
	f.keyring, err = ticket.Open(time.Now(), filepath.Join(t.TempDir(), "keys"))
	require.NoError(t, err)
	table := waiting.New(waiting.Config{
		Follower: f.service.config.Follower, Submissions: f.service.submissions, FindEpochEnd: f.service.FindEpochEnd,
		CapacityBytes: tableBytes, CoreCount: 2,
	})
	server, err := datagramserver.Listen(f.ctx, ":0", datagramserver.Config{
		Shard: f.service, Follower: f.service.config.Follower, Table: table, Submissions: f.service.submissions, Errors: f.service.errors,
		Limiter: limiter, Keyring: f.keyring, GetListSequence: func() uint64 { return 7 }, CoreCount: 2,
		Registerer: prometheus.NewRegistry(), IsLagging: f.isLagging.Load,
	})
	require.NoError(t, err)
	f.port = server.GetAddress().Port
	ctx, cancel := context.WithCancel(f.ctx)
	var running sync.WaitGroup
	running.Go(func() { server.Run(ctx) })
	t.Cleanup(func() { cancel(); running.Wait(); table.Close(); require.NoError(t, limiter.Close()) })
	return f
}

// phone is one exchange on one socket.
type phone struct {
	f         *datagramFixture
	socket    net.Conn
	grant     datagram.Grant
	id        datagram.ExchangeID
	request   datagram.Request
	byteCount int // Received.
}

// dialSocket uses another address than the interface's first on Linux, so a reply from the wrong one would not arrive.
func (f *datagramFixture) dialSocket() net.Conn {
	address := net.IPv4(127, 0, 0, 1)
	if runtime.GOOS == "linux" {
		address = net.IPv4(127, 0, 0, 9)
	}
	socket, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: address, Port: f.port})
	require.NoError(f.t, err)
	require.NoError(f.t, socket.SetDeadline(time.Now().Add(testTimeout)))
	f.t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func (f *datagramFixture) issueGrant(origin string) datagram.Grant {
	now := time.Now()
	return f.keyring.IssueGrant(now, ticket.Session{Origin: netip.MustParseAddr(origin), StartedAt: protocol.NewTimestamp(now)})
}

func (f *datagramFixture) newPhone(request datagram.Request) *phone {
	p := &phone{f: f, socket: f.dialSocket(), grant: f.issueGrant("192.0.2.1"), request: request}
	rand.Read(p.id[:])
	return p
}

func newTransferRequest(transaction *protocol.Transaction) datagram.Request {
	return datagram.Request{Transfer: &single.TransferRequest{Transaction: transaction.Bytes()}}
}

func (p *phone) sendRequest() []byte {
	p.request.Counter++
	packet, err := datagram.SealRequest(&p.grant, &p.id, &p.request)
	require.NoError(p.f.t, err)
	_, err = p.socket.Write(packet)
	require.NoError(p.f.t, err)
	return packet
}

func (p *phone) readReply() (*datagram.Reply, error) {
	assembler, packet := datagram.NewAssembler(&p.grant.Keys.Reply, p.id), make([]byte, 2*datagram.PacketBytes)
	for {
		count, err := p.socket.Read(packet)
		require.NoError(p.f.t, err)
		p.byteCount += count
		if reply, err := assembler.AddPacket(packet[:count]); reply != nil || err != nil {
			return reply, err
		}
	}
}

func (p *phone) requireReply(stage datagram.Stage) (reply *datagram.Reply, messages []*single.Message) {
	reply, err := p.readReply()
	require.NoError(p.f.t, err)
	require.Equal(p.f.t, stage, reply.Stage)
	for _, encoded := range reply.Messages {
		messages = append(messages, &single.Message{})
		require.NoError(p.f.t, codec.Decode(encoded, messages[len(messages)-1]))
	}
	return reply, messages
}

func (p *phone) requireReceipt(stage datagram.Stage) protocol.Receipt {
	_, messages := p.requireReply(stage)
	return p.f.verifyReceipts(messages[len(messages)-1].Receipt)[0]
}

// skipReplies reads count replies of one datagram each, of any exchange.
func (p *phone) skipReplies(count int) {
	for range count {
		_, err := p.socket.Read(make([]byte, datagram.PacketBytes))
		require.NoError(p.f.t, err)
	}
}

// requireWaiting repeats the request, and returns the gateway's confirmation.
func (p *phone) requireWaiting() *datagram.Reply {
	p.sendRequest()
	reply, _ := p.requireReply(datagram.StageWaiting)
	return reply
}

func TestOneDatagramGetsItsResultAndAWorkingTicket(t *testing.T) {
	f := newDatagramFixture(t, 1<<20)
	transfer := f.signTransfer(1, 1)
	first := f.newPhone(newTransferRequest(transfer))
	first.sendRequest()
	f.commitBatches(1)
	reply, messages := first.requireReply(datagram.StageFinal)
	require.Equal(t, transfer.ID, f.verifyReceipts(messages[0].Receipt)[0].TransactionID)
	require.EqualValues(t, 7, reply.ListSequence)
	require.NotEqual(t, first.grant.Keys, reply.Grant.Keys)

	for _, isCached := range []bool{true, false} { // A repeat after a lost push.
		if !isCached {
			f.service.cache.Clear()
		}
		repeat := f.newPhone(newTransferRequest(transfer))
		repeat.grant = reply.Grant
		repeat.sendRequest()
		require.Equal(t, transfer.ID, repeat.requireReceipt(datagram.StageFinal).TransactionID)
	}
}

func TestInvalidDatagramRequestsGetTheirRefusal(t *testing.T) {
	f := newDatagramFixture(t, 1<<20)
	for expected, request := range map[api.RefusalCode]datagram.Request{
		api.RefusalCode_REFUSAL_CODE_MALFORMED:         {Transfer: &single.TransferRequest{Transaction: []byte("no transaction")}},
		api.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE: newTransferRequest(f.signTransfer(1, 1).AttachSignature(protocol.Signature{})),
		api.RefusalCode_REFUSAL_CODE_WRONG_KEY:         newTransferRequest(f.signTransfer(1, 2).Sign(f.source.GetAccount(2).Key)),
		api.RefusalCode_REFUSAL_CODE_UNKNOWN_SHARD:     {Credit: &single.CreditQuery{Source: 99}},
	} {
		p := f.newPhone(request)
		p.sendRequest()
		_, messages := p.requireReply(datagram.StageFinal)
		require.EqualValues(t, expected, messages[0].Refusal.CodeNumber)
	}
	stranger := f.newPhone(newTransferRequest(f.signTransfer(1, 3)))
	stranger.grant.Ticket[10]++
	stranger.sendRequest()
	_, err := stranger.readReply()
	require.ErrorIs(t, err, datagram.ErrRejected)
}

func TestAccountIsReadByDatagramOnlyWithAValidTokenOfItsKey(t *testing.T) {
	f := newDatagramFixture(t, 1<<20)
	owner := f.source.GetAccount(1)
	newQuery := func(change func(*datagram.AccountQuery)) datagram.Request {
		query := &datagram.AccountQuery{Token: *protocol.NewReadToken(f.newGrant(owner, protocol.ScopeBalance), owner.Key)}
		change(query)
		return datagram.Request{Account: query}
	}
	const invalidToken = api.RefusalCode_REFUSAL_CODE_INVALID_TOKEN
	tests := []struct {
		change   func(*datagram.AccountQuery)
		expected api.RefusalCode
	}{
		{func(*datagram.AccountQuery) {}, 0},
		{func(query *datagram.AccountQuery) { query.Token.Signature[3]++ }, invalidToken},
		{func(query *datagram.AccountQuery) {
			query.Token = *protocol.NewReadToken(query.Token.ReadGrant, f.source.GetAccount(2).Key)
		}, invalidToken},
		{func(query *datagram.AccountQuery) {
			query.Token.ExpiresAt = 1
			query.Token = *protocol.NewReadToken(query.Token.ReadGrant, owner.Key)
		}, invalidToken},
		{func(query *datagram.AccountQuery) { query.Token.Address.Shard = 1 }, api.RefusalCode_REFUSAL_CODE_WRONG_SHARD},
		{func(query *datagram.AccountQuery) { query.MinHeight = 1000 }, api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP},
		{func(query *datagram.AccountQuery) { query.CheckpointHeight = f.appliedHeight }, 0},
	}
	var phones []*phone
	for _, test := range tests {
		phones = append(phones, f.newPhone(newQuery(test.change)))
	}
	for _, p := range phones { // They share groups.
		p.sendRequest()
	}
	for index, test := range tests {
		if reply, messages := phones[index].requireReply(datagram.StageFinal); test.expected != 0 {
			require.Empty(t, reply.AccountView)
			require.EqualValues(t, test.expected, messages[0].Refusal.CodeNumber, index)
		} else {
			_, account := f.verifyAccount(reply.AccountView, owner.Address)
			require.Positive(t, account.Balance)
		}
	}
}

func TestGatewayWithSlowResultsConfirmsEachRequestAtOnce(t *testing.T) {
	const slowCount = 16
	f := newDatagramFixture(t, 1<<20)
	for nonce := range uint64(slowCount) {
		p := f.newPhone(newTransferRequest(f.signTransfer(1, nonce+1)))
		p.sendRequest()
		p.requireWaiting()
	}
	p := f.newPhone(newTransferRequest(f.signTransfer(2, 1)))
	p.requireWaiting()
}

func TestLaggingGatewayRefusesOnlyTheFirstAttemptOfATransfer(t *testing.T) {
	f := newDatagramFixture(t, 1<<20)
	f.isLagging.Store(true)
	transfer := f.signTransfer(1, 1)
	first := f.newPhone(newTransferRequest(transfer))
	first.sendRequest()
	_, messages := first.requireReply(datagram.StageFinal)
	require.EqualValues(t, api.RefusalCode_REFUSAL_CODE_OVERLOADED, messages[0].Refusal.CodeNumber)
	deferred := f.newPhone(newTransferRequest(transfer))
	deferred.request.IsDeferred = true
	deferred.sendRequest()
	f.commitBatches(1)
	require.Equal(t, transfer.ID, deferred.requireReceipt(datagram.StageFinal).TransactionID)
}

func TestLaggingGatewayThatGetsRefusedTransfersRedirectsNone(t *testing.T) {
	const deferredCount = 8
	f := newDatagramFixture(t, 1<<20)
	f.isLagging.Store(true)
	for nonce := range uint64(deferredCount + 1) {
		transfer := f.signTransfer(1, nonce+1)
		f.commitTransactions(transfer)
		p := f.newPhone(newTransferRequest(transfer))
		p.request.IsDeferred = nonce < deferredCount
		p.sendRequest()
		require.Equal(t, transfer.ID, p.requireReceipt(datagram.StageFinal).TransactionID)
	}
}

func TestOnlyARisingCounterOfTheSameKeyMovesThePush(t *testing.T) {
	f := newDatagramFixture(t, 1<<20)
	transfer := f.signTransfer(1, 1)
	p := f.newPhone(newTransferRequest(transfer))
	p.sendRequest()
	body := f.receiveBatches(1)
	p.socket = f.dialSocket() // The phone's address changes.
	p.requireWaiting()
	captured, err := datagram.SealRequest(&p.grant, &p.id, &p.request) // Its nonce is new, so only its counter is stale.
	require.NoError(t, err)

	attacker := f.newPhone(datagram.Request{Counter: 100, Credit: &single.CreditQuery{Source: 1, OutboxIndex: 9}})
	attacker.id = p.id
	_, err = attacker.socket.Write(captured)
	require.NoError(t, err)
	attacker.requireWaiting() // It follows the replay on the same socket, and would not decrypt after a reply to that.
	f.source.AppendBlock(body)
	f.deliverBlocks()
	require.Equal(t, transfer.ID, p.requireReceipt(datagram.StageFinal).TransactionID)
}

// TestReplayOfAFinishedExchangeStartsNoOther protects the share of the ticket's origin, which pays for each exchange.
func TestReplayOfAFinishedExchangeStartsNoOther(t *testing.T) {
	f := newDatagramFixture(t, 1<<20)
	p := f.newPhone(datagram.Request{Credit: &single.CreditQuery{Source: 99}})
	captured := p.sendRequest()
	p.requireReply(datagram.StageFinal)

	observer := f.newPhone(datagram.Request{Counter: 1, Credit: &single.CreditQuery{Source: 1, OutboxIndex: 9}})
	_, err := observer.socket.Write(captured)
	require.NoError(t, err)
	observer.requireWaiting() // It follows the replay on the same socket, and would not decrypt after a reply to that.
}

func TestAddressGetsThreeTimesItsBytesUntilItEchoesItsOwnToken(t *testing.T) {
	f := newDatagramFixture(t, 1<<20)
	credit := make([]byte, 10*datagram.PacketBytes)
	f.service.config.FetchCredit = func(context.Context, *protocol.Receipt) ([]byte, error) { return credit, nil }
	transfer := f.signTransfer(1, 1, func(c *content) { c.Recipient.Shard = 1 })
	f.commitTransactions(transfer)
	p := f.newPhone(newTransferRequest(transfer))
	requestCredit := func() *datagram.Reply {
		p.sendRequest()
		if !p.request.HasResult {
			require.Equal(t, transfer.ID, p.requireReceipt(datagram.StageDebited).TransactionID)
			p.request.HasResult = true
		}
		reply, err := p.readReply()
		require.NoError(t, err)
		return reply
	}
	reply := requestCredit()
	require.True(t, reply.NeedsToken && reply.Stage == datagram.StageWaiting && reply.Messages == nil)
	require.LessOrEqual(t, p.byteCount, datagram.AmplificationFactor*datagram.PacketBytes)

	owner := p.socket
	p.request.AddressToken, p.request.Counter, p.socket, p.byteCount = reply.AddressToken, 0, f.dialSocket(), 0
	require.True(t, requestCredit().NeedsToken, "the token is that of another port")
	require.LessOrEqual(t, p.byteCount, datagram.AmplificationFactor*datagram.PacketBytes)

	p.request.Counter, p.socket = 0, owner
	reply = requestCredit()
	require.Equal(t, datagram.StageCredited, reply.Stage)
	require.Greater(t, len(reply.Messages[0]), len(credit))
}

func TestLostDebitIsSentAgainWhileItsCreditIsPending(t *testing.T) {
	f, isCredited := newDatagramFixture(t, 1<<20), make(chan struct{})
	f.service.config.FetchCredit = func(context.Context, *protocol.Receipt) ([]byte, error) { <-isCredited; return nil, context.Canceled }
	transfer := f.signTransfer(1, 1, func(c *content) { c.Recipient.Shard = 1 })
	f.commitTransactions(transfer)
	p := f.newPhone(newTransferRequest(transfer))
	for range 2 {
		p.sendRequest()
		require.Equal(t, transfer.ID, p.requireReceipt(datagram.StageDebited).TransactionID)
	}
	p.request.HasResult = true
	p.requireWaiting()
	close(isCredited)
	_, messages := p.requireReply(datagram.StageCredited)
	require.Empty(t, messages, "the phone asks the destination")
}

func TestEndOfAStallPushesTheResultTheChainAndTheWitnessesHash(t *testing.T) {
	f := newDatagramFixture(t, 1<<20, func(options *ledgertest.Options) {
		options.EpochDuration, options.Time = time.Minute, protocol.NewTimestamp(time.Now().Add(-2*time.Minute))
	})
	trusted := f.source.State.Head().Committee.Document
	f.health.Store(newStallSummary(f.appliedHeight))
	transfer := f.signTransfer(1, 1)
	payer := f.newPhone(newTransferRequest(transfer))
	watcher := f.newPhone(datagram.Request{Watch: &datagram.Watch{Height: f.appliedHeight}})
	payer.sendRequest()
	report, messages := payer.requireReply(datagram.StageWaiting)
	require.True(t, report.NeedsToken && messages[0].Stall.Height == f.appliedHeight)
	payer.request.AddressToken, payer.request.NextEpoch = report.AddressToken, 1
	require.False(t, payer.requireWaiting().NeedsToken)
	watcher.requireWaiting()

	f.commitTransactions()
	watcher.requireWaiting() // The epoch is overdue, and a block from before the stall has not closed it.
	f.source.CloseEpoch()
	closingHash := f.source.State.Head().Hash
	f.commitBatches(1)
	reply, _ := watcher.requireReply(datagram.StageFinal)
	require.Equal(t, closingHash, *reply.Notice.ClosingHash)
	_, messages = payer.requireReply(datagram.StageFinal)
	var chain protocol.Chain
	require.NoError(t, codec.Decode(messages[0].Resumption.Chain, &chain))
	_, _, err := chain.Verify(f.network.ID, &trusted, 1, protocol.ChainHops)
	require.NoError(t, err)
	require.Equal(t, transfer.ID, f.verifyReceipts(messages[1].Receipt)[0].TransactionID)
}

func TestStatementOfAnOpenEpochNamesTheNetworkAndTheShard(t *testing.T) {
	f := newDatagramFixture(t, 1<<20)
	for epoch, expected := range []string{protocol.FormatOpenEpoch(f.network.ID, 0, 0), ""} {
		asking := f.newPhone(datagram.Request{Watch: &datagram.Watch{Epoch: uint64(epoch)}})
		asking.sendRequest()
		reply, _ := asking.requireReply(datagram.StageFinal)
		require.Equal(t, expected, reply.OpenEpoch)
	}
}

func TestOneOriginCannotFillTheTable(t *testing.T) {
	f := newDatagramFixture(t, 16<<10)
	hog := f.newPhone(datagram.Request{Counter: 1, Credit: &single.CreditQuery{Source: 1, OutboxIndex: 9}})
	for reply := new(datagram.Reply); reply.Stage == datagram.StageWaiting; {
		rand.Read(hog.id[:])
		hog.sendRequest()
		reply, _ = hog.readReply()
		hog.grant = reply.Grant // A renewed ticket has the same share.
	}
	transfer := f.signTransfer(1, 1)
	p := f.newPhone(newTransferRequest(transfer))
	p.grant = f.issueGrant("192.0.2.2")
	p.sendRequest()
	f.commitBatches(1)
	require.Equal(t, transfer.ID, p.requireReceipt(datagram.StageFinal).TransactionID)
}

func TestWaitingExchangesNeedNoGoroutineAndAboutTheirCharge(t *testing.T) {
	const count, sampleCount, groupCount = 1000, 5, 50
	for _, charge := range []uint64{waiting.TransferBytes, waiting.CreditBytes, waiting.WatchBytes} {
		f := serveDatagrams(newFixtureWithVerifiers(t, 0).catchUp(), 64<<20) // A running signature check holds megabytes.
		p := f.newPhone(datagram.Request{})
		goroutineCount, before := runtime.NumGoroutine(), measureLiveBytes()
		var samples []uint64
		for index := range uint64(sampleCount * count) {
			switch charge {
			case waiting.TransferBytes:
				p.request = newTransferRequest(f.signTransfer(int(index%6), index+1))
			case waiting.CreditBytes:
				p.request = datagram.Request{Credit: &single.CreditQuery{Source: 1, OutboxIndex: index}}
			default:
				p.request = datagram.Request{Watch: &datagram.Watch{Height: f.appliedHeight}}
			}
			rand.Read(p.id[:])
			p.request.Counter, p.grant = 1, f.issueGrant(fmt.Sprint("192.0.2.", index%8))
			if p.sendRequest(); (index+1)%groupCount == 0 {
				p.skipReplies(groupCount)
			}
			if (index+1)%count == 0 {
				f.runOnLoop(func(time.Time) {})
				after := measureLiveBytes()
				samples, before = append(samples, (after-before)/count), after
			}
		}
		slices.Sort(samples) // Some include a buffer of fixed size.
		bytesEach := samples[sampleCount/2]
		t.Logf("an exchange with a charge of %d bytes takes %d", charge, bytesEach)
		require.InDelta(t, charge, bytesEach, float64(charge/4))
		require.Less(t, runtime.NumGoroutine(), goroutineCount+50)
	}
}

func measureLiveBytes() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}
