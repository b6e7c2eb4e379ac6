package ceremony

import (
	"testing"

	"github.com/nalora/nalora/internal/storage/sampletest"
	"github.com/nalora/nalora/protocol"
)

func TestOrderOfVersion5Decodes(t *testing.T) {
	sampletest.RequireEncoding(t, "order-v3.bin", &Order{
		Content: Content{
			Network: protocol.NetworkID{1}, Shard: 2, Epoch: 3, Counter: 4, BlockView: 5, BlockHash: protocol.Hash{6},
			StalledShards: []protocol.ShardID{7}, LostNodes: []protocol.PublicKey{{8}}, IsArchiveLost: true, Nonce: protocol.Hash{9},
		},
		Approvals: []protocol.Approval{{Key: protocol.PublicKey{10}, Signature: protocol.Signature{11}}},
	})
}
