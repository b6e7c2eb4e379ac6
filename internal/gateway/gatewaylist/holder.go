// Package gatewaylist stores, serves and spreads the union's signed list of gateways. A list proves itself from the
// genesis, so a gateway accepts it from anybody.
package gatewaylist

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	fileName = "gateways.list"
	// pollInterval separates the requests with which a gateway that has missed a publication obtains the list from another.
	pollInterval = 30 * time.Second
)

var errNotSaved = errors.New("the gateway list is served, but is not saved")

// Config holds the dependencies of a Holder.
type Config struct {
	Network   *client.Network
	Directory string
	Logger    *slog.Logger
	// GetUnion, if not nil, returns the union in the shard's registry.
	GetUnion func() *protocol.Union
	// OnChange gets each list that the holder adopts, in order.
	OnChange func(*protocol.GatewayList)
}

// Holder has the newest list that its gateway has seen. It is safe for concurrent use.
type Holder struct {
	config  Config
	mutex   sync.Mutex // Serializes changes of current.
	current atomic.Pointer[servedList]
	isSaved bool // This process has written current to its file.
	// polledDecisions holds, by operator, the hash of the newer list that one of its gateways served last.
	polledDecisions map[string]protocol.Hash
}

type servedList struct {
	list         *protocol.GatewayList // Nil until one is known.
	encoded      []byte
	sequenceText []string // The value of protocol.GatewayListHTTPHeader.
}

// Open returns a holder of the newer of the stored list and the network's. Other gateways replace a damaged file.
func Open(config Config) *Holder {
	h := &Holder{config: config, polledDecisions: map[string]protocol.Hash{}}
	h.current.Store(&servedList{sequenceText: []string{"0"}})
	if list := config.Network.GatewayList; list != nil {
		h.adoptList(list)
	}
	data, err := os.ReadFile(h.buildPath())
	list := &protocol.GatewayList{}
	if err == nil {
		err = codec.Decode(data, list)
	}
	if err == nil {
		err = h.verifySuccessor(list)
	}
	if err == nil {
		h.adoptList(list)
	} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, protocol.ErrOutdatedGatewayList) {
		config.Logger.Warn("the stored gateway list is unusable", "path", h.buildPath(), "error", err)
	}
	return h
}

func (h *Holder) buildPath() string { return filepath.Join(h.config.Directory, fileName) }

func (h *Holder) verifySuccessor(list *protocol.GatewayList) error {
	if err := list.CheckSuccession(h.current.Load().list); err != nil {
		return err
	}
	return list.Verify(h.config.Network.Genesis, h.config.Network.ID)
}

func (h *Holder) adoptList(list *protocol.GatewayList) {
	h.current.Store(&servedList{list, codec.Encode(list), []string{strconv.FormatUint(list.GetSequence(), 10)}})
	h.isSaved = false
	h.config.Logger.Info("serving a gateway list", "sequence", list.GetSequence(), "gateway_count", len(list.Gateways))
	h.config.OnChange(list)
}

// acceptList adopts and saves list. Repeating the current decision only retries a failed write.
func (h *Holder) acceptList(list *protocol.GatewayList) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	held := h.current.Load().list
	if held == nil || protocol.HashValue(&held.Current.Decision) != protocol.HashValue(&list.Current.Decision) {
		if err := cmp.Or(h.verifySuccessor(list), h.checkAuthority(list)); err != nil {
			return err
		}
		h.adoptList(list)
	}
	if h.isSaved {
		return nil
	}
	if err := atomicfile.WriteBytes(h.buildPath(), h.current.Load().encoded, 0o644); err != nil {
		h.config.Logger.Warn(errNotSaved.Error(), "error", err)
		return errNotSaved
	}
	h.isSaved = true
	return nil
}

// listGateways returns the gateways that clients use: those of the list, or else of the network file.
func (h *Holder) listGateways() protocol.Gateways {
	if list := h.current.Load().list; list != nil {
		return list.Gateways
	}
	return h.config.Network.Gateways
}

// CheckRedundancy applies the function of that name to listGateways.
func (h *Holder) CheckRedundancy() error {
	return CheckRedundancy(h.listGateways(), max(0, cmp.Or(h.config.Network.Witnesses, lightclient.DefaultWitnesses)))
}

// RegisterHandlers adds the GET and the POST of protocol.GatewayListPath to mux.
func (h *Holder) RegisterHandlers(mux *http.ServeMux) {
	path := protocol.GatewayListPath(h.config.Network.ID)
	mux.HandleFunc("GET "+path, h.serveList)
	mux.HandleFunc("POST "+path, h.receiveList)
}

// GetSequence returns the sequence number of the served list, or 0 without one.
func (h *Holder) GetSequence() uint64 { return h.current.Load().list.GetSequence() }

// AnnounceSequence adds protocol.GatewayListHTTPHeader to every response of next.
func (h *Holder) AnnounceSequence(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header()[protocol.GatewayListHTTPHeader] = h.current.Load().sequenceText
		next.ServeHTTP(writer, request)
	})
}

func (h *Holder) serveList(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Cache-Control", "no-store")
	var knownSequence uint64
	if text := request.URL.Query().Get("after"); text != "" {
		var err error
		if knownSequence, err = strconv.ParseUint(text, 10, 64); err != nil {
			http.Error(writer, `the parameter "after" is not a sequence number`, http.StatusBadRequest)
			return
		}
	}
	served := h.current.Load()
	if served.list.GetSequence() <= knownSequence {
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = writer.Write(served.encoded) // Fails only if the client has disconnected.
}

func (h *Holder) receiveList(writer http.ResponseWriter, request *http.Request) {
	list, err := readList(request.Body)
	if err == nil {
		err = h.acceptList(list)
	}
	switch {
	case err == nil:
		writer.WriteHeader(http.StatusNoContent)
	case errors.Is(err, errNotSaved):
		http.Error(writer, err.Error(), http.StatusInsufficientStorage)
	case errors.Is(err, protocol.ErrOutdatedGatewayList):
		http.Error(writer, err.Error(), http.StatusConflict)
	default:
		http.Error(writer, err.Error(), http.StatusBadRequest)
	}
}

func readList(body io.Reader) (*protocol.GatewayList, error) {
	data, err := io.ReadAll(io.LimitReader(body, protocol.MaxGatewayListBytes+1))
	if err != nil {
		return nil, err
	}
	if len(data) > protocol.MaxGatewayListBytes {
		return nil, fmt.Errorf("the gateway list exceeds %d bytes", protocol.MaxGatewayListBytes)
	}
	list := &protocol.GatewayList{}
	return list, codec.Decode(data, list)
}

// PollGateways asks one random gateway of the network file or the list for a newer list, at once and then periodically,
// until ctx ends.
func (h *Holder) PollGateways(ctx context.Context) {
	for ; ctx.Err() == nil; failover.Sleep(ctx, failover.AddJitter(pollInterval)) {
		held, gateways := h.current.Load().list, h.config.Network.Gateways
		if held != nil {
			gateways = slices.Concat(gateways, held.Gateways)
		}
		if len(gateways) == 0 {
			continue
		}
		source := gateways[rand.N(len(gateways))]
		err := h.PollGateway(ctx, source)
		for index := 0; errors.Is(err, errRetiredUnion) && index < len(gateways); index++ { // A handover can need a second operator.
			if h.PollGateway(ctx, gateways[index]) == nil && h.current.Load().list != held {
				err = nil
			}
		}
		if err != nil {
			h.config.Logger.Debug("no gateway list was obtained", "url", source.URL, "error", err)
		}
	}
}

// PollGateway asks source for a newer list, and adopts it if it is acceptable.
func (h *Holder) PollGateway(ctx context.Context, source protocol.Gateway) error {
	list, err := FetchList(ctx, source.URL, h.config.Network.ID, h.current.Load().list.GetSequence())
	if list == nil {
		return err
	}
	h.mutex.Lock()
	h.polledDecisions[source.Operator] = protocol.HashValue(&list.Current.Decision)
	h.mutex.Unlock()
	return h.acceptList(list)
}
