//go:build version6

package protocol

import (
	"bytes"
	"encoding/binary"

	"github.com/nalora/nalora/protocol/codec"
)

// Version 6 exists only to test upgrades. It adds the pledge, which tells a recipient an amount and moves no money. A pledge has a
// transaction kind, a receipt kind, a channel entry and a registry field, none of which a build of version 5 accepts.
const (
	// Version is the newest protocol version that this build can execute.
	Version = 6
	// KindPledge has no Amount. Its Payload is the pledged amount, in 8 big-endian bytes.
	KindPledge TransactionKind = 200
	// ReceiptPledged means that Counterparty has pledged Amount to Account, whose balance has not changed.
	ReceiptPledged ReceiptKind = 200
	// ReasonDestinationVersion means that the recipient's shard has not certified version 6.
	ReasonDestinationVersion RejectionReason = 200

	pledgeBytes = 8
)

var tagPledgeCount = codec.Tag{Domain: tagRegistry.Domain, Version: 200}

type testRules struct {
	AcceptsPledges bool
}

func init() {
	version6 := allRules[len(allRules)-1]
	version6.Version, version6.AcceptsPledges = Version, true
	allRules = append(allRules, version6)

	receiptKindNames = append(receiptKindNames, make([]string, int(ReceiptPledged)-len(receiptKindNames))...)
	receiptKindNames = append(receiptKindNames, "pledged")
}

type testRegistryFields struct {
	// PledgeCount counts the pledges of the shard's accounts. Unless it is 0, it precedes the encoding of version 5.
	PledgeCount uint64
}

func (r *testRegistryFields) codeTestFields(c *codec.Codec) {
	isPresent := r.PledgeCount > 0
	if c.IsDecoding() {
		isPresent = bytes.HasPrefix(c.Buffer(), tagPledgeCount.AppendEncoding(nil))
	}
	if isPresent {
		c.Tag(tagPledgeCount)
		if c.Varint(&r.PledgeCount); r.PledgeCount == 0 {
			c.Failf("registry of version %d has no pledge", tagPledgeCount.Version)
		}
	}
}

// substituteTestKind returns t, or for a well-formed pledge a transfer that is valid exactly if the pledge is.
func (t *TransactionContent) substituteTestKind() *TransactionContent {
	if t.Kind != KindPledge || t.Amount != 0 || len(t.Payload) != pledgeBytes {
		return t
	}
	transfer := *t
	transfer.Kind, transfer.Amount = KindTransfer, binary.BigEndian.Uint64(t.Payload)
	return &transfer
}

// GetPledgedAmount returns the amount that e pledges, or 0 if it is no pledge.
func (e *OutboxEntry) GetPledgedAmount() uint64 {
	if !e.isTestEntry() {
		return 0
	}
	return binary.BigEndian.Uint64(e.Reference)
}

func (e *OutboxEntry) isTestEntry() bool { return e.Amount == 0 && len(e.Reference) == pledgeBytes }

func (e *OutboxEntry) codeTag(c *codec.Codec) { c.ExtensibleTag(tagOutboxEntry, e.isTestEntry()) }
