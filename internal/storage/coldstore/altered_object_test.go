package coldstore

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// A node deletes its blocks after verifyBlocks, which takes a different path than decodeBlocks and reuses memory between objects. The
// alteration precedes the compression, so no checksum reveals it.
func FuzzVerifiedObjectDecodesToItsBlocks(f *testing.F) {
	var blocks []*protocol.Block
	var headers headerList
	for _, result := range buildMixedReference(f).Results[1:5] {
		blocks, headers = append(blocks, result.Block), append(headers, result.Block.Header)
	}
	intact := buildBlockFrames(blocks)
	for frameIndex := range intact {
		f.Add(uint8(frameIndex), uint16(len(intact[frameIndex])/2), []byte{1})
	}
	f.Fuzz(func(t *testing.T, frameIndex uint8, offset uint16, mask []byte) {
		frames, archive := slices.Clone(intact), new(Archive)
		altered := &frames[int(frameIndex)%len(frames)]
		*altered = bytes.Clone(*altered)
		for index, bits := range mask {
			(*altered)[(int(offset)+index)%len(*altered)] ^= bits
		}
		data, err := archive.encodeObject(frames)
		require.NoError(t, err)
		source, err := archive.openObject(memoryReader(data), int64(len(data)))
		require.NoError(t, err)
		decoded, err := decodeBlocks(headers, source)
		require.Equal(t, err == nil, verifyBlocks(headers, source) == nil, "decodeBlocks returned %v", err)
		for index := 0; err == nil && index < len(blocks); index++ {
			require.Equal(t, codec.Encode(blocks[index]), codec.Encode(decoded[index]))
		}
	})
}

// An entry stores only a prefix of its account, so a credit whose transfer has an altered recipient resembles another account's entry.
func TestAlteredRecipientDoesNotShortenAStatement(t *testing.T) {
	for _, creditCount := range []int{1, 2 * packTransfers} { // The last credit is in the account's first pack, or in a later one.
		t.Run(fmt.Sprint(creditCount), func(t *testing.T) {
			reference := ledgertest.NewNetwork(ledgertest.Options{}).NewChain(t, 0)
			recipient := reference.GetAccount(3).Address
			var transactions []*protocol.Transaction
			for index := range creditCount {
				transactions = append(transactions, reference.SignTransfer(reference.GetAccount(1+index%2), recipient, 1))
			}
			reference.AppendTransactions(transactions...)
			f, first, heights := archiveAsOneSegment(t, reference)

			path, intact := readObjectFile(t, first, f.archive.blocks.getName(heights))
			opened, err := f.archive.openObject(memoryReader(intact), int64(len(intact)))
			require.NoError(t, err)
			frames, err := opened.readFrames(0, opened.countFrames())
			require.NoError(t, err)
			dense := frames[len(frames)-1]
			dense[bytes.Index(dense, recipient.KeyHash[:])+keyHashBytes-1] ^= 1
			altered, err := f.archive.encodeObject(frames)
			require.NoError(t, errors.Join(err, os.WriteFile(path, altered, 0o600)))

			entries, err := f.archive.NewReader(t.Context(), f.Chain, tipHeight).ListEntries(recipient, uint64(creditCount), 1)
			require.NoError(t, err)
			require.Len(t, entries, 1)
			require.NotEmpty(t, f.archive.blocks.suspects, "the altered copy must be repaired")
		})
	}
}

func TestAccountsWithOnePrefixHaveSeparateStatements(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{}).NewChain(t, 0)
	creditCounts := []int{1, packEntries + 1, 0, 2}
	getRecipient := func(index int) protocol.Address {
		return protocol.Address{KeyHash: [keyHashBytes]byte{7, 19: byte(index)}}
	}
	for index, creditCount := range creditCounts {
		var transactions []*protocol.Transaction
		for offset := range creditCount {
			transactions = append(transactions, reference.SignTransfer(reference.GetAccount(1+offset%2), getRecipient(index), 1))
		}
		reference.AppendTransactions(transactions...)
	}
	f, _, _ := archiveAsOneSegment(t, reference)
	for index, creditCount := range creditCounts {
		entries, err := f.archive.NewReader(t.Context(), f.Chain, tipHeight).ListEntries(getRecipient(index), 1, 2*packEntries)
		require.NoError(t, err)
		require.Len(t, entries, creditCount)
	}
	require.Empty(t, f.archive.receipts.suspects)
}
