package protocol_test

import (
	"testing"

	"github.com/nalora/nalora/internal/storage/sampletest"
	"github.com/nalora/nalora/protocol"
)

func TestPaymentProofOfVersion5Decodes(t *testing.T) {
	chain := newSampleChain(4, 3, 2, 2)
	chain.signerIndexes = []int{0, 1, 3}
	sampletest.RequireEncoding(t, "payment-proof-v1.bin",
		&protocol.PaymentProof{Chains: []protocol.Chain{*chain.buildHopChain()}, Receipt: *chain.buildReceiptProof()})
}

func TestRegistryOfVersion5Decodes(t *testing.T) {
	genesis := newSampleChain(4, 3, 2, 2).genesis
	sampletest.RequireEncoding(t, "registry-v5.bin", &protocol.Registry{
		Parameters: genesis.Parameters, Union: genesis.Union, TargetVersion: 5, Issued: 2, Redeemed: 1, RestartView: 3, RestartHeight: 4,
		ExecutedOrders: []protocol.ExecutedOrder{{Shard: 1, Epoch: 6, View: 7, Hash: protocol.Hash{8}, IsSettled: true}},
	})
}
