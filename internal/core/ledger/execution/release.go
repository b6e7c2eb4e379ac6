//go:build !version6

package execution

import "github.com/nalora/nalora/protocol"

// The build tag version6 replaces this file by the operations of a protocol version that exists only to test upgrades.

func checkTestKind(*protocol.Rules, protocol.TransactionKind) error { return nil }

func (*execution) applyTestKind(*protocol.Transaction, *protocol.Receipt) (_ protocol.RejectionReason, isTestKind bool) {
	return protocol.ReasonNone, false
}

func describeTestEntry(*protocol.OutboxEntry, *protocol.Receipt) {}
