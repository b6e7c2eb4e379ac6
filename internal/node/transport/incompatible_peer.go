package transport

import (
	"fmt"
	"time"
)

// incompatibleDialLifetime exceeds the interval between the dials of a peer that frames wait for.
const incompatibleDialLifetime = 30 * time.Second

// incompatibleDial is a dial that failed with ErrIncompatiblePeer. Inbound connections do not count, because anyone can open one.
type incompatibleDial struct {
	address  string
	failedAt time.Time
}

// CheckPeerVersions returns an error if a recently dialed peer has refused this node's protocol version or network.
func (t *Transport) CheckPeerVersions() error {
	if dial := t.incompatibleDial.Load(); dial != nil && time.Since(dial.failedAt) < incompatibleDialLifetime {
		return fmt.Errorf("%s refuses version %d and all earlier ones on network %s", dial.address, t.config.Version, t.config.Network)
	}
	return nil
}
