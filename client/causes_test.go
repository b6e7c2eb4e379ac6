package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

func TestOnlyTheGatewaysOwnStatementOpensAnEpoch(t *testing.T) {
	network := protocol.NetworkID{1}
	for body, isStatement := range map[string]bool{
		protocol.FormatOpenEpoch(network, 2, 3):               true,
		protocol.FormatOpenEpoch(network, 2, 4):               false,
		protocol.FormatOpenEpoch(protocol.NetworkID{9}, 2, 3): false,
		"404 page not found\n":                                false,
		"":                                                    false,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(writer, body)
		}))
		t.Cleanup(server.Close)
		opened := openConnection(t, server.URL)
		opened.network = network
		_, err := opened.FetchClosingHash(t.Context(), 2, 3)
		require.Error(t, err)
		require.Equal(t, isStatement, errors.Is(err, lightclient.ErrEpochOpen), "%q", body)
	}
}

func openConnection(t *testing.T, url string) *connection {
	network, err := NewNetwork(ledgertest.NewNetwork(ledgertest.Options{}).Genesis, []Gateway{{URL: url, Operator: "a"}})
	require.NoError(t, err)
	opened, err := New(network, Options{})
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	return opened.getConnections(0)[0]
}

func checkClockOf(connections ...*connection) error {
	opened := &Client{}
	opened.gateways.Store(&gatewaySet{all: connections})
	return opened.CheckClock()
}

func TestServerWithoutHTTP2IsNamedAsTheCause(t *testing.T) {
	handler := http.NotFoundHandler()
	plain, secure, closed := httptest.NewServer(handler), httptest.NewTLSServer(handler), httptest.NewServer(handler)
	t.Cleanup(plain.Close)
	t.Cleanup(secure.Close)
	closed.Close()
	untrusted := httptest.NewUnstartedServer(handler)
	untrusted.EnableHTTP2 = true
	untrusted.StartTLS()
	t.Cleanup(untrusted.Close)
	trusting := secure.Client().Transport.(*http.Transport).TLSClientConfig
	for name, test := range map[string]struct {
		url       string
		tlsConfig *tls.Config
		isNamed   bool
	}{
		"cleartext":             {plain.URL, nil, true},
		"TLS":                   {secure.URL, trusting, true},
		"untrusted certificate": {untrusted.URL, nil, false},
		"refused connection":    {closed.URL, nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			opened := openConnection(t, test.url)
			opened.tlsConfig = test.tlsConfig
			opened.startMultiplexing()
			_, err := opened.FetchHeader(t.Context())
			require.Error(t, err)
			require.Equal(t, test.isNamed, strings.Contains(err.Error(), "did not respond over HTTP/2"), "%v", err)
		})
	}
}

// payThrough returns the error of a payment to a network whose only gateway is server.
func payThrough(t *testing.T, server *httptest.Server) error {
	ledger := ledgertest.NewNetwork(ledgertest.Options{})
	network, err := NewNetwork(ledger.Genesis, []Gateway{{URL: server.URL, Operator: "a"}})
	require.NoError(t, err)
	opened, err := New(network, Options{})
	require.NoError(t, err)
	defer opened.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		for opened.getConnections(0)[0].streamErr.Load() == nil && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	payer := ledger.GetAccount(0, 1)
	_, err = opened.OpenAccount(AccountConfig{Address: payer.Address, Signer: NewKeySigner(payer.Key)}).Pay(ctx,
		Payment{Recipient: ledger.GetAccount(0, 2).Address, Amount: 1, Nonce: 1, MaxFee: new(uint64(0))})
	require.ErrorIs(t, err, context.Canceled)
	return err
}

func TestAbandonedPaymentNamesTheGatewaysFailure(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	require.Regexp(t, "POST /v1/transfer: status 404.*"+server.URL, payThrough(t, server).Error())
}

func TestAbandonedPaymentNamesAWrongClock(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Date", time.Now().Add(time.Hour).UTC().Format(http.TimeFormat))
		writer.WriteHeader(http.StatusBadRequest)
	}))
	defer server.Close()
	clockErr, isNamed := errors.AsType[*ClockError](payThrough(t, server))
	require.True(t, isNamed)
	require.InDelta(t, -time.Hour, clockErr.Offset, float64(time.Minute))
}

func TestClockIsBlamedOnlyIfEveryGatewayDisagreesWithIt(t *testing.T) {
	for name, test := range map[string]struct {
		localOffsets []time.Duration // From each gateway's clock.
		expected     error
	}{
		"no response":       {},
		"right":             {localOffsets: []time.Duration{0, time.Second}},
		"one wrong gateway": {localOffsets: []time.Duration{0, time.Hour}},
		"both directions":   {localOffsets: []time.Duration{-time.Hour, time.Hour}},
		"ahead":             {[]time.Duration{16 * time.Second, time.Hour}, &ClockError{15 * time.Second}},
		"behind":            {[]time.Duration{-time.Hour, -11 * time.Minute}, &ClockError{-11 * time.Minute}},
	} {
		date, opened := time.Unix(1_800_000_000, 0).UTC(), []*connection{{}}
		for _, offset := range test.localOffsets {
			opened = append(opened, &connection{})
			opened[len(opened)-1].clockOffset.recordDate(date.Format(http.TimeFormat), date.Add(offset), date.Add(offset))
		}
		require.Equal(t, test.expected, checkClockOf(opened...), name)
	}
}

func TestOldSampleOfAnIdleGatewayDoesNotHideAWrongClock(t *testing.T) {
	for idleTime, expected := range map[time.Duration]error{time.Hour: nil, 24 * time.Hour: &ClockError{-11 * time.Minute}} {
		idle, active, date := &connection{}, &connection{}, time.Unix(1_800_000_000, 0).UTC()
		idle.clockOffset.recordDate(date.Format(http.TimeFormat), date, date)
		localTime := date.Add(idleTime - 11*time.Minute)
		active.clockOffset.recordDate(date.Add(idleTime).Format(http.TimeFormat), localTime, localTime)
		require.Equal(t, expected, checkClockOf(idle, active), idleTime)
	}
}
