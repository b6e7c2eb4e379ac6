package datagram

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

var (
	testID    = ExchangeID{1, 2, 3}
	testGrant = Grant{Keys: Keys{Request: Key{1}, Reply: Key{2}}, Ticket: bytes.Repeat([]byte{7}, 120), Port: 7402}
	requests  = []*Request{
		{Counter: 1, Transfer: &single.TransferRequest{Transaction: bytes.Repeat([]byte("secret"), 40), DestinationEpoch: 3}},
		{Counter: 2, AddressToken: AddressToken{9}, HasResult: true, NextEpoch: 4, Credit: &single.CreditQuery{Source: 1}},
		{Counter: 3, Watch: &Watch{Epoch: 5, Height: 6}},
	}
)

func newReply(messageBytes int) *Reply {
	return &Reply{
		Stage: StageFinal, Grant: testGrant, Messages: [][]byte{bytes.Repeat([]byte{5}, messageBytes)},
		Notice: &Notice{ClosingHash: &protocol.Hash{8}},
	}
}

func sealReply(t require.TestingT, reply *Reply) [][]byte {
	packets, err := SealReply(nil, &testGrant.Keys.Reply, &testID, reply)
	require.NoError(t, err)
	return slices.Collect(slices.Chunk(packets, PacketBytes))
}

func openRequest(packet []byte, key *Key) (*Request, error) {
	sealed, err := ParseRequest(bytes.Clone(packet))
	if err != nil {
		return nil, err
	}
	return sealed.Open(key)
}

func TestEveryRequestHasOneSizeAndNoByteOfItCanChange(t *testing.T) {
	for _, request := range requests {
		packet, err := SealRequest(&testGrant, &testID, request)
		require.NoError(t, err)
		require.Len(t, packet, PacketBytes)
		require.NotContains(t, string(packet), "secret")
		opened, err := openRequest(packet, &testGrant.Keys.Request)
		require.NoError(t, err)
		require.Equal(t, request, opened)
		for index := range packet {
			changed := bytes.Clone(packet)
			changed[index] ^= 1
			_, err := openRequest(changed, &testGrant.Keys.Request)
			require.ErrorIs(t, err, ErrInvalid, "byte %d", index)
		}
		_, err = openRequest(packet, &testGrant.Keys.Reply)
		require.ErrorIs(t, err, ErrInvalid)
	}
}

func TestRequestNeedsExactlyOneKindAndMustFit(t *testing.T) {
	for _, request := range []*Request{{}, {Credit: &single.CreditQuery{}, Watch: &Watch{}}} {
		packet, err := SealRequest(&testGrant, &testID, request)
		require.NoError(t, err)
		_, err = openRequest(packet, &testGrant.Keys.Request)
		require.ErrorIs(t, err, ErrInvalid)
	}
	_, err := SealRequest(&testGrant, &testID, &Request{Transfer: &single.TransferRequest{Transaction: make([]byte, PacketBytes-200)}})
	require.ErrorIs(t, err, ErrTooLarge)
	_, err = SealReply(nil, &testGrant.Keys.Reply, &testID, newReply(MaxReplyBytes))
	require.ErrorIs(t, err, ErrTooLarge)
}

func TestInterleavedRepliesAreJoinedInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var expected, actual []*Reply
		var packets [][]byte
		for _, messageBytes := range rapid.SliceOfN(rapid.IntRange(1, 5*PacketBytes), 1, maxPartialReplies).Draw(t, "sizes") {
			expected = append(expected, newReply(messageBytes))
			packets = append(packets, sealReply(t, newReply(messageBytes))...)
		}
		assembler := NewAssembler(&testGrant.Keys.Reply, testID)
		for _, packet := range rapid.Permutation(packets).Draw(t, "order") {
			reply, err := assembler.AddPacket(packet)
			if require.NoError(t, err); reply != nil {
				actual = append(actual, reply)
			}
		}
		require.ElementsMatch(t, expected, actual)
	})
}

func TestRepeatedFragmentCompletesNoReply(t *testing.T) {
	assembler, packets := NewAssembler(&testGrant.Keys.Reply, testID), sealReply(t, newReply(PacketBytes))
	for range 3 {
		reply, err := assembler.AddPacket(packets[0])
		require.NoError(t, err)
		require.Nil(t, reply)
	}
}

func TestAssemblerAcceptsOnlyItsOwnExchangeAndDirection(t *testing.T) {
	assembler, packet := NewAssembler(&testGrant.Keys.Reply, testID), sealReply(t, newReply(10))[0]
	for index := range packet {
		changed := bytes.Clone(packet)
		changed[index] ^= 1
		_, err := assembler.AddPacket(changed)
		require.ErrorIs(t, err, ErrInvalid, "byte %d", index)
	}
	reflected, err := SealRequest(&testGrant, &testID, requests[0])
	require.NoError(t, err)
	other, err := SealReply(nil, &testGrant.Keys.Reply, &ExchangeID{9}, newReply(10))
	require.NoError(t, err)
	for _, foreign := range [][]byte{reflected, other, FormatRejection(&ExchangeID{9})} {
		_, err = assembler.AddPacket(foreign)
		require.ErrorIs(t, err, ErrInvalid)
	}
	_, err = assembler.AddPacket(FormatRejection(&testID))
	require.ErrorIs(t, err, ErrRejected)
}

// FuzzRequest also seals its input, because a ticket holder chooses the plaintext.
func FuzzRequest(f *testing.F) {
	for _, request := range requests {
		packet, err := SealRequest(&testGrant, &testID, request)
		require.NoError(f, err)
		encoded := codec.Encode(request)
		f.Add(packet)
		f.Add(append([]byte{byte(len(encoded) >> 8), byte(len(encoded))}, encoded...))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = openRequest(input, &testGrant.Keys.Request)
		header := append(appendHeader(nil, typeRequest, &testID), 0)
		plaintext := make([]byte, PacketBytes-len(header)-sealBytes)
		copy(plaintext, input)
		packet := testGrant.Keys.Request.NewAEAD().Seal(bytes.Clone(header), nil, plaintext, header)
		request, err := openRequest(packet, &testGrant.Keys.Request)
		if err == nil {
			require.True(t, bytes.HasPrefix(plaintext[lengthBytes:], codec.Encode(request)), "the encoding is canonical")
		}
	})
}

// FuzzReply also seals its input as two fragments, because a gateway chooses the plaintext.
func FuzzReply(f *testing.F) {
	header, encoded := appendHeader(nil, typeReply, &testID), codec.Encode(newReply(20))
	f.Add(sealReply(f, newReply(20))[0], FormatRejection(&testID))
	f.Add(append([]byte("12345678\x01\x02"), encoded[30:]...), append([]byte("12345678\x00\x02"), encoded[:30]...))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		assembler, aead := NewAssembler(&testGrant.Keys.Reply, testID), testGrant.Keys.Reply.NewAEAD()
		for _, input := range [][]byte{first, second} {
			_, _ = ParseGrant(string(input))
			_, _ = assembler.AddPacket(input)
			if reply, _ := assembler.AddPacket(aead.Seal(bytes.Clone(header), nil, input, header)); reply != nil {
				require.LessOrEqual(t, len(codec.Encode(reply)), len(first)+len(second))
			}
		}
		require.LessOrEqual(t, len(assembler.partial), maxPartialReplies)
	})
}
