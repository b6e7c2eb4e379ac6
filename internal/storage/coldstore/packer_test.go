package coldstore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestColumnsOfEveryWidthRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for commonBits := range 65 {
		for outlierBits := range 65 {
			values := make([]uint64, 40)
			for index := range values {
				values[index] = random.Uint64() >> (64 - commonBits)
			}
			values[random.IntN(len(values))] = (random.Uint64() | 1<<63) >> (64 - outlierBits)
			var decoded column
			require.NoError(t, codec.Decode(codec.Encode(&column{values: slices.Clone(values)}), &decoded))
			require.Equal(t, values, decoded.values)
		}
	}
}

// A faulty leader chooses any values, and the archive must still hold its blocks.
func TestTransfersWithArbitraryFieldsRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawInteger := func() uint64 { return random.Uint64() >> random.IntN(80) }
	drawAddress := func() protocol.Address {
		return protocol.Address{Shard: protocol.ShardID(drawInteger()), KeyHash: [keyHashBytes]byte{19: byte(drawInteger())}}
	}
	body := protocol.Body{Slices: make([]protocol.Slice, 1)}
	for range packTransfers {
		content := protocol.TransactionContent{
			Network: protocol.NetworkID{byte(drawInteger())}, Kind: protocol.TransactionKind(drawInteger()),
			Sender: drawAddress(), Key: protocol.PublicKey{31: byte(drawInteger())}, Recipient: drawAddress(),
			Amount: drawInteger(), Nonce: drawInteger(), ValidUntil: protocol.Timestamp(drawInteger() / 2),
			Payload: make([]byte, protocol.MaxPayloadBytes>>random.IntN(20)), HasMaxFee: random.IntN(4) > 0, MaxFee: drawInteger(),
			PaymentKey: protocol.PaymentKey{15: byte(drawInteger())}, KeyPoint: drawInteger(),
		}
		if random.IntN(2) == 0 {
			content.Sender = protocol.NewAddress(content.Sender.Shard, content.Key)
		}
		body.Transactions = append(body.Transactions, content.AttachSignature(protocol.Signature{63: byte(drawInteger())}))
		body.Slices[0].Entries = append(body.Slices[0].Entries, protocol.OutboxEntry{
			TransactionID: protocol.Hash{31: byte(drawInteger())}, Sender: drawAddress(), Recipient: drawAddress(),
			Nonce: drawInteger(), Amount: drawInteger(), Reference: make([]byte, protocol.MaxReferenceBytes>>random.IntN(9)),
		})
	}
	order, ordinal := sortTransfers([]*protocol.Block{{Body: body}}), 0
	for frames := range slices.Chunk(appendTransferPacks(nil, order), framesPerPack) {
		transfers, err := decodeTransfers(frames)
		require.NoError(t, err)
		for _, decoded := range transfers {
			if expected := order.transfers[order.keys[ordinal]&indexMask]; expected.credit != nil {
				require.Equal(t, codec.Encode(expected.credit), codec.Encode(decoded.credit))
			} else {
				require.Equal(t, expected.transaction.Bytes(), decoded.transaction.Bytes())
			}
			ordinal++
		}
	}
	require.Equal(t, 2*packTransfers, ordinal)
}

func FuzzPackDecodersDoNotPanic(f *testing.F) {
	var blocks []*protocol.Block
	var receipts [][]protocol.Receipt
	for _, result := range buildMixedReference(f).Results[1:5] {
		blocks, receipts = append(blocks, result.Block), append(receipts, result.Receipts)
	}
	for _, frames := range [][][]byte{
		buildBlockFrames(blocks), buildReceiptFrames(blocks, receipts), encodePack(summaryPack{{1, 9}}.codePack),
	} {
		f.Add(frames[len(frames)-2], frames[len(frames)-1])
	}
	f.Fuzz(func(_ *testing.T, compressible, dense []byte) {
		frames := [][]byte{compressible, dense}
		_, _ = decodeTransfers(frames)
		_ = decodePack(frames, new(entryPack).codePack)
		_ = decodePack(frames, make(summaryPack, 1).codePack)
	})
}
