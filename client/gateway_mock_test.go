package client_test

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const mockPageEntries = 7

// gatewayFault is the misbehaviour of a mockGateway. The zero value is none.
type gatewayFault struct {
	hasExpiredEntries   bool                  // A page is only its last entry, with the account in place of a receipt proof.
	expiredCount        uint64                // Refuses to stream an account's entries up to this sequence number.
	isPaused            bool                  // Sends no response.
	isWithholding       bool                  // Sends only heartbeats on result streams, and no entries on a feed.
	refusal             *api.Refusal          // The response to each element of a result stream.
	resultRefusal       *api.Refusal          // Is a refusal that leaves the reads intact.
	laggingView         *protocol.AccountView // The response to GetAccount.
	laggingTariff       []byte                // The response to GetTariff.
	omitsTariff         bool                  // GetAccount ignores WithTariff.
	submitBody          []byte                // Is the whole body of each response to Submit.
	resultDelay         time.Duration         // Precedes each message with results.
	entryDelay          time.Duration         // Precedes each page, which then has one entry.
	proofInterval       time.Duration         // Is announced by a feed, and follows each of its proofs.
	feedRefusal         *api.Refusal          // The response to StreamEntries.
	keyDelay            time.Duration         // Precedes each page of payment keys.
	dateOffset          time.Duration         // Is added to the Date header.
	announcement        string                // Replaces the sequence number of the gateway list in each response.
	replaysList         bool                  // Serves its gateway list whatever the client knows.
	lacksRelay          bool                  // Ends the response to a single transfer after its debit.
	hasLateCommittee    bool                  // Sends the peer committee with the credit of a single transfer, and not with its debit.
	lacksKeys           bool                  // Refuses ListPaymentKeys with HISTORY_INCOMPLETE.
	lacksReceipts       bool                  // Refuses each lookup of a receipt with HISTORY_INCOMPLETE.
	lacksOldBlocks      bool                  // Refuses a stale point with HISTORY_INCOMPLETE.
	reportInterval      time.Duration         // If not 0, it separates the stall reports that a single request gets in a stall.
	claimsStall         bool                  // Sends those reports without a stall too, with a forged proof.
	lacksStallProof     bool                  // Sends none of them.
	stallProofAge       time.Duration         // Of the statements in each report.
	replaysStallProof   bool                  // Repeats its last report after the stall.
	witnessDelay        time.Duration         // If not 0, a resumption with this delay precedes a transfer's result in a new epoch.
	releasesRequests    bool                  // Ends a response a second after its first report.
	refusesAfterRelease bool                  // Ends it with PENDING.
	archiveHeight       uint64                // A receipt below it takes archiveDelay, which starts again with each request.
	archiveDelay        time.Duration
	censoredNonce       uint64 // If not 0, a transaction with this nonce gets no result, and does not enter the pool.
	refusesWatches      bool
	refusesExchanges    bool
	isHalfDuplex        bool          // Responds to Exchange only after the end of its requests, as some proxies do.
	exchangeRefusal     error         // Ends an exchange at its next request.
	exchangeDelay       time.Duration // Precedes the handling of an exchange.
	claimsResumption    bool          // Responds to a watch at once, with status 200.
	claimsArchive       bool          // Refuses every element of a request with skip_archive, and withholds the results of any other.
	keyLink             *mockLink     // If not nil, it carries each page of payment keys.
	alterKeys           func([]byte) []byte
	alterProof          func(*api.ProvenReceipts)
	selectEntries       func([]receiptLocation) []receiptLocation
}

type mockGateway struct {
	feedCount atomic.Int64 // Of all calls to StreamEntries.
	api.UnimplementedGatewayServiceHandler
	shard            *mockShard
	name             string
	listener         *pipeListener
	server           *http.Server
	fault            atomic.Pointer[gatewayFault]
	network          *mockNetwork
	openRequestCount atomic.Int64
	requestCount     atomic.Int64 // Like openRequestCount, it excludes watches.
	watchCount       atomic.Int64
	streamCount      atomic.Int64 // Each request of an exchange counts as one.
	exchangeCount    atomic.Int64
	submitCount      atomic.Int64
	streamTimes      []time.Time  // The lock of shard guards it.
	elementCount     atomic.Int64 // In all requests for result streams.
	list             atomic.Pointer[protocol.GatewayList]
	archiveReadyAt   atomic.Pointer[time.Time] // Of the lookup that refuseUntilRead has started.
	listRequestCount atomic.Int64
	listedKeyCount   atomic.Int64 // In all requests for payment keys.
}

func (g *mockGateway) getFault() gatewayFault {
	if fault := g.fault.Load(); fault != nil {
		return *fault
	}
	return gatewayFault{}
}

func (g *mockGateway) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(api.NewGatewayServiceHandler(g))
	g.shard.RegisterChainHandlers(mux)
	mux.HandleFunc(single.TransferPath, g.serveTransfer)
	mux.HandleFunc(single.CreditsPath, g.serveCredits)
	mux.HandleFunc(protocol.GatewayListPath(g.network.ID), g.serveList)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Date", time.Now().Add(g.getFault().dateOffset).UTC().Format(http.TimeFormat))
		sequence := strconv.FormatUint(g.list.Load().GetSequence(), 10)
		writer.Header().Set(protocol.GatewayListHTTPHeader, cmp.Or(g.getFault().announcement, sequence))
		if g.getFault().isPaused || g.getFault().isHalfDuplex && request.URL.Path == api.GatewayServiceExchangeProcedure {
			_, _ = io.Copy(io.Discard, request.Body) // An HTTP/1.1 server notices a disconnection only after the body.
			<-request.Context().Done()
			return
		}
		if request.URL.Path == single.WatchPath {
			g.serveWatch(writer, request)
			return
		}
		g.requestCount.Add(1)
		g.openRequestCount.Add(1)
		defer g.openRequestCount.Add(-1)
		isSubmission := request.URL.Path == api.GatewayServiceSubmitProcedure || request.URL.Path == single.TransferPath
		if body := g.getFault().submitBody; body != nil && isSubmission {
			g.streamCount.Add(1)
			writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
			_, _ = writer.Write(body)
			return
		}
		mux.ServeHTTP(writer, request)
	})
}

// runLocked calls function once under the shard's lock.
func (g *mockGateway) runLocked(ctx context.Context, function func()) {
	_ = g.shard.WaitUntil(ctx, func() bool { function(); return true })
}

// streamResults calls findResult for each unresolved element after each block.
func (g *mockGateway) streamResults(ctx context.Context, count int, send func([]*api.Refusal, []*api.ProvenReceipts) error,
	findResult func(index uint32) (receiptLocation, *api.Refusal),
) error {
	g.streamCount.Add(1)
	g.runLocked(ctx, func() { g.streamTimes = append(g.streamTimes, time.Now()) })
	g.elementCount.Add(int64(count))
	fault, unresolved := g.getFault(), make([]uint32, count)
	for index := range unresolved {
		unresolved[index] = uint32(index)
	}
	for fault.isWithholding && send(nil, nil) == nil {
		time.Sleep(100 * time.Millisecond)
	}
	if refusal := cmp.Or(fault.refusal, fault.resultRefusal); refusal != nil {
		return send([]*api.Refusal{
			{Code: refusal.GetCode(), RetryAfterMs: refusal.GetRetryAfterMs(), Indexes: unresolved},
		}, nil)
	}
	for len(unresolved) > 0 && !fault.isWithholding {
		var refusals []*api.Refusal
		var results []*api.ProvenReceipts
		err := g.shard.WaitUntil(ctx, func() bool {
			blocks := map[uint64]map[uint64][]uint32{} // Element indexes by height and receipt index.
			unresolved = slices.DeleteFunc(unresolved, func(index uint32) bool {
				location, refusal := findResult(index)
				if refusal != nil {
					refusal.Indexes, refusals = []uint32{index}, append(refusals, refusal)
				} else if location.Receipt != nil {
					if blocks[location.height] == nil {
						blocks[location.height] = map[uint64][]uint32{}
					}
					blocks[location.height][location.index] = append(blocks[location.height][location.index], index)
				}
				return refusal != nil || location.Receipt != nil
			})
			for height, elements := range blocks {
				results = append(results, g.proveElements(height, elements))
			}
			return len(refusals)+len(results) > 0
		})
		if err == nil {
			time.Sleep(fault.resultDelay)
			err = send(refusals, results)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (g *mockGateway) proveElements(height uint64, elements map[uint64][]uint32) *api.ProvenReceipts {
	receiptIndexes := slices.Sorted(maps.Keys(elements))
	proven := &api.ProvenReceipts{ReceiptProof: codec.Encode(g.shard.Chain.ProveReceipts(height, receiptIndexes...))}
	for position, receiptIndex := range receiptIndexes {
		for _, index := range elements[receiptIndex] {
			proven.Indexes = append(proven.Indexes, index)
			proven.ReceiptPositions = append(proven.ReceiptPositions, uint32(position))
		}
	}
	if alterProof := g.getFault().alterProof; alterProof != nil {
		alterProof(proven)
	}
	return proven
}

func (g *mockGateway) Submit(ctx context.Context, request *api.SubmitRequest, stream *connect.ServerStream[api.SubmitResponse]) error {
	g.submitCount.Add(1)
	return g.serveSubmission(ctx, request, stream.Send)
}

func (g *mockGateway) serveSubmission(ctx context.Context, request *api.SubmitRequest, send func(*api.SubmitResponse) error) error {
	if isHandled, err := g.delayArchivedResults(ctx, request, send); isHandled {
		return err
	}
	return g.submitTransactions(ctx, request.GetTransactions(), func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
		return send(&api.SubmitResponse{Refusals: refusals, Results: results})
	})
}

func (g *mockGateway) submitTransactions(
	ctx context.Context, encodings [][]byte, send func([]*api.Refusal, []*api.ProvenReceipts) error,
) error {
	transactions := make([]*protocol.Transaction, len(encodings))
	for index, encoded := range encodings {
		transactions[index] = &protocol.Transaction{}
		if err := codec.Decode(encoded, transactions[index]); err != nil {
			return err
		}
	}
	invalidIndexes := protocol.FindInvalidSignatures(transactions)
	isPooled := make([]bool, len(transactions))
	return g.streamResults(ctx, len(transactions), send, func(index uint32) (receiptLocation, *api.Refusal) {
		transaction, state := transactions[index], g.shard.Chain.State
		location := g.shard.findConsumer(transaction)
		switch err := state.CheckTransaction(transaction, state.Head().Header.Time); {
		case slices.Contains(invalidIndexes, int(index)):
			return receiptLocation{}, api.NewRefusal(api.RefusalCode_REFUSAL_CODE_INVALID_SIGNATURE, "invalid signature")
		case transaction.Nonce != 0 && transaction.Nonce == g.getFault().censoredNonce:
			return receiptLocation{}, nil
		case location.Receipt != nil:
		case errors.Is(err, ledger.ErrExpired):
			return location, api.NewRefusal(api.RefusalCode_REFUSAL_CODE_EXPIRED, "%v", err)
		case errors.Is(err, ledger.ErrStalePoint):
			if g.getFault().lacksOldBlocks {
				return location, api.NewRefusal(api.RefusalCode_REFUSAL_CODE_HISTORY_INCOMPLETE, "%v", err)
			}
			return location, api.NewRefusal(api.RefusalCode_REFUSAL_CODE_STALE_POINT, "%v", err)
		case errors.Is(err, ledger.ErrFuturePoint):
			return location, api.NewRefusal(api.RefusalCode_REFUSAL_CODE_NOT_CAUGHT_UP, "%v", err)
		case errors.Is(err, ledger.ErrFeeAboveLimit):
			return location, api.NewRefusal(api.RefusalCode_REFUSAL_CODE_FEE_ABOVE_LIMIT, "%v", err)
		case errors.Is(err, ledger.ErrUnknownSender):
			return location, api.NewRefusal(api.RefusalCode_REFUSAL_CODE_UNKNOWN_SENDER, "%v", err)
		case err != nil:
			return location, api.NewRefusal(api.RefusalCode_REFUSAL_CODE_WRONG_KEY, "%v", err)
		case !isPooled[index]:
			isPooled[index], g.shard.pool = true, append(g.shard.pool, transaction)
		}
		return location, nil
	})
}

func (g *mockGateway) WatchCredits(
	ctx context.Context, request *api.WatchCreditsRequest, stream *connect.ServerStream[api.WatchCreditsResponse],
) error {
	return g.watchCredits(ctx, request.GetCredits(), func(refusals []*api.Refusal, results []*api.ProvenReceipts) error {
		return stream.Send(&api.WatchCreditsResponse{Refusals: refusals, Results: results})
	})
}

func (g *mockGateway) watchCredits(
	ctx context.Context, queries []*api.CreditQuery, send func([]*api.Refusal, []*api.ProvenReceipts) error,
) error {
	return g.streamResults(ctx, len(queries), send, func(index uint32) (receiptLocation, *api.Refusal) {
		return g.shard.byID[protocol.Hash(queries[index].GetTransactionId())], nil
	})
}

func (g *mockGateway) proveReceipt(ctx context.Context, findReceipt func() receiptLocation) (proof []byte, err error) {
	if g.getFault().lacksReceipts {
		return nil, (&api.Refusal{Code: api.RefusalCode_REFUSAL_CODE_HISTORY_INCOMPLETE}).BuildError()
	}
	err = api.NewRefusal(api.RefusalCode_REFUSAL_CODE_NOT_FOUND, "not found").BuildError()
	g.runLocked(ctx, func() {
		if location := findReceipt(); location.Receipt != nil {
			proof = g.proveElements(location.height, map[uint64][]uint32{location.index: nil}).GetReceiptProof()
			err = nil
		}
	})
	return proof, err
}

func (g *mockGateway) GetReceipt(ctx context.Context, request *api.GetReceiptRequest) (*api.GetReceiptResponse, error) {
	var id protocol.Hash
	_ = id.UnmarshalText([]byte(request.GetTransactionId()))
	proof, err := g.proveReceipt(ctx, func() receiptLocation { return g.shard.byID[id] })
	return &api.GetReceiptResponse{ReceiptProof: proof}, err
}

// authorizeToken returns the account of a valid token.
func (g *mockGateway) authorizeToken(
	ctx context.Context, encoded []byte, scope protocol.Scope, checkpointHeight uint64,
) (*protocol.ReadToken, *protocol.AccountView, error) {
	token := &protocol.ReadToken{}
	if codec.Decode(encoded, token) == nil && token.Verify(g.shard.Chain.Network.ID, time.Now(), scope) == nil {
		if view, err := g.shard.FetchAccount(ctx, token, checkpointHeight, 0); err == nil {
			return token, view, nil
		}
	}
	return nil, nil, api.NewRefusal(api.RefusalCode_REFUSAL_CODE_INVALID_TOKEN, "invalid token").BuildError()
}

func (g *mockGateway) GetNonceReceipt(ctx context.Context, request *api.GetNonceReceiptRequest) (*api.GetNonceReceiptResponse, error) {
	token, _, err := g.authorizeToken(ctx, request.GetToken(), protocol.ScopeHistory, 0)
	if err != nil {
		return nil, err
	}
	proof, err := g.proveReceipt(ctx, func() receiptLocation { return g.shard.byNonce[nonceKey{token.Address, request.GetNonce()}] })
	return &api.GetNonceReceiptResponse{ReceiptProof: proof}, err
}

func (g *mockGateway) GetAccount(ctx context.Context, request *api.GetAccountRequest) (*api.GetAccountResponse, error) {
	if refusal := g.getFault().refusal; refusal != nil {
		return nil, refusal.BuildError()
	}
	_, view, err := g.authorizeToken(ctx, request.GetToken(), protocol.ScopeBalance, request.GetCheckpointHeight())
	if err != nil {
		return nil, err
	}
	response := &api.GetAccountResponse{AccountView: codec.Encode(cmp.Or(g.getFault().laggingView, view))}
	if request.GetWithTariff() && !g.getFault().omitsTariff {
		tariff, _ := g.GetTariff(ctx, nil)
		response.TariffProof = tariff.GetTariffProof()
	}
	return response, nil
}

func (g *mockGateway) GetStatus(ctx context.Context, _ *api.GetStatusRequest) (*api.GetStatusResponse, error) {
	header, err := g.shard.FetchHeader(ctx)
	return &api.GetStatusResponse{CertifiedHeader: codec.Encode(header)}, err
}

func (g *mockGateway) GetPeerCommittee(ctx context.Context, request *api.GetPeerCommitteeRequest) (*api.GetPeerCommitteeResponse, error) {
	proof, err := g.shard.FetchPeerCommittee(ctx, protocol.ShardID(request.GetPeerShard()))
	return &api.GetPeerCommitteeResponse{PeerCommitteeProof: codec.Encode(proof)}, err
}

// buildPage returns the entries after *sequence and advances it, or returns nil if there are none.
func (g *mockGateway) buildPage(address protocol.Address, sequence *uint64, start protocol.Timestamp) *api.StreamEntriesResponse {
	entries, fault := g.shard.entries[address], g.getFault()
	if fault.selectEntries != nil {
		entries = fault.selectEntries(slices.Clone(entries))
	}
	for len(entries) > 0 && (entries[0].Sequence <= *sequence || (len(entries) > 1 && entries[1].Time < start)) {
		entries = entries[1:]
	}
	if len(entries) == 0 || fault.isWithholding {
		return nil
	}
	entries = entries[:min(len(entries), mockPageEntries)]
	if fault.entryDelay > 0 {
		entries = entries[:1]
	}
	last := entries[len(entries)-1]
	page := &api.StreamEntriesResponse{ReceiptProof: codec.Encode(g.shard.Chain.ProveReceipts(last.height, last.index))}
	for _, entry := range entries[:len(entries)-1] {
		page.Receipts = append(page.Receipts, codec.Encode(entry.Receipt))
	}
	*sequence = last.Sequence
	return page
}

func (g *mockGateway) StreamEntries(
	ctx context.Context, request *api.StreamEntriesRequest, stream *connect.ServerStream[api.StreamEntriesResponse],
) error {
	g.feedCount.Add(1)
	for sequence := request.GetAfterSequence(); ; {
		token, view, err := g.authorizeToken(ctx, request.GetToken(), protocol.ScopeHistory, 0)
		if err != nil {
			return err
		}
		if refusal := g.getFault().feedRefusal; refusal != nil {
			return refusal.BuildError()
		}
		if sequence < g.getFault().expiredCount {
			return (&api.Refusal{Code: api.RefusalCode_REFUSAL_CODE_HISTORY_INCOMPLETE}).BuildError() // Expiry has no retry delay.
		}
		var page *api.StreamEntriesResponse
		g.runLocked(ctx, func() { page = g.buildPage(token.Address, &sequence, protocol.Timestamp(request.GetStartTimeUs())) })
		if page != nil && g.getFault().hasExpiredEntries {
			var proof protocol.ReceiptProof
			if err := codec.Decode(page.GetReceiptProof(), &proof); err != nil {
				return err
			}
			page = &api.StreamEntriesResponse{Receipts: [][]byte{codec.Encode(&proof.Receipts[0])}, AccountView: codec.Encode(view)}
		}
		interval := max(g.getFault().proofInterval, time.Second)
		proof := &api.StreamEntriesResponse{AccountView: codec.Encode(view), ProofIntervalMs: uint32(interval.Milliseconds())}
		if page != nil {
			time.Sleep(g.getFault().entryDelay)
			g.waitForArchive(ctx, func() { _ = stream.Send(&api.StreamEntriesResponse{}) })
			err = stream.Send(page)
		} else if err = stream.Send(proof); request.GetFollow() {
			if !failover.Sleep(ctx, interval) {
				return ctx.Err()
			}
		} else {
			return err
		}
		if err != nil {
			return err
		}
	}
}
