package benchmark

// PhoneKind is the software, the stored state and the network of a phone.
type PhoneKind uint8

// Kinds of phone.
const (
	PhoneReturning    PhoneKind = iota // A native wallet with what it stored from its last payment.
	PhoneFirstContact                  // A native wallet with only its shard's stake document.
	PhoneBrowser                       // A returning wallet in a page.
	PhoneUDPBlocked                    // A returning native wallet whose network drops every datagram.
)

func (k PhoneKind) String() string {
	return [...]string{"returning_phone", "first_contact", "browser", "udp_blocked"}[k]
}

// SelectPhoneKind returns the kind for a draw that is uniform from 0 to 1.
func (l *Load) SelectPhoneKind(draw float64) PhoneKind {
	switch {
	case draw < l.PhoneFirstContactShare:
		return PhoneFirstContact
	case draw < l.PhoneFirstContactShare+l.PhoneBrowserShare:
		return PhoneBrowser
	case draw < l.PhoneFirstContactShare+l.PhoneBrowserShare+l.PhoneBlockedShare:
		return PhoneUDPBlocked
	}
	return PhoneReturning
}
