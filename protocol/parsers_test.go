package protocol

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol/codec"
)

// definedTransaction decodes field by field, and accepts trailing bytes.
type definedTransaction struct{ Transaction }

func (d *definedTransaction) Code(c *codec.Codec) {
	input := c.Buffer()
	d.TransactionContent.Code(c)
	new(Signature).Code(c)
	d.encoded = input[:len(input)-len(c.Buffer())]
	c.Fixed(make([]byte, len(c.Buffer())))
}

func requireParserMatchesDefinition(t *testing.T, input []byte) (isWellFormed bool) {
	var expected definedTransaction
	actual := Transaction{TransactionContent: TransactionContent{Payload: []byte{1}, MaxFee: 1, PaymentKey: PaymentKey{1}, KeyPoint: 1}}
	isWellFormed = codec.Decode(input, &expected) == nil
	if actual.parseTransaction(input) != isWellFormed {
		t.Fatalf("parseTransaction returned %t for %x", !isWellFormed, input)
	}
	if isWellFormed {
		require.Equal(t, expected.Transaction, actual)
	}
	return isWellFormed
}

func listParserInputs() (inputs [][]byte) {
	random := rand.NewChaCha8([32]byte{})
	for _, number := range []uint64{0, 1, 127, 128, 1 << 14, 1<<63 - 1, 1<<64 - 1} {
		for variant := range 3 {
			content := TransactionContent{
				Kind: TransactionKind(number), Amount: number, Nonce: number / 2, ValidUntil: Timestamp(number / 2),
				Payload: make([]byte, number%200), HasMaxFee: variant > 0, MaxFee: number, KeyPoint: number,
				Sender: Address{Shard: 0x102}, Recipient: Address{Shard: 0x304},
			}
			for _, field := range [][]byte{content.Network[:], content.Sender.KeyHash[:], content.Key[:], content.Recipient.KeyHash[:]} {
				_, _ = random.Read(field)
			}
			content.PaymentKey[number%16] = byte(variant / 2)
			inputs = append(inputs, content.AttachSignature(Signature{}).Bytes())
		}
	}
	return inputs
}

func TestParserMatchesTheDefinitionAfterEveryEditOfOneByte(t *testing.T) {
	for _, input := range listParserInputs() {
		require.True(t, requireParserMatchesDefinition(t, input))
		for offset := range input {
			require.False(t, requireParserMatchesDefinition(t, input[:offset]))
			for _, replacement := range []byte{0, 1, 2, 3, 0x80, 0xff} {
				requireParserMatchesDefinition(t, slices.Concat(input[:offset], []byte{replacement}, input[offset+1:], make([]byte, 300)))
			}
		}
	}
	for _, payloadBytes := range []int{MaxPayloadBytes, MaxPayloadBytes + 1} {
		input := TransactionContent{Payload: make([]byte, payloadBytes)}.AttachSignature(Signature{}).Bytes()
		require.Equal(t, payloadBytes == MaxPayloadBytes, requireParserMatchesDefinition(t, input))
	}
}

func FuzzParseTransaction(f *testing.F) {
	for _, input := range listParserInputs() {
		f.Add(input)
	}
	f.Fuzz(func(t *testing.T, input []byte) { requireParserMatchesDefinition(t, input) })
}

// definedEntries decodes field by field.
type definedEntries []OutboxEntry

func (d *definedEntries) Code(c *codec.Codec) {
	codec.List(c, (*[]OutboxEntry)(d), MaxBlockCredits, (*OutboxEntry).codeFields)
}

type parsedEntries []OutboxEntry

func (p *parsedEntries) Code(c *codec.Codec) {
	CodeOutboxEntries(c, (*[]OutboxEntry)(p), MaxBlockCredits)
}

func requireEntriesMatchDefinition(t *testing.T, input []byte) (isWellFormed bool) {
	var expected definedEntries
	actual := parsedEntries{{Reference: []byte{1}}}
	isWellFormed = codec.Decode(input, &expected) == nil
	if err := codec.Decode(input, &actual); (err == nil) != isWellFormed {
		t.Fatalf("CodeOutboxEntries returned %v for %x", err, input)
	}
	if isWellFormed {
		require.Equal(t, parsedEntries(expected), actual)
		require.Equal(t, input, codec.Encode(&actual))
	}
	return isWellFormed
}

func TestEntryParserMatchesTheDefinitionAfterEveryEditOfOneByte(t *testing.T) {
	require.True(t, requireEntriesMatchDefinition(t, []byte{0}))
	random := rand.NewChaCha8([32]byte{})
	for _, number := range []uint64{0, 1, 127, 128, 1 << 14, 1<<64 - 1} {
		for _, referenceBytes := range []int{0, 1, MaxReferenceBytes, MaxReferenceBytes + 1} {
			entry := OutboxEntry{
				Sender: Address{Shard: 0x102}, Recipient: Address{Shard: 0x304}, Nonce: number, Amount: number / 2,
				Reference: make([]byte, referenceBytes),
			}
			for _, field := range [][]byte{entry.TransactionID[:], entry.Sender.KeyHash[:], entry.Recipient.KeyHash[:], entry.Reference} {
				_, _ = random.Read(field)
			}
			input := codec.Encode(&definedEntries{entry, entry})
			require.Equal(t, referenceBytes <= MaxReferenceBytes, requireEntriesMatchDefinition(t, input))
			for offset := range input {
				require.False(t, requireEntriesMatchDefinition(t, input[:offset]))
				for _, replacement := range []byte{0, 1, 2, 0x80, 0xff} {
					requireEntriesMatchDefinition(t, slices.Concat(input[:offset], []byte{replacement}, input[offset+1:]))
				}
			}
		}
	}
}
