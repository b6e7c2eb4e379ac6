package outbox

import (
	"testing"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

func FuzzOutboxPage(f *testing.F) {
	codectest.Fuzz(f, &Page{Entries: make([]protocol.OutboxEntry, 2)})
}
