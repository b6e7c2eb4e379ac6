package config

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/nalora/nalora/internal/config/configfile"
)

// Gateway holds the settings of a gateway's public API.
type Gateway struct {
	TLSCertificate string `toml:"tls_certificate,omitempty"` // Path of a PEM certificate chain. Without one the API is plain HTTP.
	TLSKey         string `toml:"tls_key,omitempty"`         // Path of the certificate's PEM private key.
	// DatagramListen is the UDP address for returning wallets, or DatagramsOff. The default is that of the API if the gateway
	// has TLS, and otherwise DatagramsOff, because its clients then reach only a reverse proxy.
	DatagramListen string `toml:"datagram_listen,omitempty"`
	// ClientRequestsPerSecond limits each IPv4 address and IPv6 /64. The default, 0, sets no limit,
	// because one address can be a whole mobile network.
	ClientRequestsPerSecond int `toml:"client_requests_per_second,omitempty"`
	// UnlimitedNetworks are the reverse proxies, which have no rate limit. Without the key they are the loopback networks.
	UnlimitedNetworks []netip.Prefix `toml:"unlimited_networks,omitempty"`
	// Network is the path of a clients' network file. The gateway fetches phones' cross-shard credits from its gateways, and
	// the live page shows their shards. Without it, phones ask the recipient's shard themselves.
	Network string `toml:"network,omitempty"`
}

// ListUnlimitedNetworks returns UnlimitedNetworks or its default.
func (g *Gateway) ListUnlimitedNetworks() []netip.Prefix {
	if g.UnlimitedNetworks == nil {
		return []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8"), netip.MustParsePrefix("::1/128")}
	}
	return g.UnlimitedNetworks
}

func (g *Gateway) resolvePaths(filePath string) {
	configfile.ResolvePaths(filePath, &g.TLSCertificate, &g.TLSKey, &g.Network)
}

// DatagramsOff is the value of Gateway.DatagramListen for a gateway that serves only HTTP.
const DatagramsOff = "off"

func (g *Gateway) validate() error {
	const maxClientRequestsPerSecond = 1_000_000
	if (g.TLSCertificate == "") != (g.TLSKey == "") {
		return errors.New(`keys "gateway.tls_certificate" and "gateway.tls_key" must be set together`)
	}
	if err := checkListenAddress(g.DatagramListen); err != nil && g.DatagramListen != "" && g.DatagramListen != DatagramsOff {
		return fmt.Errorf(`key "gateway.datagram_listen": %w, nor %q`, err, DatagramsOff)
	}
	if g.ClientRequestsPerSecond < 0 || g.ClientRequestsPerSecond > maxClientRequestsPerSecond {
		return fmt.Errorf(`key "gateway.client_requests_per_second": %d is not between 0 and %d`,
			g.ClientRequestsPerSecond, maxClientRequestsPerSecond)
	}
	return nil
}
