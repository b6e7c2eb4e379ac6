// Package node is the production wiring that validators and gateways share: logging, keys, the peer
// transport, the event loop and the admin endpoint.
package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/discovery"
	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/upgrade"
	"github.com/nalora/nalora/internal/node/eventloop"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/node/transport"
	"github.com/nalora/nalora/internal/storage/coldstore"
	"github.com/nalora/nalora/internal/storage/diskbudget"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/internal/testnet/latency"
	"github.com/nalora/nalora/protocol"
)

// directoryCacheFile is next to the files of the node's components.
const directoryCacheFile = "directory"

// Node holds the resources of one process.
type Node struct {
	Config  *config.Node
	Logger  *slog.Logger
	Genesis *protocol.Genesis
	Key     *protocol.PrivateKey
	Network *Network
	Loop    *eventloop.Loop // Also the peer.Executor for work that blocks on the disk.
	Compute peer.Executor   // For CPU-bound work.
	// ComputeWorkers is the number of goroutines of Compute, which is the number of cores.
	ComputeWorkers int
	Metrics        *prometheus.Registry
	Admin          *http.ServeMux
	Random         *rand.Rand       // For use on the loop only.
	Upgrades       *upgrade.Tracker // For use on the loop only.
	Budget         *diskbudget.Monitor
	Archive        *coldstore.Archive // Nil if none is configured.

	archiver     *coldstore.Archiver
	closers      []func() error
	adminAddress string
	observed     *chain.Chain
	isRunning    atomic.Bool
	role         Role
	monitor      *health.Monitor
	summary      atomic.Pointer[health.Summary]
	conditionLog conditionLog
	configErr    atomic.Pointer[error] // Why the configuration file is not applied.
}

// Open loads the genesis and the node key, locks the node's directories and binds its peer and admin
// addresses. The caller must call Close.
func Open(ctx context.Context, settings *config.Node) (*Node, error) {
	n := newNode(settings)
	err := n.runSteps(ctx, n.loadIdentity, n.lockDirectories, n.checkStoredVersion, n.openBudget, n.openArchive, n.openTransport,
		n.createUpgradeTracker, n.startAdminServer)
	if err != nil {
		return nil, err
	}
	n.Logger.Info("node opened", "network", n.Genesis.ComputeNetworkID(), "node_key", n.Key.PublicKey(),
		"listen", n.Network.GetAddress(), "admin_listen", n.adminAddress)
	return n, nil
}

func newNode(settings *config.Node) *Node {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Documented never to fail.
	metrics := prometheus.NewRegistry()
	logHandler := slog.NewJSONHandler(NewLogWriter(os.Stderr, metrics), &slog.HandlerOptions{Level: settings.LogLevel})
	n := &Node{
		Config: settings, Metrics: metrics, Admin: http.NewServeMux(),
		Random: rand.New(rand.NewChaCha8(seed)),
		Logger: slog.New(logHandler).With("shard", settings.Shard),
	}
	n.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	if settings.Site != "" {
		n.Logger = n.Logger.With("site", settings.Site)
		promauto.With(metrics).NewGauge(prometheus.GaugeOpts{
			Name: "nalora_site_info", Help: "1, with the node's site as a label.", ConstLabels: prometheus.Labels{"site": settings.Site},
		}).Set(1)
	}
	n.Loop = eventloop.New(n.Logger, n.Metrics)
	n.ComputeWorkers = configureRuntime()
	n.Compute = n.Loop.NewWorkerPool(n.ComputeWorkers)
	return n
}

// runSteps closes the node after a failure.
func (n *Node) runSteps(ctx context.Context, steps ...func(context.Context) error) error {
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return errors.Join(err, n.Close())
		}
	}
	return nil
}

func (n *Node) loadIdentity(context.Context) (err error) {
	if n.Genesis, err = genesis.Load(n.Config.Genesis); err != nil {
		return fmt.Errorf(`key "genesis": %w`, err)
	}
	if int(n.Config.Shard) >= len(n.Genesis.Shards) {
		return fmt.Errorf(`key "shard": %w %d, the genesis has %d shards`, protocol.ErrUnknownShard, n.Config.Shard, len(n.Genesis.Shards))
	}
	if n.Key, err = keys.ReadFile(vfs.Default, filepath.Join(n.Config.SignerDirectory, keys.NodeKeyFile)); err != nil {
		return fmt.Errorf(`key "signer_directory": %w`, err)
	}
	return nil
}

// lockDirectories keeps a second process from appending to the same block log or vote log.
func (n *Node) lockDirectories(context.Context) error {
	for _, path := range []string{n.Config.SignerDirectory, n.Config.DataDirectory} {
		if err := store.MakeRootDirectory(vfs.Default, path); err != nil {
			return err
		}
		lock := flock.New(filepath.Join(path, store.LockFileName))
		if isLocked, err := lock.TryLock(); err != nil {
			return fmt.Errorf("lock directory %s: %w", path, err)
		} else if !isLocked {
			return fmt.Errorf("directory %s is in use by another node", path)
		}
		n.closers = append(n.closers, lock.Close)
	}
	return nil
}

func (n *Node) openTransport(context.Context) (err error) {
	region := latency.GetShardRegion(n.Config.Shard)
	if name := n.Config.Testing.Region; name != "" {
		if region, err = latency.ParseRegion(name); err != nil {
			return fmt.Errorf(`key "testing.region": %w`, err)
		}
	}
	n.Network = new(Network)
	n.Network.Transport, err = transport.Listen(transport.Config{
		Network: n.Genesis.ComputeNetworkID(), Shard: n.Config.Shard, Key: n.Key, ListenAddress: n.Config.Listen,
		Deliver: func(ctx context.Context, from peer.ID, topic peer.Topic, payload []byte) error {
			return n.Loop.Deliver(ctx, from, n.Network.GetRoutes()[from], topic, payload)
		},
		InjectLatency: n.Config.Testing.InjectLatency, Region: region,
		Logger: n.Logger, Registerer: n.Metrics,
	})
	if err != nil {
		return fmt.Errorf(`key "listen": %w`, err)
	}
	n.closers = append(n.closers, func() error {
		n.Network.Close()
		return nil
	})
	return n.enableFaults()
}

// NewDirectoryConfig returns the configuration of this node's directory, which publishes to the transport.
func (n *Node) NewDirectoryConfig(archive discovery.Archive) discovery.Config {
	return discovery.Config{
		Genesis: n.Genesis, Shard: n.Config.Shard, Key: n.Key, Address: n.Config.Advertise,
		Seeds: n.listSeeds(n.Config), Upstreams: convertPeers(n.Config.Upstreams), Followers: n.Config.Followers,
		FS: vfs.Default, Path: filepath.Join(n.Config.DataDirectory, directoryCacheFile), Archive: archive,
		Network: n.Network, Executor: n.Loop, Random: n.Random, Logger: n.Logger, Publish: n.Network.SetRoutes,
	}
}

// OpenDirectory opens the directory that NewDirectoryConfig describes.
func (n *Node) OpenDirectory(archive discovery.Archive) (*discovery.Directory, error) {
	return discovery.Open(n.NewDirectoryConfig(archive))
}

// Run drives role until ctx ends and all background work has finished. It returns the cause that ctx was
// canceled with, or nil after a plain cancellation. ObserveChain must have been called.
func (n *Node) Run(ctx context.Context, role Role) error {
	ctx, stop := ExtendForHandover(ctx, func(ctx context.Context) { n.waitForHandover(ctx, &role) })
	defer stop(nil)
	component, err := n.installInterceptor(ctx, n.startMonitor(role, stop))
	if err != nil {
		return err
	}
	n.Network.Start()
	n.isRunning.Store(true)
	var tasks sync.WaitGroup
	tasks.Go(func() { reserveHeap() })
	tasks.Go(func() { n.watchConfig(ctx) })
	tasks.Go(func() { n.refreshSeeds(ctx) })
	tasks.Go(func() { n.Budget.Run(ctx, n.observed.EstimateUnwrittenBytes) })
	if n.Archive != nil {
		n.createArchiver(role.Receipts)
		tasks.Go(func() { n.archiver.Run(ctx) })
	}
	n.Loop.Run(ctx, recyclingComponent{component})
	n.isRunning.Store(false)
	tasks.Wait() // Not deferred: ctx does not end on a panic, which would wait here instead of ending the process.
	if cause := context.Cause(ctx); !errors.Is(cause, context.Canceled) {
		return cause
	}
	return nil
}

// Close releases what Open acquired, in reverse order.
func (n *Node) Close() (err error) {
	for _, closeResource := range slices.Backward(n.closers) {
		err = errors.Join(err, closeResource())
	}
	n.closers = nil
	return err
}

// recyclingComponent returns each payload to the transport after Handle.
type recyclingComponent struct{ peer.Component }

func (c recyclingComponent) Handle(now time.Time, from peer.ID, topic peer.Topic, payload []byte) error {
	defer transport.RecyclePayload(topic, payload)
	return c.Component.Handle(now, from, topic, payload)
}
