package blockstore

import (
	"testing"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/storage/sampletest"
	"github.com/nalora/nalora/protocol"
)

func TestRecordsOfVersion5Decode(t *testing.T) {
	sampletest.RequireEncoding(t, "unchecked-v1.bin", new(UncheckedRecord))
	chain := ledgertest.NewNetwork(ledgertest.Options{}).NewChain(t, 0)
	chain.Version = protocol.Version5
	chain.AppendTransactions()
	sampletest.RequireEncoding(t, "deferred-v1.bin", &DeferredRecord{*chain.CertifyHeight(1)})
}
