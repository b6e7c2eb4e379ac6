package transport

import (
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
)

// oldestLinkVersion is the oldest protocol version whose frames and messages this build speaks. Together with the newer ones and
// the ticket it must fit maxProtocolNames.
const oldestLinkVersion = protocol.FirstRollingVersion

// listProtocols returns the ALPN protocol names by descending version, and then by class. A TLS server selects its first name that
// the client offers, so a link has the newest version of both ends. Nodes of different networks share no name.
func listProtocols(network protocol.NetworkID, newestVersion uint64) (names []string) {
	for version := newestVersion; version >= oldestLinkVersion; version-- {
		for linkClass := range classCount {
			names = append(names, fmt.Sprintf("nalora/%d/%s/%s", version, network, linkClass))
		}
	}
	return names
}

// listOfferedProtocols returns the ALPN names of a dial. Every release expects the ticket as the second.
func (t *Transport) listOfferedProtocols(key channelKey) (names []string) {
	for index := int(key.class); index < len(t.protocols); index += int(classCount) {
		names = append(names, t.protocols[index])
	}
	return slices.Insert(names, 1, t.createTicket(key.id))
}

// getLinkVersion returns the protocol version of the ALPN name that a handshake has negotiated.
func (t *Transport) getLinkVersion(name string) uint64 {
	return t.config.Version - uint64(slices.Index(t.protocols, name)/int(classCount))
}

// SendVariants implements peer.VersionedNetwork. The limits apply to the largest variant.
func (t *Transport) SendVariants(to peer.ID, topic peer.Topic, variants []peer.Variant) {
	largest := slices.MaxFunc(variants, func(first, second peer.Variant) int { return len(first.Payload) - len(second.Payload) })
	t.sendFrame(to, frame{topic: topic, payload: largest.Payload, variants: variants, time: time.Now()})
}

// selectPayload returns what a link with version carries of f, and whether it carries anything.
func (f *frame) selectPayload(version uint64) (payload []byte, isCarried bool) {
	if f.variants == nil {
		return f.payload, true
	}
	payload = peer.SelectPayload(f.variants, version)
	return payload, payload != nil
}
