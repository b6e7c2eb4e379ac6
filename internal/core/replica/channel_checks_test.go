package replica

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

func TestRemoteRecordMustNotRestOnALaterOrAnotherBlock(t *testing.T) {
	node := chaintest.NewNode(t, ledgertest.NewNetwork(ledgertest.Options{ShardCount: 2}).NewChain(t, 0), chain.Config{})
	for range 2 {
		chaintest.AppendTransfers(node.Reference, 1, 2)
	}
	node.AdvanceTo(1)
	prefix := node.GetCommitted().Channels[1].Outbox
	node.AdvanceTo(2)
	r, head := &Replica{chain: node.Chain}, node.GetCommitted()
	outbox, documentHash := head.Channels[1].Outbox, protocol.HashValue(&head.Committee.Document)
	require.Less(t, prefix.Size, outbox.Size)
	for _, inbox := range []protocol.Tree{{}, prefix, outbox} {
		require.NoError(t, r.checkRemoteRecord(head, 1, &protocol.Channel{Inbox: inbox, PeerDocumentHash: documentHash}))
	}
	for name, remote := range map[string]protocol.Channel{
		"later credit":          {Inbox: protocol.Tree{Size: outbox.Size + 1, Root: outbox.Root}, PeerDocumentHash: documentHash},
		"other credits":         {Inbox: protocol.Tree{Size: outbox.Size, Root: prefix.Root}, PeerDocumentHash: documentHash},
		"fewer, other credits":  {Inbox: protocol.Tree{Size: prefix.Size, Root: outbox.Root}, PeerDocumentHash: documentHash},
		"later acknowledgement": {Acknowledged: 1, PeerDocumentHash: documentHash},
		"later epoch":           {PeerEpoch: 1},
		"other committee":       {PeerDocumentHash: protocol.Hash{1}},
	} {
		assert.ErrorContains(t, r.checkRemoteRecord(head, 1, &remote), "has accepted a certified block that is missing", name)
	}
}
