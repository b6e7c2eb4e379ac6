package service

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/gateway/waiting"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
	"github.com/nalora/nalora/protocol/codec"
)

func (f *fixture) sendWatch(t *testing.T, height any) (statusCode int) {
	url := fmt.Sprintf("%s%s?%s=%v", f.url, single.WatchPath, single.WatchHeightParameter, height)
	request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, url, nil)
	assert.NoError(t, err)
	response, err := f.httpClient.Do(request)
	if !assert.NoError(t, err) {
		return 0
	}
	_, err = io.Copy(io.Discard, response.Body)
	assert.NoError(t, errors.Join(err, response.Body.Close()))
	return response.StatusCode
}

func TestWatchEndsAfterTheNextBlockAndTheBacklog(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	height, heldCount := f.appliedHeight, int64(400*f.service.config.CoreCount)
	held := f.service.heldRequests.NewLease(fairshare.Source{}, func() {})
	require.Equal(t, http.StatusBadRequest, f.sendWatch(t, "tip"))
	time.Sleep(waiting.MaxBlockInterval)

	held.Resize(maxHeldBesideWatches)
	require.Equal(t, http.StatusTooManyRequests, f.sendWatch(t, height), "held requests precede watches")
	held.Resize(heldCount)
	statusCodes := make(chan int)
	go func() { statusCodes <- f.sendWatch(t, height) }()
	require.Eventually(t, func() bool { return f.service.heldRequests.GetUsage() == heldCount+1 }, 10*time.Second, time.Millisecond)
	require.Equal(t, http.StatusNoContent, f.sendWatch(t, height+1), "the gateway lags")

	resumedAt := time.Now()
	f.commitBatches(0)
	require.Equal(t, http.StatusOK, <-statusCodes)
	require.GreaterOrEqual(t, time.Since(resumedAt), waiting.MinNoticeDelay+400*resultSpacing)
	require.Equal(t, http.StatusOK, f.sendWatch(t, height), "a watch can arrive after the stall")
	f.commitBatches(0)
	require.Equal(t, http.StatusTooManyRequests, f.sendWatch(t, height+1000), "the shard is running")
}

func TestOpenWatchYieldsItsConnectionToHeldRequests(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	roots := f.httpClient.Transport.(*http.Transport).TLSClientConfig.RootCAs
	var dialCount atomic.Int64
	f.httpClient = &http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: roots},
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			dialCount.Add(1)
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	}}
	time.Sleep(waiting.MaxBlockInterval)
	statusCodes, sentAt := make(chan int), time.Now()
	go func() { statusCodes <- f.sendWatch(t, f.appliedHeight) }()
	require.Eventually(t, func() bool { return f.service.heldRequests.GetUsage() == 1 }, 10*time.Second, time.Millisecond)
	f.service.heldRequests.NewLease(fairshare.Source{}, func() {}).Resize(maxHeldBesideWatches)
	require.Equal(t, http.StatusTooManyRequests, <-statusCodes)
	require.Less(t, time.Since(sentAt), single.StallReportInterval)
	f.sendWatch(t, f.appliedHeight)
	require.EqualValues(t, 2, dialCount.Load(), "the gateway closes the connection of a refused watch")
}

func TestWatchWithAnEpochGetsItsDelayInANotice(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	height := f.appliedHeight
	f.commitBatches(0)
	require.Equal(t, http.StatusBadRequest, f.sendWatch(t, "1&epoch=last"))
	url := fmt.Sprintf("%s%s?%s=%d&%s=0", f.url, single.WatchPath, single.WatchHeightParameter, height, single.WatchEpochParameter)
	request, err := http.NewRequestWithContext(f.ctx, http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := f.httpClient.Do(request)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	var notice single.Notice
	require.NoError(t, errors.Join(err, response.Body.Close(), codec.Decode(body, &notice)))
	require.Nil(t, notice.ClosingHash, "the epoch is open")
	require.GreaterOrEqual(t, notice.DelayMillis, uint64(waiting.MinNoticeDelay.Milliseconds()))
}
