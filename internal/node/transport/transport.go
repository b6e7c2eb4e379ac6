package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/httpserver"
	"github.com/nalora/nalora/internal/testnet/latency"
	"github.com/nalora/nalora/protocol"
)

// Config describes the local node.
type Config struct {
	Network       protocol.NetworkID
	Shard         protocol.ShardID
	Key           *protocol.PrivateKey
	ListenAddress string
	Version       uint64 // The newest protocol version of a link. The default is protocol.Version.
	// Deliver receives each inbound message, in order per connection. Blocking applies backpressure.
	Deliver func(ctx context.Context, from peer.ID, topic peer.Topic, payload []byte) error
	// InjectLatency delays outbound messages by the one-way time from Region to the peer's region.
	InjectLatency bool
	Region        latency.Region
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Transport is the production peer.Network and peer.Instances.
type Transport struct {
	config         Config
	self           peer.ID
	instanceID     peer.InstanceID
	listener       net.Listener
	dialer         *hostDialer
	protocols      []string
	certificate    tls.Certificate
	metrics        *metrics
	unknownLimiter *rate.Limiter
	admission      admission
	frameBudget    frameBudget
	errorLog       rate.Sometimes
	routes         atomic.Pointer[peer.Routes]
	faultRules     atomic.Pointer[[]FaultRule]
	encodeReport   atomic.Pointer[func(now time.Time) []byte]
	routesChanged  chan struct{}

	incompatibleDial atomic.Pointer[incompatibleDial] // The newest one.

	ctx        context.Context // Ends at Close.
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex    sync.Mutex // Guards channels, their fields, and the queues of their links.
	channels map[channelKey]*channel
	// unknownLinks holds the inbound links of peers without a known route, oldest first.
	unknownLinks []*link
}

// Listen binds config.ListenAddress. The transport can send at once, and accepts connections after Start.
func Listen(config Config) (*Transport, error) {
	instanceID := generateInstanceID()
	config.Version = cmp.Or(config.Version, protocol.Version)
	certificate, err := createCertificate(&config, instanceID)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	listenConfig := net.ListenConfig{Control: httpserver.DeferAccept, KeepAliveConfig: keepAlive}
	listener, err := listenConfig.Listen(context.Background(), "tcp", config.ListenAddress)
	if err != nil {
		return nil, err
	}
	t := &Transport{
		config: config, self: config.Key.PublicKey(), listener: listener, protocols: listProtocols(config.Network, config.Version),
		instanceID: instanceID, certificate: certificate, metrics: newMetrics(config.Registerer),
		unknownLimiter: rate.NewLimiter(allUnknownFramesPerSecond, allUnknownFrameBurst),
		admission:      newAdmission(),
		errorLog:       rate.Sometimes{Interval: errorLogInterval},
		routesChanged:  make(chan struct{}, 1), channels: map[channelKey]*channel{},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.dialer = newHostDialer(t.reportFailure)
	t.SetRoutes(nil)
	t.SetFaultRules(nil)
	return t, nil
}

// Start accepts connections, and opens those that the routes keep open.
func (t *Transport) Start() {
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(t.maintainChannels)
}

// Close closes every connection and waits for the transport's goroutines. Later messages are dropped.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	_ = t.listener.Close()
	t.goroutines.Wait()
}

// GetAddress returns the bound listen address.
func (t *Transport) GetAddress() string { return t.listener.Addr().String() }

// SetRoutes replaces the table of peers. It is safe for concurrent use.
func (t *Transport) SetRoutes(routes peer.Routes) {
	t.routes.Store(&routes)
	sendSignal(t.routesChanged)
}

// GetRoutes returns the table of peers, which the caller must not modify. It is safe for concurrent use.
func (t *Transport) GetRoutes() peer.Routes { return *t.routes.Load() }

func (t *Transport) getRoute(id peer.ID) peer.Route { return t.GetRoutes()[id] }

// IsConnected reports whether a control connection to id is open. It is safe for concurrent use.
func (t *Transport) IsConnected(id peer.ID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := t.channels[channelKey{id, classControl}]
	return target != nil && len(target.links) > 0
}

// GetInstanceID implements peer.Instances.
func (t *Transport) GetInstanceID() peer.InstanceID { return t.instanceID }

// IsInstanceConnected implements peer.Instances.
func (t *Transport) IsInstanceConnected(id peer.ID, instanceID peer.InstanceID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := t.channels[channelKey{id, classControl}]
	return target != nil && slices.ContainsFunc(target.links, func(open *link) bool { return open.remote.instance == instanceID })
}

// Send implements peer.Network. A message to the node's own key is dropped.
func (t *Transport) Send(to peer.ID, topic peer.Topic, payload []byte) {
	t.sendFrame(to, frame{topic: topic, payload: payload, time: time.Now()})
}

func (t *Transport) sendFrame(to peer.ID, sent frame) {
	topic, payload := sent.topic, sent.payload
	if to == t.self {
		return
	}
	if len(payload) > getPayloadLimit(topic) {
		t.metrics.droppedMessages[topic].Inc()
		t.config.Logger.Error("outbound message exceeds the payload limit",
			"topic", topic.String(), "bytes", len(payload), "limit", getPayloadLimit(topic))
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := t.ensureChannel(channelKey{to, classifyTopic(topic)})
	if len(target.links) > 0 {
		t.enqueueFrame(target, sent)
		return
	}
	if !target.pending.pushFrame(sent, t.getQueueLimit(target.key)) {
		t.metrics.droppedMessages[topic].Inc()
	}
	t.startDialing(target)
}

// reportFailure counts a connection error. Unreachable peers are routine, so only protocol errors are warnings.
func (t *Transport) reportFailure(err error, attributes ...any) {
	if t.ctx.Err() != nil || errors.Is(err, io.EOF) || errors.Is(err, context.Canceled) {
		return
	}
	t.metrics.connectionFailures.Inc()
	attributes = append(attributes, "error", err)
	networkErr, isNetworkErr := errors.AsType[*net.OpError](err)
	if (isNetworkErr && networkErr.Op != "remote error") || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, errHandshakeLimit) {
		t.config.Logger.Debug("peer connection failed", attributes...)
		return
	}
	t.errorLog.Do(func() { t.config.Logger.Warn("peer connection failed", attributes...) })
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
