package replica

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/protocol"
)

func TestCursorIsAheadIfItRestsOnALaterOrAnotherBlock(t *testing.T) {
	const epoch = 7
	own := protocol.Channel{Outbox: protocol.Tree{Size: 5, Root: protocol.Hash{1}}, Inbox: protocol.Tree{Size: 3}}
	assert.False(t, isCursorAhead(&protocol.Channel{Inbox: own.Outbox, Acknowledged: 3, PeerEpoch: epoch}, &own, epoch))
	assert.False(t, isCursorAhead(&protocol.Channel{Inbox: protocol.Tree{Size: 4}}, &own, epoch))
	for name, remote := range map[string]protocol.Channel{
		"later credit":          {Inbox: protocol.Tree{Size: 6}},
		"other credits":         {Inbox: protocol.Tree{Size: 5, Root: protocol.Hash{2}}},
		"later acknowledgement": {Acknowledged: 4},
		"later epoch":           {PeerEpoch: epoch + 1},
	} {
		assert.True(t, isCursorAhead(&remote, &own, epoch), name)
	}
}
