package service

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func newStallSummary(height uint64) *health.Summary {
	return &health.Summary{StallProof: &protocol.StallProof{Height: height}}
}

func TestGatewayReportsOnlyAStallProofOfItsOwnHeight(t *testing.T) {
	f := newFixture(t)
	height := f.service.config.Follower.GetView().Tip.Header.Height
	for _, summary := range []*health.Summary{{}, newStallSummary(height - 1), newStallSummary(height + 1)} {
		f.health.Store(summary)
		require.Nil(t, f.service.GetStallProof())
	}
	f.health.Store(newStallSummary(height))
	require.NotNil(t, f.service.GetStallProof())
}

func TestTransferGetsAStallReportAndThenItsReceiptOrStaysInThePool(t *testing.T) {
	t.Run("HTTP2", func(t *testing.T) { checkHeldAndReleasedTransfer(t, newFixture(t)) })
	t.Run("HTTP1", func(t *testing.T) {
		f := newFixture(t)
		roots := f.httpClient.Transport.(*http.Transport).TLSClientConfig.RootCAs
		f.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
		checkHeldAndReleasedTransfer(t, f)
	})
}

func checkHeldAndReleasedTransfer(t *testing.T, f *fixture) {
	f.service.heldRequests = fairshare.NewPool(1, time.Hour)
	f.health.Store(newStallSummary(f.appliedHeight))
	var bodies []io.Reader
	for nonce := range uint64(2) {
		body := codec.Encode(&single.TransferRequest{Transaction: f.signTransfer(1, nonce+1).Bytes()})
		url := f.url + single.TransferPath + "?" + single.HoldQuery
		request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, url, bytes.NewReader(body))
		require.NoError(t, err)
		response, err := f.httpClient.Do(request)
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		message, err := single.ReadMessage(response.Body)
		require.NoError(t, err)
		require.Equal(t, f.appliedHeight, message.Stall.Height)
		bodies = append(bodies, response.Body)
	}
	_, err := single.ReadMessage(bodies[1])
	require.ErrorIs(t, err, io.EOF)

	f.commitBatches(2)
	message, err := single.ReadMessage(bodies[0])
	require.NoError(t, err)
	proof, err := message.DecodeReceipt()
	require.NoError(t, err)
	require.EqualValues(t, 1, proof.Receipts[0].Nonce)
}

// waitFixture runs requests that never get an outcome.
type waitFixture struct {
	t         *testing.T
	service   *Service
	source    fairshare.Source // Of the next request.
	isStalled atomic.Bool
}

// waitResult is how a request of a waitFixture ended.
type waitResult struct {
	duration    time.Duration
	reportCount int
	refusalCode api.RefusalCode
	isReleased  bool
}

func runWaitFixture(t *testing.T, capacity int64, test func(*testing.T, *waitFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &waitFixture{t: t, service: &Service{heldRequests: fairshare.NewPool(capacity, time.Hour)}}
		f.isStalled.Store(true)
		test(t, f)
	})
}

func (f *waitFixture) startRequest(query string) <-chan waitResult {
	results, source := make(chan waitResult, 1), f.source
	go func() {
		var result waitResult
		recorder, startedAt := httptest.NewRecorder(), time.Now()
		response := &singleResponse{
			service: f.service, writer: recorder, query: query, isHTTP1: true, source: source,
			getStallProof: func() *protocol.StallProof {
				if !f.isStalled.Load() {
					return nil
				}
				return &protocol.StallProof{}
			},
		}
		_, err := response.awaitResult(f.t.Context(), nil)
		if errors.Is(err, apierror.ErrPending) {
			result.refusalCode = api.RefusalCode_REFUSAL_CODE_PENDING
		}
		result.duration = time.Since(startedAt)
		result.isReleased = errors.Is(err, errReleased) && recorder.Header().Get("Connection") == "close"
		for message, err := single.ReadMessage(recorder.Body); err == nil && message.Stall != nil; result.reportCount++ {
			message, err = single.ReadMessage(recorder.Body)
		}
		results <- result
	}()
	synctest.Wait()
	return results
}

func TestRequestIsHeldUntilItsLifetimeAfterTheLastStallReport(t *testing.T) {
	runWaitFixture(t, 1, func(t *testing.T, f *waitFixture) {
		const pending = api.RefusalCode_REFUSAL_CODE_PENDING
		held, plain := f.startRequest(single.HoldQuery), f.startRequest("")
		time.Sleep(10*single.StallReportInterval + time.Second)
		f.isStalled.Store(false)
		require.Equal(t, waitResult{duration: singleLifetime, refusalCode: pending}, <-plain)
		expected := waitResult{duration: 10*single.StallReportInterval + singleLifetime, reportCount: 11, refusalCode: pending}
		require.Equal(t, expected, <-held)
		require.Zero(t, f.service.heldRequests.GetUsage())
	})
}

func TestRequestThatPrecedesTheStallGetsAReportWithinHalfItsAge(t *testing.T) {
	runWaitFixture(t, 1, func(t *testing.T, f *waitFixture) {
		f.isStalled.Store(false)
		f.startRequest(single.HoldQuery)
		time.Sleep(4 * time.Second)
		require.Zero(t, f.service.heldRequests.GetUsage())
		f.isStalled.Store(true)
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 1, f.service.heldRequests.GetUsage())
	})
}

func TestHeldRequestsShareTheirTimers(t *testing.T) {
	runWaitFixture(t, 1000, func(t *testing.T, f *waitFixture) {
		for range 1000 {
			f.startRequest(single.HoldQuery)
			time.Sleep(time.Millisecond)
		}
		require.Len(t, f.service.singleTimers.channels, 11)
	})
}

func TestReportThatLacksAProofIsSentASecondLater(t *testing.T) {
	runWaitFixture(t, 1, func(t *testing.T, f *waitFixture) {
		held := f.startRequest(single.HoldQuery)
		time.Sleep(3*single.StallReportInterval - time.Second/2)
		for _, isStalled := range []bool{false, true, false} {
			f.isStalled.Store(isStalled)
			time.Sleep(time.Second)
		}
		require.Equal(t, 4, (<-held).reportCount)
	})
}

func TestFullGatewayReleasesNewRequests(t *testing.T) {
	runWaitFixture(t, 2, func(t *testing.T, f *waitFixture) {
		first, second := f.startRequest(single.HoldQuery), f.startRequest(single.HoldQuery)
		require.Equal(t, waitResult{duration: minStallCheckInterval, reportCount: 1, isReleased: true}, <-f.startRequest(single.HoldQuery))
		time.Sleep(time.Minute)
		require.Empty(t, first)
		require.Empty(t, second)
	})
}

func TestHeldRequestGetsTheChainAndItsTurnIfItsEpochHasClosed(t *testing.T) {
	f := newFixture(t, func(options *ledgertest.Options) { options.EpochDuration = time.Minute })
	trusted := f.source.State.Head().Committee.Document
	f.health.Store(newStallSummary(f.appliedHeight))
	var bodies []io.Reader
	for nonce, query := range []string{single.ResumeQuery, single.ResumeQuery, single.HoldQuery} {
		body := codec.Encode(&single.TransferRequest{Transaction: f.signTransfer(1, uint64(nonce)+1).Bytes()})
		request, err := http.NewRequestWithContext(f.ctx, http.MethodPost, f.url+single.TransferPath+"?"+query, bytes.NewReader(body))
		require.NoError(t, err)
		response, err := f.httpClient.Do(request)
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		_, err = single.ReadMessage(response.Body)
		require.NoError(t, err)
		bodies = append(bodies, response.Body)
	}
	const laterCount = 1000
	f.service.heldRequests.NewLease(fairshare.Source{}, func() {}).Resize(laterCount)
	f.source.CloseEpoch()
	f.commitBatches(len(bodies))

	for index, body := range bodies {
		message, err := single.ReadMessage(body)
		require.NoError(t, err)
		if index < len(bodies)-1 { // The responses are concurrent, so each of the others may still be held.
			expectedDelay := laterCount * witnessSpacing / time.Duration(f.service.config.CoreCount)
			require.InDelta(t, expectedDelay.Milliseconds(), message.Resumption.WitnessDelayMillis, float64(witnessSpacing.Milliseconds()))
			var chain protocol.Chain
			require.NoError(t, codec.Decode(message.Resumption.Chain, &chain))
			_, _, err = chain.Verify(f.network.ID, &trusted, 1, protocol.ChainHops)
			require.NoError(t, err)
			message, err = single.ReadMessage(body)
			require.NoError(t, err)
		}
		require.Nil(t, message.Resumption)
		require.EqualValues(t, index+1, f.verifyReceipts(message.Receipt)[0].Nonce)
	}
}

func TestRunningShardBoundsTheRequestsThatWaitForCredits(t *testing.T) {
	const requestCount = 3000
	f := newFixture(t)
	body := codec.Encode(&single.CreditsRequest{Queries: []single.CreditQuery{{Source: 1, OutboxIndex: 1 << 40}}})
	ctx, cancel := context.WithCancel(f.ctx)
	var requests sync.WaitGroup
	defer requests.Wait()
	defer cancel()
	var refusedCount atomic.Int64
	for index := range requestCount {
		if index%50 == 0 {
			f.commitTransactions()
		}
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, f.url+single.CreditsPath, bytes.NewReader(body))
		require.NoError(t, err)
		sent := make(chan struct{})
		markSent := sync.OnceFunc(func() { close(sent) })
		trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { markSent() }}
		requests.Go(func() {
			defer markSent()
			response, err := f.httpClient.Do(request.WithContext(httptrace.WithClientTrace(ctx, trace)))
			if err != nil {
				return
			}
			defer func() { _ = response.Body.Close() }()
			message, err := single.ReadMessage(response.Body)
			if err == nil && message.Refusal.CodeNumber == uint64(api.RefusalCode_REFUSAL_CODE_OVERLOADED) {
				refusedCount.Add(1)
			}
		})
		<-sent
	}
	require.Eventually(t, func() bool { return refusedCount.Load() > 0 }, singleLifetime, time.Millisecond)
}
