package gateway_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/testnet/devnet"
)

// maxPayloadBytes is what an MTU of 1,280 leaves to UDP over IPv6.
const maxPayloadBytes = 1280 - 48

// wallet pays through a new client each time, as an app does that the system has stopped meanwhile.
type wallet struct {
	*cluster
	network *client.Network
	store   *client.FileStore
	// wrapSocket, if it is set, is the wallet's network for datagrams.
	wrapSocket               func(dial func() (net.Conn, error)) (net.Conn, error)
	dialCount, exchangeCount atomic.Int64
	tlsConfig                *tls.Config
}

// newWallet returns a wallet that knows only gateways, each as another operator's.
func (c *cluster) newWallet(gateways ...*devnet.Node) *wallet {
	var listed []client.Gateway
	for _, node := range gateways {
		c.waitForAllVotes(node)
		listed = append(listed, client.Gateway{Shard: node.Shard, URL: node.APIURL(), Operator: node.Name})
	}
	network, err := client.NewNetwork(c.Genesis, listed)
	require.NoError(c.t, err)
	network.PinGateways = true
	return &wallet{cluster: c, network: network, store: client.NewFileStore(c.t.TempDir())}
}

func (w *wallet) openAccount() (*client.Client, *client.Account) {
	w.dialCount.Store(0)
	w.exchangeCount.Store(0)
	phone, err := client.New(w.network, client.Options{
		Checkpoints: w.store, TLSConfig: w.tlsConfig,
		DialGateway: func(ctx context.Context, _ client.Gateway, address string) (net.Conn, error) {
			w.dialCount.Add(1)
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
		DialDatagrams: func(ctx context.Context, _ client.Gateway, address string) (net.Conn, error) {
			w.exchangeCount.Add(1)
			dial := func() (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "udp", address) }
			if w.wrapSocket != nil {
				return w.wrapSocket(dial)
			}
			return dial()
		},
	})
	require.NoError(w.t, err)
	key, address := w.Spec.DeriveAccount(0)
	return phone, phone.OpenAccount(client.AccountConfig{Address: address, Signer: client.NewKeySigner(key)})
}

// readBalance returns the number of TCP connections that it took.
func (w *wallet) readBalance() (dialCount int64) {
	phone, account := w.openAccount()
	defer phone.Close()
	balance, err := account.GetBalance(w.ctx)
	require.NoError(w.t, err)
	require.Positive(w.t, balance.Account.Balance)
	return w.dialCount.Load()
}

// settle pays the account at recipientIndex, and returns the number of TCP connections and of exchanges that this took.
func (w *wallet) settle(recipientIndex int) (dialCount, exchangeCount int64) {
	phone, account := w.openAccount()
	defer phone.Close()
	_, recipient := w.Spec.DeriveAccount(recipientIndex)
	result, err := account.Pay(w.ctx, client.Payment{Recipient: recipient, Amount: 5})
	assert.NoError(w.t, err)
	assert.Equal(w.t, client.StatusSettled, result.Status)
	return w.dialCount.Load(), w.exchangeCount.Load()
}

// requireDatagramsOnly allows for a machine so busy that some payments hedge over HTTPS.
func (w *wallet) requireDatagramsOnly(recipientIndex int) {
	for {
		if dialCount, exchangeCount := w.settle(recipientIndex); dialCount == 0 {
			require.Positive(w.t, exchangeCount)
			return
		}
		require.False(w.t, w.t.Failed())
		w.store = client.NewFileStore(w.t.TempDir())
		w.settle(recipientIndex)
	}
}

func startTwoShards(t *testing.T) *wallet {
	c := newCluster(t, func(*cluster) {})
	source, destination := c.gateways[0], c.ListNodes(devnet.RoleGateway)[3]
	c.startNodes(append(c.ListNodes(devnet.RoleValidator)[4:], source, destination)...)
	return c.newWallet(source, destination)
}

func TestReturningWalletPaysWithoutAConnection(t *testing.T) {
	w := startTwoShards(t)
	dialCount, _ := w.settle(2)
	require.Positive(t, dialCount)
	w.requireDatagramsOnly(2)
	w.requireDatagramsOnly(1) // It is on the other shard.
}

// badSocket loses, delays and duplicates datagrams, and often moves to a new port, after which the earlier one receives nothing.
type badSocket struct {
	net.Conn // The newest one.
	t        testing.TB
	dial     func() (net.Conn, error)
	random   func() float64
	received chan []byte
	closed   chan struct{}
	mutex    sync.Mutex
}

func (s *badSocket) transmit(packet []byte, deliver func([]byte)) {
	assert.LessOrEqual(s.t, len(packet), maxPayloadBytes)
	packet = bytes.Clone(packet)
	for isSent := s.random() >= 0.05; isSent; isSent = s.random() < 0.1 {
		time.AfterFunc(time.Duration(s.random()*float64(40*time.Millisecond)), func() { deliver(packet) })
	}
}

func (s *badSocket) Write(packet []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.Conn == nil || s.random() < 0.5 {
		socket, err := s.dial()
		if err != nil {
			return 0, err
		}
		if s.Conn != nil {
			_ = s.Conn.Close()
		}
		s.Conn = socket
		go s.receivePackets(socket)
	}
	socket := s.Conn
	s.transmit(packet, func(packet []byte) { _, _ = socket.Write(packet) })
	return len(packet), nil
}

func (s *badSocket) receivePackets(socket net.Conn) {
	buffer := make([]byte, 1<<16)
	for count, err := socket.Read(buffer); err == nil; count, err = socket.Read(buffer) {
		s.transmit(buffer[:count], func(packet []byte) {
			select {
			case s.received <- packet:
			case <-s.closed:
			}
		})
	}
}

func (s *badSocket) Read(buffer []byte) (int, error) {
	select {
	case packet := <-s.received:
		return copy(buffer, packet), nil
	case <-s.closed:
		return 0, net.ErrClosed
	}
}

func (s *badSocket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.closed)
	if s.Conn == nil { // The attempt was closed before its first datagram.
		return nil
	}
	return s.Conn.Close()
}

func TestDatagramsSurviveLossReorderingAndAChangingAddress(t *testing.T) {
	w := startTwoShards(t)
	var mutex sync.Mutex
	generator := rand.New(rand.NewPCG(1, 2))
	w.wrapSocket = func(dial func() (net.Conn, error)) (net.Conn, error) {
		return &badSocket{t: t, dial: dial, received: make(chan []byte), closed: make(chan struct{}), random: func() float64 {
			mutex.Lock()
			defer mutex.Unlock()
			return generator.Float64()
		}}, nil
	}
	w.settle(2)
	for index := range 20 {
		w.requireDatagramsOnly(1 + index%2)
	}
}

// silentSocket is a network that drops all datagrams.
type silentSocket struct{ net.Conn }

func (silentSocket) Write(packet []byte) (int, error) { return len(packet), nil }

func TestWalletWithoutUDPFallsBackAndRemembersThat(t *testing.T) {
	c := newCluster(t, func(*cluster) {})
	c.startNodes(c.gateways[0])
	w := c.newWallet(c.gateways[0])
	w.wrapSocket = func(dial func() (net.Conn, error)) (net.Conn, error) {
		socket, err := dial()
		return silentSocket{socket}, err
	}
	var exchangeCounts []int64
	for len(exchangeCounts) < 2 {
		dialCount, exchangeCount := w.settle(2)
		if require.Positive(t, dialCount); exchangeCount > 0 || len(exchangeCounts) > 0 {
			exchangeCounts = append(exchangeCounts, exchangeCount)
		}
	}
	require.Equal(t, []int64{1, 0}, exchangeCounts)
}

func TestTicketsSurviveARestartAndAreReplacedAfterALostDisk(t *testing.T) {
	probe, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	c := newCluster(t, func(c *cluster) { c.gateways[0].Config.Gateway.DatagramListen = probe.LocalAddr().String() })
	gateway := c.gateways[0]
	require.NoError(t, probe.Close())
	c.startNodes(gateway)
	w := c.newWallet(gateway)
	w.settle(2)
	keyPath := filepath.Join(gateway.Config.DataDirectory, "ticket-keys")
	previousKeys, err := os.ReadFile(keyPath)
	require.NoError(t, err)
	restart := func(changeDisk func()) {
		c.stopNodes(gateway)
		changeDisk()
		c.startNodes(gateway)
		c.waitForAllVotes(gateway)
	}
	restart(func() {})
	w.requireDatagramsOnly(2)
	keys, err := os.ReadFile(keyPath)
	require.NoError(t, err)
	require.Equal(t, previousKeys, keys)

	restart(func() { require.NoError(t, os.Remove(keyPath)) })
	dialCount, _ := w.settle(2)
	require.Positive(t, dialCount)
	w.requireDatagramsOnly(2)
}

func TestGatewayWithoutDatagramsGrantsNoTicket(t *testing.T) {
	c := newCluster(t, func(c *cluster) { c.gateways[0].Config.Gateway.DatagramListen = config.DatagramsOff })
	c.startNodes(c.gateways[0])
	w := c.newWallet(c.gateways[0])
	for range 2 {
		_, exchangeCount := w.settle(2)
		require.Zero(t, exchangeCount)
	}
}

func TestResultAfterAStallAndAnEpochChangeCausesNoConnection(t *testing.T) {
	t.Parallel()
	const epochDuration = 8 * time.Second
	c := startClusterWithEpochs(t, 2*testTimeout, 4, epochDuration, func(*cluster) {})
	c.startNodes(c.gateways...)
	w := c.newWallet(c.gateways...)
	w.settle(2)
	w.settle(2) // It has the current epoch, unless that has just ended.
	stopped := c.ListNodes(devnet.RoleValidator)[:2]
	c.stopNodes(stopped...)
	status, err := connectAPI(c.gateways[0]).GetStatus(c.ctx, &api.GetStatusRequest{})
	require.NoError(t, err)
	settled := make(chan int64)
	go func() {
		dialCount, _ := w.settle(2)
		settled <- dialCount
	}()
	// The phone holds its transfer and a watch at each witness, and would no longer accept the epoch's committee without them.
	require.Eventually(t, func() bool {
		return time.Since(time.UnixMicro(status.GetEpochEndsAtUs())) > 4*time.Second &&
			!slices.ContainsFunc(c.gateways, func(node *devnet.Node) bool { return !c.hasWaitingDatagrams(node) }) &&
			w.exchangeCount.Load() >= 3
	}, testTimeout, 100*time.Millisecond)
	time.Sleep(time.Second)
	previousCount := w.dialCount.Load()
	c.startNodes(stopped...)
	require.Equal(t, previousCount, <-settled)
}

func TestEpochChangeCostsAReturningWalletNoConnection(t *testing.T) {
	t.Parallel()
	const epochDuration = 5 * time.Second
	c := startClusterWithEpochs(t, 2*testTimeout, 4, epochDuration, func(*cluster) {})
	c.startNodes(c.gateways...)
	w := c.newWallet(c.gateways...)
	// The witnesses of one change grant their tickets. On a busy machine, a later payment can still hedge over HTTPS.
	for dialCount, exchangeCount := w.settle(2); dialCount > 0 || exchangeCount < 1+2+1; dialCount, exchangeCount = w.settle(2) {
		require.False(t, t.Failed())
		status, err := connectAPI(c.gateways[0]).GetStatus(c.ctx, &api.GetStatusRequest{})
		require.NoError(t, err)
		time.Sleep(time.Until(time.UnixMicro(status.GetEpochEndsAtUs())) + 3500*time.Millisecond)
	}
}

func TestReturningWalletReadsItsBalanceWithoutAConnection(t *testing.T) {
	c := newCluster(t, func(*cluster) {})
	c.startNodes(c.gateways[0])
	w := c.newWallet(c.gateways[0])
	require.Positive(t, w.readBalance())
	for w.readBalance() > 0 { // On a busy machine a read can fall back to HTTPS.
		require.NoError(t, c.ctx.Err())
	}
}

func TestWakingWalletNeedsOneConnectionOrNoUDP(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("a local gateway's UDP port equals that of its URL only on Linux")
	}
	t.Parallel()
	const epochDuration = time.Second
	tlsConfig := &tls.Config{}
	c := startClusterWithEpochs(t, 2*testTimeout, 4, epochDuration, func(c *cluster) {
		for _, node := range c.gateways {
			tlsConfig.RootCAs = writeCertificate(t, &node.Config.Gateway)
		}
	})
	c.startNodes(c.gateways...)
	var listed []client.Gateway
	for _, node := range c.gateways {
		listed = append(listed, client.Gateway{URL: node.APIURL(), Operator: node.Name})
	}
	network, err := client.NewNetwork(c.Genesis, listed)
	require.NoError(t, err)
	time.Sleep(10 * epochDuration) // A wallet that is fewer epochs behind gets its witnesses' tickets.
	w := &wallet{cluster: c, network: network, tlsConfig: tlsConfig}
	wake := func() (dialCount int64) {
		w.store = client.NewFileStore(t.TempDir())
		return w.readBalance()
	}
	for wake() > 1 { // A witness can lag, lead or be slow.
		require.NoError(t, c.ctx.Err())
	}
	w.wrapSocket = func(dial func() (net.Conn, error)) (net.Conn, error) {
		socket, err := dial()
		return silentSocket{socket}, err
	}
	require.GreaterOrEqual(t, wake(), int64(len(c.gateways)))
}

func (c *cluster) hasWaitingDatagrams(node *devnet.Node) bool {
	request, _ := http.NewRequestWithContext(c.ctx, http.MethodGet, node.AdminURL()+"/metrics", nil) // The URL is valid.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	return regexp.MustCompile(`(?m)^nalora_gateway_waiting_requests [1-9]`).Match(text)
}
