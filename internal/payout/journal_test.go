package payout

import (
	"testing"

	"github.com/nalora/nalora/protocol/codec/codectest"
)

func FuzzStateRecord(f *testing.F) {
	codectest.Fuzz(f, &stateRecord{{rowKey: rowKey{Payment{Amount: 1, Reference: "a"}, 1}, Nonce: 2, validUntil: 3, Status: StatusPending, Reason: "reason"}})
}

func FuzzRunRecord(f *testing.F) { codectest.Fuzz(f, &runRecord{"may", 1}) }
