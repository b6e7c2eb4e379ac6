package coldstore

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/nalora/nalora/protocol/codec"
)

const (
	// maxStepBits is the number of bits that one 64-bit load yields at any offset.
	maxStepBits = 56
	// paddingBytes follow the last whole byte of a column, for that load.
	paddingBytes = 8
	// A column of equal values takes no bytes for them. Only in a summary can one exceed maxFreeValues, and then each takes a bit.
	maxFreeValues   = 1 << 12
	maxColumnValues = 1 << 18
)

// column holds the integers of one field. Each takes about the bits by which it exceeds the least.
type column struct {
	values    []uint64
	readCount int
}

// columnCode is the code of a column's integers, less minValue. Unless isFixed, one of width+n bits follows n zeros and a one.
type columnCode struct {
	minValue uint64
	width    uint8
	isFixed  bool
}

// Code implements codec.Value. Decoding reuses the column's memory.
func (l *column) Code(c *codec.Codec) {
	count := uint64(len(l.values))
	if c.Varint(&count); count > maxColumnValues && c.IsDecoding() {
		c.Failf("a column has %d values, the limit is %d", count, maxColumnValues)
		return
	}
	if l.readCount = 0; count == 0 {
		l.values = l.values[:0]
		return
	}
	var code columnCode
	var data []byte
	if !c.IsDecoding() {
		code = selectCode(l.values)
		data = code.encodeValues(l.values)
	}
	c.Varint(&code.minValue)
	c.Uint8(&code.width)
	c.Bool(&code.isFixed)
	if c.Bytes(&data, maxObjectBytes); !c.IsDecoding() {
		return
	}
	if l.values = l.values[:0]; count <= max(maxFreeValues, 8*uint64(len(data))) {
		l.values = slices.Grow(l.values, int(count))[:count]
	}
	if len(l.values) == 0 || !code.decodeValues(l.values, data) {
		c.Failf("%d bytes do not hold exactly the %d values of a column", len(data), count)
	}
}

// selectCode returns the shortest code of values.
func selectCode(values []uint64) columnCode {
	var countsByLength [65]int
	minValue, maxLength := slices.Min(values), 0
	for _, value := range values {
		length := bits.Len64(value - minValue)
		countsByLength[length]++
		maxLength = max(maxLength, length)
	}
	code := columnCode{minValue: minValue, width: uint8(maxLength), isFixed: true}
	for width, minBits := max(0, maxLength-maxStepBits), maxLength*len(values); width < maxLength; width++ {
		bitCount := 0
		for length, count := range countsByLength[:maxLength+1] {
			bitCount += count * (width + max(1, 2*(length-width)))
		}
		if bitCount < minBits {
			minBits, code.width, code.isFixed = bitCount, uint8(width), false
		}
	}
	return code
}

func (code columnCode) encodeValues(values []uint64) []byte {
	data, bitOffset := make([]byte, 0, (int(code.width)/8+2)*len(values)+2*paddingBytes), uint(0)
	writeBits := func(value uint64, count uint) {
		offset := int(bitOffset / 8)
		data = append(data, make([]byte, offset+paddingBytes-len(data))...)
		binary.LittleEndian.PutUint64(data[offset:], uint64(data[offset])|value&(1<<count-1)<<(bitOffset%8))
		bitOffset += count
	}
	for _, value := range values {
		value -= code.minValue
		width := uint(code.width)
		if !code.isFixed {
			excess := uint(bits.Len64(value >> width))
			writeBits(1<<excess, excess+1)
			width += max(1, excess) - 1 // The highest bit is implied.
		}
		if writeBits(value, min(width, maxStepBits)); width > maxStepBits {
			writeBits(value>>maxStepBits, width-maxStepBits)
		}
	}
	writeBits(0, 0)
	return data
}

func (code columnCode) decodeValues(values []uint64, data []byte) (isWellFormed bool) {
	if len(data) < paddingBytes {
		return false
	}
	bitOffset, lastOffset := uint(0), uint(len(data)-paddingBytes)
	peekBits := func(bitOffset uint) uint64 {
		return binary.LittleEndian.Uint64(data[min(bitOffset/8, lastOffset):]) >> (bitOffset % 8)
	}
	if code.isFixed && code.width <= maxStepBits {
		mask := uint64(1)<<code.width - 1
		for index := range values {
			values[index], bitOffset = code.minValue+peekBits(bitOffset)&mask, bitOffset+uint(code.width)
		}
		return bitOffset/8 == lastOffset
	}
	for index := range values {
		width, highestBit := uint(code.width), uint(0)
		if !code.isFixed {
			excess := uint(bits.TrailingZeros64(peekBits(bitOffset) | 1<<maxStepBits))
			highestBit = (excess + 63) / 64
			bitOffset, width = bitOffset+excess+1, width+excess-highestBit
		}
		value := peekBits(bitOffset)
		if width > maxStepBits {
			value = value&(1<<maxStepBits-1) | peekBits(bitOffset+maxStepBits)<<maxStepBits
		}
		values[index] = code.minValue + (uint64(highestBit)<<(width%64) | value&(1<<width-1))
		bitOffset += width
	}
	return bitOffset/8 == lastOffset
}
