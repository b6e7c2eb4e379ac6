//go:build !version6

package protocol

import "github.com/nalora/nalora/protocol/codec"

// Version is the newest protocol version that this build can execute.
const Version = 5

// The build tag version6 replaces the rest of this file by a protocol version that exists only to test upgrades.

type (
	testRules          struct{} //nolint:unused // Only the test version has fields.
	testRegistryFields struct{}
)

func (testRegistryFields) codeTestFields(*codec.Codec) {}

func (t *TransactionContent) substituteTestKind() *TransactionContent { return t }

func (*OutboxEntry) isTestEntry() bool { return false }

func (*OutboxEntry) codeTag(c *codec.Codec) { c.Tag(tagOutboxEntry) }
