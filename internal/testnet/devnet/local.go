package devnet

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/web"
)

const (
	specFileName    = "devnet.toml"
	specFileVersion = 1
	// localAccountsPerShard are the faucet's account and a wallet.
	localAccountsPerShard = 2
	localFaucetBalance    = 1_000_000_000_000_000
	localWalletBalance    = 1_000_000_000_000
	localStake            = 1_000_000
	maxLocalNodes         = 1024
	httpHeaderTimeout     = 10 * time.Second
)

// LocalOptions are the shape of a new local network.
type LocalOptions struct {
	ShardCount, ValidatorsPerShard, GatewaysPerShard int
	Fee, RecentKeys                                  uint64
	Currency                                         protocol.Currency
	EpochDuration                                    time.Duration
	InjectLatency, CanFreeze                         bool
}

// NewLocalSpec returns the spec of a new local network with a random seed.
func NewLocalSpec(options LocalOptions) (Spec, error) {
	shards := options.ShardCount
	validators := options.ValidatorsPerShard
	gateways := options.GatewaysPerShard
	if min(shards, validators, gateways) < 1 || max(shards, validators, gateways) > maxLocalNodes ||
		shards*(validators+gateways) > maxLocalNodes {
		return Spec{}, fmt.Errorf("%d shards of %d validators and %d gateways: expected at least 1 of each and at most %d nodes",
			shards, validators, gateways, maxLocalNodes)
	}
	spec := Spec{
		Seed: uint64(rand.Int64()), GenesisTime: time.Now().UTC().Truncate(time.Second),
		ShardCount: shards, Stakes: slices.Repeat([]uint64{localStake}, validators), GatewaysPerShard: gateways,
		AccountCount: localAccountsPerShard * shards, FirmCount: shards, FirmBalance: localFaucetBalance, WalletBalance: localWalletBalance,
		Fee: options.Fee, Currency: options.Currency, EpochDuration: options.EpochDuration, InjectLatency: options.InjectLatency,
		RecentKeys: options.RecentKeys, CanFreeze: options.CanFreeze,
	}
	_, _, err := spec.BuildGenesis()
	return spec, err
}

type specFile struct {
	Version int `toml:"version"`
	Spec
}

// LoadLocalSpec returns the spec of the local network in directory, or nil if it is absent or empty.
func LoadLocalSpec(directory string) (*Spec, error) {
	var file specFile
	err := configfile.DecodeVersionedFile(filepath.Join(directory, specFileName), specFileVersion, &file)
	if errors.Is(err, fs.ErrNotExist) {
		if entries, _ := os.ReadDir(directory); len(entries) > 0 { // StartLocal reports an unusable directory.
			return nil, fmt.Errorf("directory %s is not empty and has no %s", directory, specFileName)
		}
		return nil, nil
	}
	return &file.Spec, err
}

// Local is a network whose nodes all run on this machine, with a client and a faucet.
type Local struct {
	Network    *Network
	Supervisor *Supervisor
	Client     *client.Client
	Faucet     *Faucet
	WalletURL  string // Of the wallet page.

	routes     *http.ServeMux
	closers    []func()
	serverPort int // Of the faucet and the wallet page.
}

// StartLocal creates or reopens the network of spec in directory, starts its validators and gateways
// under supervisor, and waits until they are ready. The caller must call Close unless it fails.
func StartLocal(ctx context.Context, directory string, spec Spec, supervisor *Supervisor) (*Local, error) {
	network, err := New(directory, spec)
	if err != nil {
		return nil, err
	}
	local := &Local{Network: network, Supervisor: supervisor, routes: http.NewServeMux()}
	for _, step := range []func(context.Context) error{
		local.lockDirectory, local.reservePorts, local.startServer, local.startNodes, local.publishGateways, local.connectClient,
	} {
		if err := step(ctx); err != nil {
			local.Close()
			return nil, err
		}
	}
	return local, nil
}

// Close stops every process and releases the ports and the directory.
func (l *Local) Close() {
	for _, closeResource := range slices.Backward(l.closers) {
		closeResource()
	}
}

func (l *Local) lockDirectory(context.Context) error {
	directory := l.Network.Directory
	if err := os.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	lock := store.NewDirectoryLock(directory)
	if isLocked, err := lock.TryLock(); !isLocked {
		return errors.Join(fmt.Errorf("directory %s is in use by another devnet", directory), err)
	}
	l.closers = append(l.closers, func() { _ = lock.Close() }, l.Network.Close)
	return configfile.EncodeFile(filepath.Join(directory, specFileName), specFile{specFileVersion, l.Network.Spec})
}

// reservePorts reserves the ports of the faucet and the nodes, by preference those of the previous start.
func (l *Local) reservePorts(context.Context) (err error) {
	if previous, err := client.LoadNetwork(l.Network.ClientConfigPath()); err == nil {
		if faucet, err := url.Parse(previous.Faucet); err == nil {
			l.serverPort = l.Network.reclaimPorts(faucet.Host, 1)
		}
	}
	l.Network.HasArchive = true
	if err = l.Network.PlaceLocally(); err == nil && l.serverPort == 0 {
		l.serverPort, err = l.Network.ReservePorts(1)
	}
	return err
}

func (l *Local) startServer(context.Context) error {
	listener, err := net.Listen("tcp", net.JoinHostPort(loopbackHost, strconv.Itoa(l.serverPort)))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: l.routes, ReadHeaderTimeout: httpHeaderTimeout}
	go func() { _ = server.Serve(listener) }() // Returns when the server is closed.
	l.closers = append(l.closers, func() { _ = server.Close() })
	baseURL := "http://" + listener.Addr().String()
	l.Network.FaucetURL, l.WalletURL = baseURL+"/faucet", baseURL+web.WalletPath
	return nil
}

func (l *Local) startNodes(ctx context.Context) error {
	if err := l.Network.Write(l.Network.Nodes); err != nil {
		return err
	}
	l.closers = append(l.closers, l.Supervisor.Close)
	nodes := append(l.Network.ListNodes(RoleValidator), l.Network.ListNodes(RoleGateway)...)
	for _, node := range nodes {
		if _, err := l.Supervisor.Start(node, StartOptions{}); err != nil {
			return err
		}
	}
	// A ready gateway has a recent certificate. A validator that has left its committee never becomes ready.
	return l.Supervisor.WaitUntilReady(ctx, l.Network.ListNodes(RoleGateway))
}

func (l *Local) connectClient(context.Context) error {
	network, err := client.LoadNetwork(l.Network.ClientConfigPath())
	if err != nil {
		return err
	}
	if l.Client, err = client.New(network, client.Options{}); err != nil {
		return err
	}
	l.closers = append(l.closers, l.Client.Close)
	l.Faucet = NewFaucet(l.Client, &l.Network.Spec)
	l.routes.Handle("POST /faucet", l.Faucet)
	web.RegisterWallet(l.routes, network)
	return nil
}
