package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlainHTTPReachesOnlyPrivateAddresses(t *testing.T) {
	for _, address := range []string{"127.0.0.1:80", "[::1]:80", "10.1.2.3:80", "192.168.0.1:80", "100.64.0.1:80", "[fd00::1]:80"} {
		require.NoError(t, refusePublicAddress("tcp", address, nil))
	}
	for _, address := range []string{"[2001:db8::1]:80", "[::ffff:192.0.2.1]:80"} {
		require.Error(t, refusePublicAddress("tcp", address, nil))
	}
	_, err := dialTCP(t.Context(), Gateway{URL: "http://192.0.2.1"}, "192.0.2.1:80") // It fails before a packet is sent.
	require.ErrorContains(t, err, "read tokens need https")
}

func TestPlainHTTPURLMustHaveAPrivateHost(t *testing.T) {
	for _, url := range []string{
		"https://a.example", "http://localhost:1", "http://[::1]:1", "http://10.1.2.3", "http://gateway", "http://a.internal",
	} {
		require.NoError(t, checkPlainURL(url))
	}
	for _, url := range []string{
		"http://a.example", "HTTP://192.0.2.1", "http://3221225985", "http://0xc0000201", "http://localhost.example",
	} {
		require.ErrorContains(t, checkPlainURL(url), "read tokens need https", url)
	}
}
