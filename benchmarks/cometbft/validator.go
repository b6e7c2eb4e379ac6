package main

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/crypto/ed25519"
	cometlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"
	"github.com/cometbft/cometbft/types"
)

const publicKeysFileName = "public-keys"

func deriveKey(kind string, index int) ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret(fmt.Appendf(nil, "%s-%d", kind, index))
}

// listPeers returns the validators at a distance of 3 or 4 on a ring. Fewer than 9 validators form a full mesh.
func listPeers(index, count int) (peers []int) {
	for other := range count {
		distance := (other - index + count) % count
		distance = min(distance, count-distance)
		if distance == 3 || distance == 4 || distance > 0 && count < 9 {
			peers = append(peers, other)
		}
	}
	return peers
}

// buildConfig returns CometBFT's defaults with the settings that README.md lists.
func buildConfig(o options) *config.Config {
	var dialAddresses []string
	for _, peer := range listPeers(o.nodeIndex, o.validatorCount) {
		if peer > o.nodeIndex {
			id := p2p.PubKeyToID(deriveKey("node", peer).PubKey())
			dialAddresses = append(dialAddresses, p2p.IDAddressString(id, o.getPeerAddress(peer)))
		}
	}
	c := config.DefaultConfig().SetRoot(filepath.Join(o.dataDirectory, strconv.Itoa(o.nodeIndex)))
	c.DBBackend = "goleveldb"
	c.RPC.ListenAddress = ""
	c.P2P.ListenAddress = "tcp://" + o.getPeerAddress(o.nodeIndex)
	c.P2P.PexReactor, c.P2P.AddrBookStrict, c.P2P.AllowDuplicateIP = false, false, true
	c.P2P.PersistentPeers = strings.Join(dialAddresses, ",")
	c.P2P.SendRate, c.P2P.RecvRate = 1<<30, 1<<30
	c.P2P.FlushThrottleTimeout = 0
	c.P2P.MaxPacketMsgPayloadSize = 64 << 10
	c.Mempool.Type = "app"
	c.Mempool.Recheck = false
	c.Mempool.Size, c.Mempool.CacheSize, c.Mempool.SeenCacheSize = 200000, 200000, 100000
	c.Mempool.ReapInterval = 20 * time.Millisecond
	c.Consensus.TimeoutCommit, c.Consensus.SkipTimeoutCommit = 0, true
	c.Consensus.PeerGossipSleepDuration = 2 * time.Millisecond
	c.Storage.DiscardABCIResponses = true
	c.TxIndex.Indexer = "null"
	return c
}

func newNode(o options, app *application) (*node.Node, error) {
	keys := make([]ed25519.PrivKey, o.validatorCount)
	for index := range keys {
		keys[index] = deriveKey("validator", index)
	}
	// In the order of their addresses, the validators' indexes are the order of the proposers.
	slices.SortFunc(keys, func(a, b ed25519.PrivKey) int { return bytes.Compare(a.PubKey().Address(), b.PubKey().Address()) })
	genesis := &types.GenesisDoc{ChainID: "benchmark", GenesisTime: time.Unix(1700000000, 0).UTC()}
	for _, key := range keys {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: key.PubKey(), Power: 100})
	}
	c := buildConfig(o)
	if err := errors.Join(genesis.ValidateAndComplete(), c.ValidateBasic(),
		os.MkdirAll(filepath.Dir(c.PrivValidatorKeyFile()), 0o700), os.MkdirAll(c.DBDir(), 0o700)); err != nil {
		return nil, err
	}
	signer := privval.NewFilePV(keys[o.nodeIndex], c.PrivValidatorKeyFile(), c.PrivValidatorStateFile())
	signer.Save()
	return node.NewNode(c, signer, &p2p.NodeKey{PrivKey: deriveKey("node", o.nodeIndex)},
		proxy.NewConnSyncLocalClientCreator(app), func() (*types.GenesisDoc, error) { return genesis, nil },
		config.DefaultDBProvider, node.DefaultMetricsProvider(c.Instrumentation),
		cometlog.NewFilter(cometlog.NewTMLogger(os.Stderr), cometlog.AllowError()))
}

// runValidator prints a line once the validator has its peers and commits blocks, and then serves one client.
func runValidator(o options) error {
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // Returns when the parent process has ended.
		os.Exit(1)
	}()
	publicKeys, err := os.ReadFile(filepath.Join(o.dataDirectory, publicKeysFileName))
	if err != nil {
		return err
	}
	app := newApplication(publicKeys)
	instance, err := newNode(o, app)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", o.getClientAddress(o.nodeIndex))
	if err != nil {
		return err
	}
	if err := instance.Start(); err != nil {
		return err
	}
	peerCount := len(listPeers(o.nodeIndex, o.validatorCount))
	for instance.Switch().Peers().Size() < peerCount || instance.BlockStore().Height() < 3 || instance.ConsensusReactor().WaitSync() {
		time.Sleep(50 * time.Millisecond)
	}
	fmt.Println("ready")
	connection, err := listener.Accept()
	if err != nil {
		return err
	}
	return serveClient(connection, app)
}

func serveClient(connection net.Conn, app *application) error {
	go func() {
		for receipt := range app.receipts {
			if _, err := connection.Write(receipt); err != nil {
				return // The read below fails too.
			}
		}
	}()
	reader := bufio.NewReaderSize(connection, 256<<10)
	for {
		t := make(transfer, transferBytes)
		if _, err := io.ReadFull(reader, t); err != nil {
			return fmt.Errorf("read from the client: %w", err)
		}
		app.submitTransfer(t)
	}
}
