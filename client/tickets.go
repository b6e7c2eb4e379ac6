package client

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/protocol"
)

// TicketStore is an optional extension of Options.Checkpoints, which FileStore has. With it, a new Client sends its first payment as a
// datagram, and needs no handshake. The data is secret: it lets its reader decrypt the client's next request to each gateway, and forge
// that gateway's reply. It is a cache, so the store reports no errors.
type TicketStore interface {
	// LoadTickets returns the newest data of SaveTickets, or nil.
	LoadTickets(network protocol.NetworkID, shard protocol.ShardID) []byte
	SaveTickets(network protocol.NetworkID, shard protocol.ShardID, data []byte)
}

func (s *FileStore) buildTicketPath(network protocol.NetworkID, shard protocol.ShardID) string {
	return filepath.Join(s.directory, fmt.Sprintf("%s-shard-%d.tickets", network, shard))
}

// LoadTickets implements TicketStore.
func (s *FileStore) LoadTickets(network protocol.NetworkID, shard protocol.ShardID) []byte {
	data, _ := os.ReadFile(s.buildTicketPath(network, shard))
	return data
}

// SaveTickets implements TicketStore.
func (s *FileStore) SaveTickets(network protocol.NetworkID, shard protocol.ShardID, data []byte) {
	if os.MkdirAll(s.directory, 0o700) == nil {
		_ = atomicfile.WriteBytes(s.buildTicketPath(network, shard), data, 0o600)
	}
}
