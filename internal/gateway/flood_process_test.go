package gateway_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/protocol"
)

const (
	floodAddressCount = 1000
	redialDelay       = 10 * time.Millisecond // A flooding client's round trip.
	// floodVariable holds the floodConfig of a child process. A separate process keeps the floods' goroutines and garbage
	// collections out of the honest clients' latencies.
	floodVariable = "NALORA_TEST_FLOOD"
)

type floodConfig struct {
	Name string // A key of listFloods or listPeerFloods, or "all".
	// PeerAddresses are the targets of a peer flood.
	PeerAddresses []string
	Spec          devnet.Spec
	// Nonce is the newest one of the honest clients, whose sender the forged transfers claim.
	Nonce uint64
	URL   string
}

func TestMain(m *testing.M) {
	if encoded := os.Getenv(floodVariable); encoded == "" {
		m.Run()
	} else if err := runFloodProcess(encoded); err != nil {
		log.Fatal(err)
	}
}

// startFloodProcess returns when the flood begins. The process can use half of the machine's cores.
func (n *processNetwork) startFloodProcess(b *testing.B, name string, peerAddresses []string) (process procfs.Proc, stop func()) {
	encoded, err := json.Marshal(floodConfig{Name: name, PeerAddresses: peerAddresses, Spec: n.Spec, URL: n.url, Nonce: n.nonce.Load()})
	require.NoError(b, err)
	command := exec.CommandContext(b.Context(), os.Args[0])
	command.Env = append(os.Environ(), floodVariable+"="+string(encoded), "GOGC=400", fmt.Sprint("GOMAXPROCS=", runtime.NumCPU()/2))
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(b, err)
	output, err := command.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, command.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(b, err)
	process, err = procfs.NewProc(command.Process.Pid)
	require.NoError(b, err)
	return process, func() {
		require.NoError(b, input.Close())
		require.NoError(b, command.Wait())
	}
}

// runFloodProcess floods from each of floodAddressCount addresses until its standard input ends. Several floods divide
// their concurrency between them.
func runFloodProcess(encodedConfig string) error {
	var config floodConfig
	if err := json.Unmarshal([]byte(encodedConfig), &config); err != nil {
		return err
	}
	genesis, _, err := config.Spec.BuildGenesis()
	if err != nil {
		return err
	}
	n := &processNetwork{Network: &devnet.Network{Spec: config.Spec, Genesis: genesis}, url: config.URL}
	n.nonce.Store(config.Nonce)
	floods := n.listFloods()
	maps.DeleteFunc(floods, func(name string, _ flood) bool { return name != config.Name && config.Name != "all" })
	var selected []flood
	for _, next := range floods {
		selected = append(selected, flood{max(1, 2*next.concurrency/(len(floods)+1)), next.send})
	}
	for _, target := range config.PeerAddresses {
		selected = append(selected, n.listPeerFloods(target)[config.Name])
	}
	if _, err := os.Stdout.WriteString("\n"); err != nil {
		return err
	}
	for addressIndex := range floodAddressCount {
		shared, _ := n.connectFrom(floodNetwork, addressIndex, true)
		for _, next := range selected {
			for range next.concurrency {
				go func() {
					for ; ; time.Sleep(redialDelay) {
						next.send(context.Background(), addressIndex, shared)
					}
				}()
			}
		}
	}
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

// flood is what each flooding address repeats on concurrency goroutines.
type flood struct {
	concurrency int
	send        floodSender
}

type floodSender func(ctx context.Context, addressIndex int, shared api.GatewayServiceClient)

// sendAndHold sends text on a new connection, and keeps that open until target closes it.
func sendAndHold(target, text string) floodSender {
	return func(ctx context.Context, addressIndex int, _ api.GatewayServiceClient) {
		if connection, err := dialFrom(ctx, floodNetwork, addressIndex, target); err == nil {
			_, _ = io.WriteString(connection, text)
			_, _ = io.Copy(io.Discard, connection)
			_ = connection.Close()
		}
	}
}

func (n *processNetwork) listFloods() map[string]flood {
	sendText := func(text string) floodSender { return sendAndHold(strings.TrimPrefix(n.url, "http://"), text) }
	forged := &api.SubmitRequest{}
	for range 64 {
		signature := *(*protocol.Signature)(n.signTransfer().NewBatchItem().Signature)
		forged.Transactions = append(forged.Transactions, n.signTransfer().AttachSignature(signature).Bytes())
	}
	token := n.issueToken(2)
	credits := []*api.CreditQuery{{SourceShard: 1, OutboxIndex: 1 << 40, TransactionId: make([]byte, len(protocol.Hash{}))}}
	return map[string]flood{
		"silent_connections": {17, sendText("")},
		"incomplete_requests": {10, sendText(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: gateway\r\nContent-Type: application/proto\r\n"+
			"Content-Length: %d\r\n\r\n", api.GatewayServiceSubmitOneProcedure, api.MaxRequestBytes))},
		"new_connections": {2, sendText(fmt.Sprintf("GET %s HTTP/1.1\r\nHost: gateway\r\nConnection: close\r\n\r\n",
			protocol.ClosingHashPath(n.Genesis.ComputeNetworkID(), 0, 9)))},
		"balance_reads": {8, func(ctx context.Context, _ int, shared api.GatewayServiceClient) {
			_, _ = shared.GetAccount(ctx, &api.GetAccountRequest{Token: token})
		}},
		"bad_signatures": {2, func(ctx context.Context, _ int, shared api.GatewayServiceClient) { submitAndDrain(ctx, shared, forged) }},
		"header_streams": {4, func(ctx context.Context, _ int, shared api.GatewayServiceClient) {
			_ = drainStream(shared.WatchHeaders(ctx, &api.WatchHeadersRequest{}))
		}},
		"busy_feeds": {4, func(ctx context.Context, _ int, shared api.GatewayServiceClient) {
			_ = drainStream(shared.StreamEntries(ctx, &api.StreamEntriesRequest{Token: token, Follow: true}))
		}},
		"long_polls": {20, func(ctx context.Context, _ int, shared api.GatewayServiceClient) {
			_ = drainStream(shared.WatchCredits(ctx, &api.WatchCreditsRequest{Credits: credits}))
		}},
	}
}
