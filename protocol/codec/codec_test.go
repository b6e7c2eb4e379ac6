package codec_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

// coder adapts a function to codec.Value.
type coder func(c *codec.Codec)

func (f coder) Code(c *codec.Codec) { f(c) }

// record has one field of each primitive.
type record struct {
	Byte     uint8
	Short    uint16
	Long     uint64
	Signed   int64
	Flag     bool
	Count    uint64
	Digest   [2]byte
	Data     []byte
	Text     string
	Numbers  []uint64
	Optional *uint64
}

func codeVarint(value *uint64, c *codec.Codec) { c.Varint(value) }

func (r *record) Code(c *codec.Codec) {
	c.Tag(codec.Tag{Domain: "zz", Version: 7})
	c.Uint8(&r.Byte)
	c.Uint16(&r.Short)
	c.Uint64(&r.Long)
	c.Int64(&r.Signed)
	c.Bool(&r.Flag)
	c.Varint(&r.Count)
	c.Fixed(r.Digest[:])
	c.Bytes(&r.Data, 200)
	c.String(&r.Text, 200)
	codec.List(c, &r.Numbers, 200, codeVarint)
	codec.Optional(c, &r.Optional, codeVarint)
}

func newSampleRecord() *record {
	return &record{1, 0x0203, 4, 5, true, 300, [2]byte{6, 7}, []byte{8}, "é", []uint64{0, 128}, new(uint64(9))}
}

func TestLayout(t *testing.T) {
	expected := "4e7a7a07" + "01" + "0203" + "0000000000000004" + "0000000000000005" +
		"01" + "ac02" + "0607" + "0108" + "02c3a9" + "02008001" + "0109"
	require.Equal(t, expected, hex.EncodeToString(codec.Encode(newSampleRecord())))
}

func TestDecodeOverwritesEveryField(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.Make[record]().Filter(func(r record) bool {
			return r.Signed >= 0 && max(len(r.Data), len(r.Text), len(r.Numbers)) <= 200
		}).Draw(t, "record")
		expected.Data = append([]byte(nil), expected.Data...)
		expected.Numbers = append([]uint64(nil), expected.Numbers...)
		decoded := newSampleRecord()
		require.NoError(t, codec.Decode(codec.Encode(&expected), decoded))
		require.Equal(t, expected, *decoded)
	})
}

func TestDecodeRejectsMalformedInput(t *testing.T) {
	decodeTag := func(c *codec.Codec) { c.Tag(codec.Tag{Domain: "zz", Version: 7}) }
	decodeVarint := func(c *codec.Codec) { c.Varint(new(uint64)) }
	decodeBytes := func(c *codec.Codec) { c.Bytes(new([]byte), 2) }
	decodeList := func(c *codec.Codec) { codec.List(c, new([]uint64), 1<<40, codeVarint) }
	for _, test := range []struct {
		input, expectedError string
		decode               coder
	}{
		{"4e7a7907", `domain tag is "Nzy", expected "Nzz"`, decodeTag},
		{"4e7a7a08", "unsupported version 8, expected 7", decodeTag},
		{"4e7a7a", "needs 4 bytes, 3 remain", decodeTag},
		{"4e7a7a0700", "1 trailing bytes", decodeTag},
		{"", "varint", decodeVarint},
		{"80", "varint", decodeVarint},
		{"8100", "varint", decodeVarint},
		{"ffffffffffffffffff02", "varint", decodeVarint},
		{"02", "boolean is 2", func(c *codec.Codec) { c.Bool(new(bool)) }},
		{"8000000000000000", "exceeds 2^63-1", func(c *codec.Codec) { c.Int64(new(int64)) }},
		{"03010203", "exceeds the limit of 2", decodeBytes},
		{"0201", "exceeds the 1 remaining bytes", decodeBytes},
		{"ffffffff0f00", "exceeds the 1 remaining bytes", decodeList},
	} {
		input, err := hex.DecodeString(test.input)
		require.NoError(t, err)
		err = codec.Decode(input, test.decode)
		require.ErrorIs(t, err, codec.ErrMalformed, test.input)
		require.ErrorContains(t, err, test.expectedError, test.input)
	}
}

func TestAppendToDecodedBytesLeavesInputIntact(t *testing.T) {
	input := []byte{1, 7, 9}
	var field []byte
	require.NoError(t, codec.Decode(input, coder(func(c *codec.Codec) { c.Bytes(&field, 1); c.Uint8(new(uint8)) })))
	require.Equal(t, []byte{7, 0}, append(field, 0))
	require.Equal(t, []byte{1, 7, 9}, input)
}

func FuzzDecode(f *testing.F) { codectest.Fuzz(f, newSampleRecord(), &record{}) }
