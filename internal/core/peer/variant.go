package peer

// Variant is the encoding of a message for the links that have negotiated at least the protocol version MinVersion.
type Variant struct {
	MinVersion uint64
	Payload    []byte
}

// VersionedNetwork sends the messages, fields and topics that a protocol version adds. The link selects the encoding when it queues the
// message, so a peer that has just been rolled back never receives one that it cannot decode.
type VersionedNetwork interface {
	// SendVariants is Network.Send of SelectPayload(variants, version) on each link with version.
	SendVariants(to ID, topic Topic, variants []Variant)
}

// SelectPayload returns the payload of the first of variants that a link with version carries, or nil. So the newest comes first.
func SelectPayload(variants []Variant, version uint64) []byte {
	for _, variant := range variants {
		if variant.MinVersion <= version {
			return variant.Payload
		}
	}
	return nil
}
