package gateway_test

import (
	"context"
	"flag"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var executablePath = flag.String("nalora", "", "the `program` that the process benchmarks run (default: build it)")

const (
	measuredDuration = 6 * time.Second
	onsetDuration    = 5 * time.Second // The flooding addresses are new at first, as phones are.
	transferTimeout  = 5 * time.Second
	firmRate         = 500
	phoneRate        = 100
	carrierRate      = 400
)

// The second byte of a client's loopback address.
const (
	floodNetwork = 1 + iota
	firmNetwork
	phoneNetwork
	carrierNetwork
)

// processNetwork is four validators and one gateway, as processes on loopback.
type processNetwork struct {
	*devnet.Network
	supervisor *devnet.Supervisor
	url        string
	gateway    procfs.Proc
	nonce      atomic.Uint64
	phoneCount atomic.Int64 // Each phone has a new address.
}

func startProcessNetwork(b *testing.B, gatewayCoreCount int, changes ...func(*devnet.Spec)) *processNetwork {
	supervisor := &devnet.Supervisor{Executable: *executablePath}
	if supervisor.Executable == "" {
		supervisor.Executable = filepath.Join(b.TempDir(), "nalora")
		output, err := exec.CommandContext(b.Context(), "go", "build", "-o", supervisor.Executable, "../../cmd/nalora").CombinedOutput()
		require.NoError(b, err, string(output))
	}
	spec, err := devnet.NewLocalSpec(devnet.LocalOptions{
		ShardCount: 2, ValidatorsPerShard: 4, GatewaysPerShard: 1, EpochDuration: time.Hour,
	})
	require.NoError(b, err)
	for _, change := range changes {
		change(&spec)
	}
	network, err := devnet.New(b.TempDir(), spec)
	require.NoError(b, err)
	b.Cleanup(network.Close)
	b.Cleanup(supervisor.Close)
	require.NoError(b, network.PlaceLocally())
	gatewayNode := network.ListNodes(devnet.RoleGateway)[0]
	gatewayNode.Config.Gateway.UnlimitedNetworks = []netip.Prefix{netip.MustParsePrefix("::1/128")}
	require.NoError(b, network.Write(network.Nodes))
	nodes := append([]*devnet.Node{gatewayNode}, network.ListNodes(devnet.RoleValidator)[:4]...)
	for _, node := range nodes {
		coreCount := 4
		if node == gatewayNode {
			coreCount = gatewayCoreCount
		}
		_, err := supervisor.Start(node, devnet.StartOptions{Environment: []string{fmt.Sprint("GOMAXPROCS=", coreCount)}})
		require.NoError(b, err)
	}
	require.NoError(b, supervisor.WaitUntilReady(b.Context(), nodes))
	process, err := procfs.NewProc(supervisor.GetProcess(gatewayNode).PID())
	require.NoError(b, err)
	return &processNetwork{Network: network, supervisor: supervisor, url: gatewayNode.APIURL(), gateway: process}
}

// dialFrom connects to target from the address with index in 127.network.0.0/16.
func dialFrom(ctx context.Context, network byte, index int, target string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, network, byte(index/250), byte(1+index%250))}}
	connection, err := dialer.DialContext(ctx, "tcp", target)
	if err != nil {
		return nil, err
	}
	return connection, connection.(*net.TCPConn).SetLinger(0) // TIME_WAIT would exhaust the ports.
}

func (n *processNetwork) connectFrom(network byte, index int, isHTTP2 bool) (gateway api.GatewayServiceClient, disconnect func()) {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.DialContext = func(ctx context.Context, _, target string) (net.Conn, error) {
		return dialFrom(ctx, network, index, target)
	}
	transport.Protocols.SetUnencryptedHTTP2(isHTTP2)
	transport.Protocols.SetHTTP1(!isHTTP2)
	if isHTTP2 {
		transport.MaxConnsPerHost = 1
	}
	return api.NewGatewayServiceClient(&http.Client{Transport: transport}, n.url), transport.CloseIdleConnections
}

func (n *processNetwork) signTransfer() *protocol.Transaction {
	key, sender := n.Spec.DeriveAccount(0)
	_, recipient := n.Spec.DeriveAccount(2)
	return protocol.TransactionContent{
		Network: n.Genesis.ComputeNetworkID(), Sender: sender, Recipient: recipient, Amount: 1, Nonce: n.nonce.Add(1),
		ValidUntil: protocol.NewTimestamp(time.Now().Add(time.Hour)),
	}.Sign(key)
}

func (n *processNetwork) issueToken(accountIndex int) []byte {
	key, address := n.Spec.DeriveAccount(accountIndex)
	return codec.Encode(protocol.NewReadToken(protocol.ReadGrant{
		Network: n.Genesis.ComputeNetworkID(), Address: address, Scope: protocol.ScopeHistory,
		ExpiresAt: protocol.NewTimestamp(time.Now().Add(time.Hour)),
	}, key))
}

func (n *processNetwork) settleTransfer(ctx context.Context, gateway api.GatewayServiceClient) bool {
	response, err := gateway.SubmitOne(ctx, &api.SubmitOneRequest{Transaction: n.signTransfer().Bytes()})
	return err == nil && response.GetResult() == "settled"
}

// measureP99 calls operate open-loop for duration. A failure is not repeated, and counts as transferTimeout.
func measureP99(rate int, duration time.Duration, operate func(ctx context.Context) bool) time.Duration {
	latencies, startedAt := make([]time.Duration, rate*int(duration/time.Second)), time.Now()
	var running sync.WaitGroup
	for index := range latencies {
		scheduledAt := startedAt.Add(time.Duration(index) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(scheduledAt))
		running.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), transferTimeout)
			defer cancel()
			if latencies[index] = transferTimeout; operate(ctx) {
				latencies[index] = time.Since(scheduledAt)
			}
		})
	}
	running.Wait()
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

// measureHonestClients returns the p99 of a connected firm's transfers, and that of phones that each connect, read and pay,
// from addresses of their own and from one carrier's address.
func (n *processNetwork) measureHonestClients(firm api.GatewayServiceClient, duration time.Duration) map[string]time.Duration {
	var firmP99, phoneP99, carrierP99 time.Duration
	token := n.issueToken(0)
	runPhone := func(ctx context.Context, network byte, index int) bool {
		phone, disconnect := n.connectFrom(network, index, false)
		defer disconnect()
		_, err := phone.GetAccount(ctx, &api.GetAccountRequest{Token: token})
		return err == nil && n.settleTransfer(ctx, phone)
	}
	var running sync.WaitGroup
	running.Go(func() {
		firmP99 = measureP99(firmRate, duration, func(ctx context.Context) bool { return n.settleTransfer(ctx, firm) })
	})
	running.Go(func() {
		carrierP99 = measureP99(carrierRate, duration, func(ctx context.Context) bool { return runPhone(ctx, carrierNetwork, 0) })
	})
	phoneP99 = measureP99(phoneRate, duration, func(ctx context.Context) bool {
		return runPhone(ctx, phoneNetwork, int(n.phoneCount.Add(1)))
	})
	running.Wait()
	return map[string]time.Duration{"firm": firmP99, "phone": phoneP99, "carrier": carrierP99}
}

// measureBusyCores returns the mean number of cores that process uses during measure.
func measureBusyCores(b *testing.B, process procfs.Proc, measure func()) float64 {
	before, err := process.Stat()
	require.NoError(b, err)
	startedAt := time.Now()
	measure()
	after, err := process.Stat()
	require.NoError(b, err)
	return (after.CPUTime() - before.CPUTime()) / time.Since(startedAt).Seconds()
}

// BenchmarkFloodIsolation compares honest clients' p99 before and during floods from 1,000 addresses. It needs Linux
// with 20,000 open files, 16 cores and 8 GiB of memory.
func BenchmarkFloodIsolation(b *testing.B) {
	for _, name := range []string{
		"silent_connections", "incomplete_requests", "new_connections", "balance_reads", "bad_signatures",
		"header_streams", "busy_feeds", "long_polls", "all",
	} {
		b.Run(name, func(b *testing.B) {
			defer debug.SetGCPercent(debug.SetGCPercent(1000)) // The clients' collections would count as latency.
			n := startProcessNetwork(b, 4)
			firm, _ := n.connectFrom(firmNetwork, 0, true)
			n.measureHonestClients(firm, time.Second)
			for b.Loop() {
				measurePhase := func(phase string, duration time.Duration) {
					for client, p99 := range n.measureHonestClients(firm, duration) {
						b.ReportMetric(float64(p99.Milliseconds()), client+"-"+phase+"-ms")
					}
				}
				measurePhase("before", measuredDuration)
				flooder, stopFloods := n.startFloodProcess(b, name, nil)
				measurePhase("onset", onsetDuration)
				b.ReportMetric(measureBusyCores(b, n.gateway, func() {
					b.ReportMetric(measureBusyCores(b, flooder, func() { measurePhase("during", measuredDuration) }), "flood-cores")
				}), "gateway-cores")
				stopFloods()
			}
		})
	}
}

// BenchmarkIdleFeeds measures the CPU use of a one-core gateway without and with 10,000 feeds of an idle account, each on its
// own connection and with the SDK's longest interval between proofs. It then measures the delay of another account's entries.
func BenchmarkIdleFeeds(b *testing.B) {
	const feedCount, maxProofInterval = 10_000, 55 * time.Second
	n := startProcessNetwork(b, 1)
	baseCores := measureBusyCores(b, n.gateway, func() { time.Sleep(measuredDuration) })
	var openCount atomic.Int64
	request := &api.StreamEntriesRequest{Token: n.issueToken(4), Follow: true, MaxProofIntervalMs: uint32(maxProofInterval.Milliseconds())}
	for index := range feedCount {
		reader, _ := n.connectFrom(phoneNetwork, index, false)
		if stream, err := reader.StreamEntries(b.Context(), request); err == nil && stream.Receive() {
			openCount.Add(1)
			go func() {
				_ = drainStream(stream, nil)
				openCount.Add(-1)
			}()
		}
	}
	firm, _ := n.connectFrom(firmNetwork, 0, true)
	for b.Loop() {
		b.ReportMetric(baseCores, "before-cores")
		b.ReportMetric(measureBusyCores(b, n.gateway, func() { time.Sleep(maxProofInterval + measuredDuration) }), "during-cores")
		b.ReportMetric(float64(openCount.Load()), "feeds")
		b.ReportMetric(float64(n.measureEntryDelay(b, firm, 100).Milliseconds()), "entry-max-ms")
	}
}

// measureEntryDelay returns the longest time from a result to the recipient's entry, over transferCount consecutive transfers.
func (n *processNetwork) measureEntryDelay(b *testing.B, gateway api.GatewayServiceClient, transferCount int) (longest time.Duration) {
	account, err := gateway.GetAccount(b.Context(), &api.GetAccountRequest{Token: n.issueToken(2)})
	require.NoError(b, err)
	feed, err := gateway.StreamEntries(b.Context(),
		&api.StreamEntriesRequest{Token: n.issueToken(2), AfterSequence: account.GetEntryCount(), Follow: true, MaxProofIntervalMs: 55_000})
	require.NoError(b, err)
	for range transferCount {
		require.True(b, n.settleTransfer(b.Context(), gateway))
		settledAt := time.Now()
		for feed.Receive() && feed.Msg().GetReceiptProof() == nil {
		}
		require.NoError(b, feed.Err())
		longest = max(longest, time.Since(settledAt))
	}
	return longest
}
