package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

const (
	listDownloadTimeout = 10 * time.Second
	// listDownloadInterval separates the downloads that one gateway's announcements cause, because they can be false.
	listDownloadInterval = time.Minute
	// A request waits for a search or for announced lists for at most listWaitTimeout, and Client.Close for closeWaitTimeout.
	listWaitTimeout  = 3 * time.Second
	closeWaitTimeout = time.Second
	// A search ends without a list when gateways of searchOperatorCount operators have stated that they have no newer one.
	searchOperatorCount = 3
	// A search doubles the number of gateways that it asks when all have failed, or after searchHedgeDelay plus the
	// round trips of TCP, TLS and the request.
	searchHedgeDelay, searchRoundTrips = 500 * time.Millisecond, 3
	// maxSilenceAfterConnect is how long a query takes a gateway that has accepted its connection to be only busy.
	maxSilenceAfterConnect = 9 * time.Second
	// searchInterval is the least time between two searches. While they follow each other, it doubles up to maxSearchInterval.
	searchInterval    = 10 * time.Second
	maxSearchInterval = 40 * time.Second
)

// GatewayListStore is an optional extension of Options.Checkpoints, which FileStore has. A client that cannot
// use it learns the list again, so it reports no errors.
type GatewayListStore interface {
	// LoadGatewayList returns nil if the store has no intact list for network.
	LoadGatewayList(network protocol.NetworkID) *protocol.GatewayList
	SaveGatewayList(network protocol.NetworkID, list *protocol.GatewayList)
}

// discovery keeps a client's gateways at the newest list that the union has signed. It implements lightclient.Discovery.
type discovery struct {
	client   *Client
	listPath string
	// configured are the gateways of the Network. Each search includes them, even if no list does.
	configured *gatewaySet
	list       atomic.Pointer[protocol.GatewayList] // Nil until one is known. Replaced only under mutex.

	comparison *semaphore.Weighted // Held from the comparison of a list to its adoption, so that equal lists are compared once.

	mutex        sync.Mutex
	downloads    map[*connection]*listDownload // The newest that each gateway's announcements have caused.
	searchDone   chan struct{}                 // Of the running search, or nil.
	nextSearchAt time.Time
	searchPause  time.Duration // Between the previous search and nextSearchAt.
}

type listDownload struct {
	startedAt time.Time
	done      chan struct{}
}

// loadGateways returns the gateways with which the client starts.
func (d *discovery) loadGateways() (*gatewaySet, error) {
	network := d.client.network
	d.listPath, d.comparison = protocol.GatewayListPath(network.ID), semaphore.NewWeighted(1)
	d.configured, d.downloads = d.client.newGatewaySet(network.Gateways, nil), map[*connection]*listDownload{}
	if network.PinGateways {
		return d.configured, nil
	}
	list := network.GatewayList
	if list != nil {
		if err := list.Verify(network.Genesis, network.ID); err != nil {
			return nil, fmt.Errorf("the network's gateway list: %w", err)
		}
	}
	if stored := d.loadSuccessor(list); stored != nil {
		list = stored
	}
	if list == nil {
		return d.configured, nil
	}
	d.list.Store(list)
	return d.client.newGatewaySet(list.Gateways, d.configured), nil
}

func (d *discovery) verifySuccessor(list, previous *protocol.GatewayList) error {
	if err := list.CheckSuccession(previous); err != nil {
		return err
	}
	return list.Verify(d.client.network.Genesis, d.client.network.ID)
}

// loadSuccessor returns the stored list if it can replace previous, or else nil.
func (d *discovery) loadSuccessor(previous *protocol.GatewayList) *protocol.GatewayList {
	if store, isSupported := d.client.store.(GatewayListStore); isSupported {
		if stored := store.LoadGatewayList(d.client.network.ID); stored != nil && d.verifySuccessor(stored, previous) == nil {
			return stored
		}
	}
	return nil
}

// acceptList adopts and stores list, unless it is invalid or does not succeed the client's list and the stored one.
func (d *discovery) acceptList(list *protocol.GatewayList) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if stored := d.loadSuccessor(d.list.Load()); stored != nil { // Another client shares the store.
		d.adoptList(stored)
	}
	if err := d.verifySuccessor(list, d.list.Load()); err != nil {
		return err
	}
	if store, isSupported := d.client.store.(GatewayListStore); isSupported {
		store.SaveGatewayList(d.client.network.ID, list)
	}
	d.adoptList(list)
	return nil
}

// adoptList requires the mutex.
func (d *discovery) adoptList(list *protocol.GatewayList) {
	d.list.Store(list)
	d.nextSearchAt = time.Time{}
	d.client.replaceGateways(list.Gateways)
}

// downloadList returns nil if source has supplied a newer list, or has stated that it has none. It waits up to
// witnessTimeout for the lists of other operators.
func (d *discovery) downloadList(ctx context.Context, source *connection, witnessTimeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, listDownloadTimeout)
	defer cancel()
	list, err := d.fetchList(ctx, source)
	if list == nil {
		return err
	}
	if err := d.comparison.Acquire(ctx, 1); err != nil {
		return err
	}
	defer d.comparison.Release(1)
	if list, err = d.compareWithWitnesses(ctx, source, list, witnessTimeout); err != nil {
		return err
	}
	return d.acceptList(list)
}

// recordAnnouncement reads the protocol.GatewayListHTTPHeader of a response from source, and starts to download a newer list.
func (d *discovery) recordAnnouncement(source *connection, header string) {
	sequence, err := strconv.ParseUint(header, 10, 64)
	if err != nil || d.client.network.PinGateways {
		return
	}
	if sequence <= d.list.Load().GetSequence() {
		source.confirmedAt.Store(time.Now().UnixNano())
		return
	}
	source.confirmedAt.Store(0)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if previous := d.downloads[source]; previous != nil && time.Since(previous.startedAt) < listDownloadInterval {
		return
	}
	download := &listDownload{startedAt: time.Now(), done: make(chan struct{})}
	d.downloads[source] = download
	go func() {
		defer close(download.done)
		_ = d.downloadList(d.client.ctx, source, listWitnessTimeout) // A later announcement or a search repeats it.
	}()
}

// AwaitAnnouncedGateways implements lightclient.Discovery.
func (d *discovery) AwaitAnnouncedGateways(ctx context.Context) {
	d.awaitDownloads(ctx, listWaitTimeout)
}

// awaitDownloads waits until each download has ended, or has run for timeout.
func (d *discovery) awaitDownloads(ctx context.Context, timeout time.Duration) {
	d.mutex.Lock()
	downloads := slices.Collect(maps.Values(d.downloads))
	d.mutex.Unlock()
	for _, download := range downloads {
		awaitClosed(ctx, download.done, timeout-time.Since(download.startedAt))
	}
}

func awaitClosed(ctx context.Context, done <-chan struct{}, timeout time.Duration) (isClosed bool) {
	select {
	case <-done:
		return true
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	return false
}

// isResponding reports whether a gateway has announced no newer list during the last waited, or may still be about to.
func (d *discovery) isResponding(waited time.Duration) bool {
	return slices.ContainsFunc(d.client.gateways.Load().all, func(opened *connection) bool {
		return time.Since(time.Unix(0, opened.confirmedAt.Load())) < waited ||
			waited < maxSilenceAfterConnect && time.Since(time.Unix(0, opened.getConnectedAt())) < waited
	})
}

// SearchGateways implements lightclient.Discovery.
func (d *discovery) SearchGateways(ctx context.Context) {
	if done := d.startSearch(searchOperatorCount); done != nil {
		awaitClosed(ctx, done, listWaitTimeout)
	}
}

// startSearch returns a channel that closes when the running search ends, or nil if none may start. operatorCount
// replaces searchOperatorCount.
func (d *discovery) startSearch(operatorCount int) <-chan struct{} {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.searchDone == nil && !d.client.network.PinGateways && !time.Now().Before(d.nextSearchAt) {
		d.searchDone = make(chan struct{})
		isRepeated := time.Since(d.nextSearchAt) < maxSearchInterval
		if d.searchPause = min(2*d.searchPause, maxSearchInterval); !isRepeated {
			d.searchPause = searchInterval
		}
		go func() {
			for d.searchList(operatorCount, isRepeated) { // A replayed list can be newer than the client's and still outdated.
			}
			d.mutex.Lock()
			defer d.mutex.Unlock()
			close(d.searchDone)
			d.searchDone, d.nextSearchAt = nil, time.Now().Add(d.searchPause)
		}()
	}
	return d.searchDone
}

// listCandidates returns the gateways that a search can ask, those without a recent response first, and the operators of the
// others, which have just announced no newer list.
func (d *discovery) listCandidates() (candidates []*connection, operators map[string]bool) {
	current, operators := d.client.gateways.Load(), map[string]bool{}
	candidates = slices.Clone(current.all)
	for _, opened := range d.configured.all {
		if current.findConnection(opened.gateway) == nil {
			candidates = append(candidates, opened)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(opened *connection) bool {
		isConfirmed := time.Since(time.Unix(0, opened.confirmedAt.Load())) < searchInterval
		if isConfirmed {
			operators[opened.gateway.Operator] = true
		}
		return isConfirmed
	})
	candidates = failover.OrderEndpoints(candidates)
	slices.SortStableFunc(candidates, func(left, right *connection) int {
		return cmp.Compare(left.confirmedAt.Load(), right.confirmedAt.Load())
	})
	return candidates, operators
}

// searchList asks gateways of all shards, and reports whether the client has adopted a newer list. A repeated search
// does not count earlier announcements, so the gateways that the client talks to cannot withhold a list for ever.
func (d *discovery) searchList(operatorCount int, isRepeated bool) bool {
	ctx, cancel := context.WithCancel(d.client.ctx)
	defer cancel()
	initial := d.list.Load()
	candidates, operators := d.listCandidates()
	if isRepeated {
		clear(operators)
	}
	responses := make(chan *connection, len(candidates)) // Nil for a failure.
	askedCount, responseCount := 0, 0
	timer := time.NewTimer(searchHedgeDelay)
	defer timer.Stop()
	askGateways := func() {
		requestDuration := searchRoundTrips * findShortestRoundTrip(d.client.gateways.Load().all)
		for limit := min(len(candidates), max(operatorCount, 2*askedCount)); askedCount < limit; askedCount++ {
			go func(source *connection) {
				if !source.attestsNoNewerList(ctx, initial) && d.downloadList(ctx, source, searchWitnessTimeout+requestDuration) != nil {
					source = nil
				}
				responses <- source
			}(candidates[askedCount])
		}
		timer.Reset(searchHedgeDelay + requestDuration)
	}
	for d.list.Load() == initial && len(operators) < operatorCount && responseCount < len(candidates) {
		if responseCount == askedCount {
			askGateways()
		}
		select {
		case <-ctx.Done():
			return false
		case <-timer.C:
			askGateways()
		case source := <-responses:
			if responseCount++; source != nil {
				operators[source.gateway.Operator] = true
			}
		}
	}
	return d.list.Load() != initial
}
