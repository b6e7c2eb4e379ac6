package protocol

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/protocol/codec"
)

// drawValue returns an arbitrary value. With equal probability each of optionalFields is cleared.
func drawValue[Value any](t *rapid.T, optionalFields func(*Value) [][]byte) *Value {
	value := rapid.Make[Value]().Draw(t, "value")
	for _, field := range optionalFields(&value) {
		if rapid.Bool().Draw(t, "isZero") {
			clear(field)
		}
	}
	return &value
}

// requireSameOutput calls appendValue on an output with arbitrary contents and spare capacity.
func requireSameOutput(t *rapid.T, codeFields func(*codec.Codec), appendValue func(output []byte) []byte) {
	length, spareCapacity := rapid.IntRange(0, 40).Draw(t, "length"), rapid.IntRange(0, 600).Draw(t, "spareCapacity")
	output := slices.Repeat([]byte{0xa5}, length+spareCapacity)[:length]
	var expected codec.Codec
	expected.Reset(slices.Clone(output))
	codeFields(&expected)
	require.Equal(t, expected.Buffer(), appendValue(output))
}

func TestEncodersMatchTheFieldDefinitions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		receipt := drawValue(t, func(r *Receipt) [][]byte { return [][]byte{r.PaymentKey[:]} })
		requireSameOutput(t, receipt.codeFields, receipt.AppendEncoding)
		requireSameOutput(t, receipt.Voided.Code, receipt.Voided.AppendEncoding)
		requireSameOutput(t, receipt.Account.Code, receipt.Account.AppendEncoding)
		entry := rapid.Make[OutboxEntry]().Draw(t, "entry")
		requireSameOutput(t, entry.codeFields, entry.AppendEncoding)
		link := rapid.Make[AccountLink]().Draw(t, "link")
		requireSameOutput(t, link.Code, link.AppendEncoding)

		account := drawValue(t, func(a *Account) [][]byte { return [][]byte{a.Key[:], a.RecoveryKey[:]} })
		unusedHash := drawValue(t, func(h *Hash) [][]byte { return [][]byte{h[:8], h[8:16], h[16:24], h[24:]} })
		requireSameOutput(t, func(c *codec.Codec) {
			if len(account.Attachment) > 0 {
				c.Tag(tagAttachment)
				new(Hash(sha256.Sum256(account.Attachment))).Code(c)
			}
			account.codeFields(c, (*PublicKey)(unusedHash).codeOptional)
		}, func(output []byte) []byte { return account.AppendHashInput(output, unusedHash) })
	})
}

func TestEncodersHoldTheLongestValues(t *testing.T) {
	const longest = 1<<64 - 1
	receipt := Receipt{
		Sequence: longest, Nonce: longest, Amount: longest, Fee: longest, OutboxIndex: longest, ImportedNonce: longest,
		Reference: make([]byte, MaxReferenceBytes), PaymentKey: PaymentKey{1},
	}
	account := Account{
		Key: PublicKey{1}, RecoveryKey: PublicKey{2}, Nonces: Nonces{Highest: longest}, EntryCount: longest,
		PaymentKeys: KeyChain{Count: longest},
	}
	var expected codec.Codec
	receipt.codeFields(&expected)
	account.codeFields(&expected, (&PublicKey{3}).codeOptional)
	require.Equal(t, expected.Buffer(), account.AppendHashInput(receipt.AppendEncoding(nil), &Hash{3}))
}
