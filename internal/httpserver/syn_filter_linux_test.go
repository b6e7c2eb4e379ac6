package httpserver

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

func TestSYNFilterDropsOnlyNewConnectionsOfItsNetworks(t *testing.T) {
	for _, test := range []struct{ host, otherHost string }{{"127.0.0.1", "127.0.0.2"}, {"::1", "0:0:1::"}, {"::1", "0.0.0.0"}} {
		t.Run(test.host+" beside "+test.otherHost, func(t *testing.T) {
			listener, err := ListenTCP(t.Context(), net.JoinHostPort(test.host, "0"))
			if err != nil && test.host == "::1" {
				t.Skip("IPv6 is unavailable:", err)
			}
			require.NoError(t, err)
			defer listener.Close()
			dropHost := func(host string) {
				shares := map[netip.Prefix]float64{fairshare.NewSource(netip.MustParseAddr(host)).Network: 0}
				for index := range byte(maxLimitedSources - 1) {
					shares[netip.PrefixFrom(netip.AddrFrom4([4]byte{192, 0, 2, index}), 32)] = 0
				}
				require.NoError(t, listener.(synFilter).setPassShares(shares))
			}
			dropHost(test.otherHost)
			client, err := (&net.Dialer{Timeout: ReadTimeout}).DialContext(t.Context(), "tcp", listener.Addr().String())
			require.NoError(t, err)
			defer client.Close()

			dropHost(test.host)
			for range 2 * listeningSocketCount {
				_, err = (&net.Dialer{Timeout: 10 * time.Millisecond}).DialContext(t.Context(), "tcp", listener.Addr().String())
				var timeoutErr net.Error
				require.ErrorAs(t, err, &timeoutErr)
				require.True(t, timeoutErr.Timeout())
			}
			_, err = io.WriteString(client, "x")
			require.NoError(t, err)
			accepted, err := listener.Accept()
			require.NoError(t, err)
			defer accepted.Close()
			requireResponse(t, accepted)
		})
	}
}
