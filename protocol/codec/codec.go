// Package codec implements the canonical binary encoding of all signed, hashed, stored and
// transmitted structures.
//
// A type declares its layout once, in a Code method that serves encoding and decoding. Integers are
// big-endian, and lengths are minimal unsigned varints. Every value has exactly one encoding.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// ErrLengthLimit accompanies ErrMalformed if a list or byte string is too long.
var ErrLengthLimit = errors.New("exceeds the limit")

// ErrUnsupportedVersion is also wrapped if a tag names a format version that this build cannot read.
var ErrUnsupportedVersion = errors.New("unsupported version")

// Value is a structure with a canonical encoding. Code must not modify the value while encoding.
type Value interface {
	Code(c *Codec)
}

// Codec appends fields to a buffer, or consumes fields from one. After the first decoding error all
// operations do nothing.
type Codec struct {
	buffer   []byte
	decoding bool
	err      error
}

// Encode returns the canonical encoding of value.
func Encode(value Value) []byte { return Append(make([]byte, 0, 256), value) }

// Append appends the canonical encoding of value to buffer.
func Append(buffer []byte, value Value) []byte {
	c := Codec{buffer: buffer}
	value.Code(&c)
	return c.buffer
}

// Decode parses all of data into value. Byte slices in value alias data.
func Decode(data []byte, value Value) error {
	return new(Codec).DecodeValue(data, value)
}

// DecodeValue is Decode for a hot loop that reuses one Codec.
func (c *Codec) DecodeValue(data []byte, value Value) error {
	*c = Codec{buffer: data, decoding: true}
	value.Code(c)
	if len(c.buffer) > 0 {
		c.Failf("%d trailing bytes", len(c.buffer))
	}
	return c.err
}

// Reset makes c an encoder that appends to buffer, so that a hot loop can reuse one Codec.
func (c *Codec) Reset(buffer []byte) { *c = Codec{buffer: buffer} }

// Buffer returns the output so far when encoding, and the unread input when decoding.
func (c *Codec) Buffer() []byte { return c.buffer }

// IsDecoding reports whether c consumes fields.
func (c *Codec) IsDecoding() bool { return c.decoding }

// Err returns the first decoding error.
func (c *Codec) Err() error { return c.err }

// Failf records a decoding error unless one is already recorded. It does nothing when encoding.
func (c *Codec) Failf(format string, arguments ...any) {
	if c.decoding && c.err == nil {
		c.err = fmt.Errorf("%w: %w", ErrMalformed, fmt.Errorf(format, arguments...))
		c.buffer = nil
	}
}

func (c *Codec) consumeBytes(length int) ([]byte, bool) {
	if c.err != nil || length > len(c.buffer) {
		c.Failf("field needs %d bytes, %d remain", length, len(c.buffer))
		return nil, false
	}
	field := c.buffer[:length:length]
	c.buffer = c.buffer[length:]
	return field, true
}

// SkipRest consumes the remaining input without decoding it. It does nothing when encoding.
func (c *Codec) SkipRest() {
	if c.decoding {
		c.buffer = nil
	}
}

// Tag identifies a format: two ASCII letters for the domain, and a version.
type Tag struct {
	Domain  string
	Version uint8
}

// AppendEncoding appends the four bytes that Codec.Tag codes to output.
func (t Tag) AppendEncoding(output []byte) []byte {
	return append(output, 'N', t.Domain[0], t.Domain[1], t.Version)
}

// Tag codes the four bytes 'N', domain and version. Decoding fails on any other domain or version.
func (c *Codec) Tag(tag Tag) {
	if !c.decoding {
		c.buffer = tag.AppendEncoding(c.buffer)
		return
	}
	switch field, ok := c.consumeBytes(4); {
	case !ok:
	case field[0] != 'N' || string(field[1:3]) != tag.Domain:
		c.Failf("domain tag is %q, expected %q", field[:3], "N"+tag.Domain)
	case field[3] != tag.Version:
		c.Failf("format N%s has %w %d, expected %d", tag.Domain, ErrUnsupportedVersion, field[3], tag.Version)
	}
}

// ExtensibleTag is Tag for a format whose next version adds fields. It codes that version if isExtended,
// which decoding ignores, and reports whether the additional fields follow. To keep one encoding per
// value, the caller must refuse an extended encoding of a value that does not need it.
func (c *Codec) ExtensibleTag(tag Tag, isExtended bool) bool {
	return c.VersionedTag(tag, isExtended) == 1
}

// VersionedTag is ExtensibleTag for a format with one later version for each element of needsExtension. Each version has the fields
// of all earlier ones. It codes the last version that is needed, and returns by how much that exceeds the version of tag.
func (c *Codec) VersionedTag(tag Tag, needsExtension ...bool) (extensionCount uint8) {
	for index, isNeeded := range needsExtension {
		if c.decoding {
			isNeeded = len(c.buffer) >= 4 && c.buffer[3] > tag.Version+uint8(index)
		}
		if isNeeded {
			extensionCount = uint8(index + 1)
		}
	}
	tag.Version += extensionCount
	c.Tag(tag)
	return extensionCount
}

// Fixed codes len(value) bytes without a length prefix.
func (c *Codec) Fixed(value []byte) {
	if !c.decoding {
		c.buffer = append(c.buffer, value...)
	} else if field, ok := c.consumeBytes(len(value)); ok {
		copy(value, field)
	}
}

// Alias is Fixed for length bytes that decoding does not copy.
func (c *Codec) Alias(value *[]byte, length int) {
	if !c.decoding {
		c.buffer = append(c.buffer, (*value)[:length]...)
	} else {
		*value, _ = c.consumeBytes(length)
	}
}

// Uint8 codes one byte.
func (c *Codec) Uint8(value *uint8) {
	if !c.decoding {
		c.buffer = append(c.buffer, *value)
	} else if field, ok := c.consumeBytes(1); ok {
		*value = field[0]
	}
}

// Uint16 codes two bytes.
func (c *Codec) Uint16(value *uint16) {
	if !c.decoding {
		c.buffer = binary.BigEndian.AppendUint16(c.buffer, *value)
	} else if field, ok := c.consumeBytes(2); ok {
		*value = binary.BigEndian.Uint16(field)
	}
}

// Uint64 codes eight bytes.
func (c *Codec) Uint64(value *uint64) {
	if !c.decoding {
		c.buffer = binary.BigEndian.AppendUint64(c.buffer, *value)
	} else if field, ok := c.consumeBytes(8); ok {
		*value = binary.BigEndian.Uint64(field)
	}
}

// Int64 codes a non-negative integer, such as a time or duration, in eight bytes.
func (c *Codec) Int64(value *int64) {
	unsigned := uint64(*value)
	c.Uint64(&unsigned)
	if c.decoding {
		*value = int64(unsigned)
		if *value < 0 {
			c.Failf("integer %d exceeds 2^63-1", unsigned)
		}
	}
}

// Bool codes one byte that is 0 or 1.
func (c *Codec) Bool(value *bool) {
	var encoded uint8
	if *value {
		encoded = 1
	}
	c.Uint8(&encoded)
	if encoded > 1 {
		c.Failf("boolean is %d, expected 0 or 1", encoded)
	}
	if c.decoding {
		*value = encoded == 1
	}
}

// Varint codes an unsigned LEB128 integer of minimal length.
func (c *Codec) Varint(value *uint64) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, *value)
		return
	}
	decoded, length := binary.Uvarint(c.buffer)
	if length <= 0 || (length > 1 && c.buffer[length-1] == 0) {
		c.Failf("varint is truncated, too large or not minimal")
		return
	}
	*value, c.buffer = decoded, c.buffer[length:]
}

// Length codes an element count and returns it. Decoding fails, and returns 0, if the count exceeds
// limit or the number of unread bytes.
func (c *Codec) Length(length, limit int) int {
	coded := uint64(length)
	c.Varint(&coded)
	if c.decoding && coded > uint64(limit) {
		c.Failf("length %d %w of %d", coded, ErrLengthLimit, limit)
	} else if c.decoding && coded > uint64(len(c.buffer)) {
		c.Failf("length %d exceeds the %d remaining bytes", coded, len(c.buffer))
	}
	if c.err != nil {
		return 0
	}
	return int(coded)
}

// Bytes codes a length and at most limit bytes. An empty value decodes as nil.
func (c *Codec) Bytes(value *[]byte, limit int) {
	switch length := c.Length(len(*value), limit); {
	case !c.decoding:
		c.buffer = append(c.buffer, *value...)
	case length == 0:
		*value = nil
	default:
		*value, _ = c.consumeBytes(length)
	}
}

// String codes a length and at most limit bytes.
func (c *Codec) String(value *string, limit int) {
	encoded := []byte(*value)
	c.Bytes(&encoded, limit)
	if c.decoding {
		*value = string(encoded)
	}
}

// maxPreallocatedElements bounds the memory that a length prefix alone can claim.
const maxPreallocatedElements = 1024

// List codes a length and at most limit elements, each at least one byte long. An empty list decodes
// as nil.
func List[T any](c *Codec, list *[]T, limit int, codeElement func(*T, *Codec)) {
	length := c.Length(len(*list), limit)
	if c.decoding {
		*list = nil
		if length > 0 {
			*list = make([]T, 0, min(length, maxPreallocatedElements))
		}
	}
	for index := 0; index < length && c.err == nil; index++ {
		if c.decoding {
			var element T
			*list = append(*list, element)
		}
		codeElement(&(*list)[index], c)
	}
}

// Optional codes a presence flag and then the value, unless it is nil.
func Optional[T any](c *Codec, value **T, codeValue func(*T, *Codec)) {
	isPresent := *value != nil
	c.Bool(&isPresent)
	if c.decoding {
		*value = nil
		if isPresent {
			*value = new(T)
		}
	}
	if isPresent {
		codeValue(*value, c)
	}
}
