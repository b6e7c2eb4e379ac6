package payout

import (
	"testing"

	"github.com/nalora/nalora/protocol/codec/codectest"
)

func FuzzStateRecord(f *testing.F) {
	codectest.Fuzz(f, &stateRecord{{index: 1, Nonce: 2, validUntil: 3, Status: StatusPending, Reason: "reason"}})
}
