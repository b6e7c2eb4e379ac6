package client

import (
	"fmt"
	"net/netip"
	"net/url"
	"strings"
)

// Read tokens are bearer credentials, so they must not cross the Internet unencrypted.

// sharedAddressSpace is that of RFC 6598, which overlay networks use.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// checkPlainAddress fails if address is public.
func checkPlainAddress(address netip.Addr) error {
	if address = address.Unmap(); address.IsGlobalUnicast() && !address.IsPrivate() && !sharedAddressSpace.Contains(address) {
		return fmt.Errorf("the gateway's URL is http, and its address %s is public; read tokens need https there", address)
	}
	return nil
}

// checkPlainURL is checkPlainAddress for a host that hides name resolution. With http, a name must be one that public DNS does not serve.
func checkPlainURL(gatewayURL string) error {
	parsed, err := url.Parse(gatewayURL)
	if err != nil || parsed.Scheme == "https" {
		return err
	}
	name := strings.TrimSuffix(strings.ToLower(parsed.Hostname()), ".")
	if address, err := netip.ParseAddr(name); err == nil {
		return checkPlainAddress(address)
	}
	for _, suffix := range []string{".localhost", ".local", ".internal", ".home.arpa", ".test"} {
		if strings.HasSuffix(name, suffix) {
			return nil
		}
	}
	if name != "" && !strings.Contains(name, ".") && name[0] > '9' { // A URL parser reads a number as an IPv4 address.
		return nil
	}
	return fmt.Errorf("the gateway's URL is http, and its host %q can be public; read tokens need https, or a private address", name)
}
