package repair

import (
	"testing"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func FuzzRecordRequest(f *testing.F) {
	codectest.Fuzz(f, &Request{First: damage.KindBlock + 7, Count: 2})
}

func FuzzNodeCopy(f *testing.F) {
	codectest.Fuzz(f, &nodeCopy{proof: blockstore.NodeProof{After: make(protocol.Proof, 2)}})
}
