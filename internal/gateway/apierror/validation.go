package apierror

import (
	"fmt"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/protocol"
)

// NewMalformedError returns an ErrMalformed for the field fieldName.
func NewMalformedError(fieldName string, cause error) error {
	return fmt.Errorf("%w: %s: %w", ErrMalformed, fieldName, cause)
}

// CheckElementCount returns an ErrTooLarge if the list name has too many elements for one request.
func CheckElementCount(name string, count int) error {
	if count > api.MaxRequestElements {
		return fmt.Errorf("%w: %d %s, the limit is %d", ErrTooLarge, count, name, api.MaxRequestElements)
	}
	return nil
}

// ShardScope is the shard that a gateway serves, among the ShardCount of its network.
type ShardScope struct {
	Shard      protocol.ShardID
	ShardCount int
}

// CheckShard returns an ErrWrongShard unless shard is the gateway's.
func (s ShardScope) CheckShard(shard protocol.ShardID) error {
	if shard != s.Shard {
		return fmt.Errorf("%w: the request is for shard %d, this gateway serves shard %d", ErrWrongShard, shard, s.Shard)
	}
	return nil
}

// ParsePeerShard checks that the field name holds a shard of the network other than this one.
func (s ShardScope) ParsePeerShard(name string, shard uint32) (protocol.ShardID, error) {
	if int(shard) >= s.ShardCount {
		return 0, fmt.Errorf("%w %d in %s: the network has %d shards", protocol.ErrUnknownShard, shard, name, s.ShardCount)
	}
	if protocol.ShardID(shard) == s.Shard {
		return 0, fmt.Errorf("%w: %s %d is this gateway's own shard", ErrWrongShard, name, shard)
	}
	return protocol.ShardID(shard), nil
}
