package gateway_test

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/core/replica"
	"github.com/nalora/nalora/internal/testnet/devnet"
)

// encodeClientHello returns the first message of a peer's TLS handshake, with the forged ticket of a committee member.
func (n *processNetwork) encodeClientHello() string {
	member := n.Spec.DeriveKeys(devnet.ValidatorID{Slot: 3}).Node
	ticket := fmt.Sprintf("%s%016x%x", member.PublicKey(), 1, member.Sign([]byte("another statement")))
	clientEnd, serverEnd := net.Pipe()
	defer serverEnd.Close()
	go func() {
		_ = tls.Client(clientEnd, &tls.Config{ServerName: "validator", MinVersion: tls.VersionTLS13, NextProtos: []string{
			fmt.Sprintf("nalora/5/%s/control", n.Genesis.ComputeNetworkID()), ticket,
		}}).HandshakeContext(context.Background())
	}()
	hello := make([]byte, 16<<10)
	count, _ := serverEnd.Read(hello) // The client writes the record at once.
	return string(hello[:count])
}

func (n *processNetwork) listPeerFloods(target string) map[string]flood {
	hello := n.encodeClientHello()
	return map[string]flood{
		"peer_silent_connections":    {5, sendAndHold(target, "")},
		"peer_incomplete_handshakes": {1, sendAndHold(target, hello)},
		"peer_new_connections": {1, func(ctx context.Context, addressIndex int, _ api.GatewayServiceClient) {
			if connection, err := dialFrom(ctx, floodNetwork, addressIndex, target); err == nil {
				_, _ = io.WriteString(connection, hello)
				time.Sleep(100 * time.Millisecond)
				_ = connection.Close()
			}
		}},
	}
}

func readView(b *testing.B, validator *devnet.Node) uint64 {
	request, err := http.NewRequestWithContext(b.Context(), http.MethodGet, validator.AdminURL()+"/status", nil)
	require.NoError(b, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(b, err)
	defer response.Body.Close()
	var status replica.Status
	require.NoError(b, json.NewDecoder(response.Body).Decode(&status))
	return uint64(status.View)
}

// startOnOneCore starts or restarts validator, pinned to a core that no other validator uses.
func (n *processNetwork) startOnOneCore(b *testing.B, validator *devnet.Node) {
	_, err := n.supervisor.Start(validator, devnet.StartOptions{CPUs: []int{runtime.NumCPU() - 1 - 2*validator.Slot}})
	require.NoError(b, err)
}

// measureRejoins restarts a validator without whose vote observer cannot leave its view. It returns the sorted times from
// each start to the next view, of which none exceeds rejoinTimeout.
func (n *processNetwork) measureRejoins(b *testing.B, restarted, observer *devnet.Node) (durations []time.Duration) {
	const trialCount, downtime, rejoinTimeout = 5, 1500 * time.Millisecond, 10 * time.Second
	for range trialCount {
		n.supervisor.GetProcess(restarted).Kill()
		time.Sleep(downtime)
		stalledView, startedAt := readView(b, observer), time.Now()
		n.startOnOneCore(b, restarted)
		for readView(b, observer) == stalledView && time.Since(startedAt) < rejoinTimeout {
			time.Sleep(2 * time.Millisecond)
		}
		durations = append(durations, time.Since(startedAt))
	}
	slices.Sort(durations)
	return durations
}

// BenchmarkRejoinUnderFloods compares the time from a validator's start until its first vote counts, before and during
// floods of every running validator's peer port from 1,000 addresses. It needs what BenchmarkFloodIsolation needs.
func BenchmarkRejoinUnderFloods(b *testing.B) {
	for _, name := range []string{"silent_connections", "incomplete_handshakes", "new_connections"} {
		b.Run(name, func(b *testing.B) {
			n := startProcessNetwork(b, 4)
			validators := n.ListNodes(devnet.RoleValidator)[:4]
			for _, validator := range validators {
				n.supervisor.GetProcess(validator).Stop()
			}
			var peerAddresses []string
			for _, validator := range validators[:3] {
				n.startOnOneCore(b, validator)
				peerAddresses = append(peerAddresses, validator.Config.Listen)
			}
			require.NoError(b, n.supervisor.WaitUntilReady(b.Context(), validators[:3]))
			observer, err := procfs.NewProc(n.supervisor.GetProcess(validators[0]).PID())
			require.NoError(b, err)
			reportRejoins := func(phase string) {
				durations := n.measureRejoins(b, validators[2], validators[0])
				b.ReportMetric(float64(durations[len(durations)/2].Milliseconds()), phase+"-median-ms")
				b.ReportMetric(float64(slices.Max(durations).Milliseconds()), phase+"-max-ms")
			}
			for b.Loop() {
				reportRejoins("before")
				_, stopFloods := n.startFloodProcess(b, "peer_"+name, peerAddresses)
				b.ReportMetric(measureBusyCores(b, observer, func() { reportRejoins("during") }), "validator-cores")
				stopFloods()
			}
		})
	}
}
