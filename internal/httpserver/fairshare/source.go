// Package fairshare divides a server's resources between the sources of its traffic. A Pool shares what is held,
// such as connections and memory, and a Queue shares what is used in turns, such as CPU time.
//
// Both are work-conserving: one source can use everything that no other source requests.
package fairshare

import "net/netip"

// ipv6SourceBits is the prefix length that one site is commonly assigned.
const ipv6SourceBits = 48

// Source identifies the party that is charged for a resource.
type Source struct {
	Network netip.Prefix
	Port    uint16 // Not 0 if the source is a single connection.
	Index   uint16 // It distinguishes the sources of a party that has several shares.
	// IsEarned marks a share that its party has paid for. In a Queue it precedes sources that have only just appeared.
	IsEarned bool
}

// NewSource returns the source of an IPv4 address, or of the /48 network of an IPv6 address.
func NewSource(address netip.Addr) Source {
	address = address.Unmap()
	network, _ := address.Prefix(min(address.BitLen(), ipv6SourceBits)) // It fails only for a length above BitLen.
	return Source{Network: network}
}
