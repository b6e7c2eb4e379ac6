package service

import (
	"fmt"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/protocol"
)

func newMalformedError(fieldName string, cause error) error {
	return fmt.Errorf("%w: %s: %w", errMalformed, fieldName, cause)
}

func checkElementCount(name string, count int) error {
	if count > api.MaxRequestElements {
		return fmt.Errorf("%w: %d %s, the limit is %d", errTooLarge, count, name, api.MaxRequestElements)
	}
	return nil
}

func (s *Service) checkShard(shard protocol.ShardID) error {
	if shard != s.config.Shard {
		return fmt.Errorf("%w: the request is for shard %d, this gateway serves shard %d", errWrongShard, shard, s.config.Shard)
	}
	return nil
}

// parsePeerShard checks that the field name holds a shard of the network other than this one.
func (s *Service) parsePeerShard(name string, shard uint32) (protocol.ShardID, error) {
	if shardCount := len(s.config.Genesis.Shards); int(shard) >= shardCount {
		return 0, fmt.Errorf("%w %d in %s: the network has %d shards", protocol.ErrUnknownShard, shard, name, shardCount)
	}
	if protocol.ShardID(shard) == s.config.Shard {
		return 0, fmt.Errorf("%w: %s %d is this gateway's own shard", errWrongShard, name, shard)
	}
	return protocol.ShardID(shard), nil
}
