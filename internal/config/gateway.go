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

func (g *Gateway) validate() error {
	const maxClientRequestsPerSecond = 1_000_000
	if (g.TLSCertificate == "") != (g.TLSKey == "") {
		return errors.New(`keys "gateway.tls_certificate" and "gateway.tls_key" must be set together`)
	}
	if g.ClientRequestsPerSecond < 0 || g.ClientRequestsPerSecond > maxClientRequestsPerSecond {
		return fmt.Errorf(`key "gateway.client_requests_per_second": %d is not between 0 and %d`,
			g.ClientRequestsPerSecond, maxClientRequestsPerSecond)
	}
	return nil
}
