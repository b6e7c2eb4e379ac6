package coldstore

import (
	"bytes"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/nalora/nalora/protocol/codec"
)

// A pack is two frames. zstd finds repetitions only in the first. It would spend more on the boundaries between hashes and small
// integers than those integers hold.
const (
	compressibleFrame = iota
	denseFrame        // A denseData.
	framesPerPack
)

const maxColumns = 16

// denseData is the integers of a pack, and its bytes that do not compress.
type denseData struct {
	columns     [maxColumns]column
	columnCount int
	opaque      []byte
}

// Code implements codec.Value.
func (d *denseData) Code(c *codec.Codec) {
	valueCount := 0
	for index := range c.Length(d.columnCount, maxColumns) {
		if valueCount > maxColumnValues && c.IsDecoding() {
			c.Failf("a pack has more than %d values", maxColumnValues)
			return
		}
		d.columns[index].Code(c)
		valueCount += len(d.columns[index].values)
	}
	c.Bytes(&d.opaque, maxObjectBytes)
}

// packer encodes or decodes a pack. Its Codec is that of the compressible frame, and holds the first error.
type packer struct {
	*codec.Codec
	denseData
	isDecoding      bool
	readOpaqueBytes int
}

var packerPool = sync.Pool{New: func() any { return new(packer) }}

func (p *packer) release() {
	for index := range p.columns {
		p.columns[index] = column{values: p.columns[index].values[:0]}
	}
	if p.isDecoding {
		p.opaque = nil // It is part of a frame.
	}
	*p = packer{denseData: denseData{columns: p.columns, opaque: p.opaque[:0]}}
	packerPool.Put(p)
}

// encodePack returns the frames of what code codes.
func encodePack(code func(*packer)) [][]byte {
	p := packerPool.Get().(*packer)
	defer p.release()
	p.Codec = new(codec.Codec)
	code(p)
	byteCount := len(p.opaque)
	for index := range p.columns {
		if count := len(p.columns[index].values); count > 0 {
			p.columnCount, byteCount = index+1, byteCount+32+2*count
		}
	}
	return [][]byte{compressibleFrame: p.Buffer(), denseFrame: codec.Append(make([]byte, 0, byteCount), &p.denseData)}
}

// decodePack is the inverse of encodePack. The decoded values can alias frames.
func decodePack(frames [][]byte, code func(*packer)) error {
	p := packerPool.Get().(*packer)
	defer p.release()
	p.isDecoding = true
	if err := codec.Decode(frames[denseFrame], &p.denseData); err != nil {
		return err
	}
	return codec.Decode(frames[compressibleFrame], codeFunc(func(c *codec.Codec) {
		p.Codec = c
		if code(p); p.readOpaqueBytes != len(p.opaque) {
			c.Failf("a pack has %d opaque bytes, expected %d", len(p.opaque), p.readOpaqueBytes)
		}
		for index, decoded := range p.columns {
			if decoded.readCount != len(decoded.values) {
				c.Failf("column %d of a pack has %d values, expected %d", index, len(decoded.values), decoded.readCount)
			}
		}
	}))
}

// codeFunc adapts a function to codec.Value.
type codeFunc func(*codec.Codec)

// Code implements codec.Value.
func (f codeFunc) Code(c *codec.Codec) { f(c) }

// codeInteger codes *value in a column. After the end of a decoded column, which decodePack reports, it leaves *value unchanged.
func (p *packer) codeInteger(columnIndex int, value *uint64) {
	coded := &p.columns[columnIndex]
	if !p.isDecoding {
		coded.values = append(coded.values, *value)
	} else if coded.readCount < len(coded.values) {
		*value = coded.values[coded.readCount]
	}
	coded.readCount++
}

// codeOpaque codes length bytes that do not compress. After the end of the decoded ones, which decodePack reports, it yields zeros.
func (p *packer) codeOpaque(value *[]byte, length int) {
	if !p.isDecoding {
		p.opaque = append(p.opaque, *value...)
	} else if p.readOpaqueBytes += length; p.readOpaqueBytes <= len(p.opaque) {
		*value = p.opaque[p.readOpaqueBytes-length : p.readOpaqueBytes]
	} else {
		*value = make([]byte, length)
	}
}

// dictionary replaces the repetitions of a value in one pack by references.
type dictionary struct {
	values        [][]byte
	indexesByHash map[uint64]int // Only for encoding.
	repeatedIndex int            // Of the value that was repeated last.
	// isCompressible selects the compressible frame for new values.
	isCompressible bool
}

// The codes of a dictionary. Higher ones count back from its newest value.
const (
	codeNewValue = iota
	codeRepeatedValue
	codeNewestValue
)

// codeValue codes *value, which has the length of all others, and returns its index in d.values.
func (d *dictionary) codeValue(p *packer, columnIndex int, value *[]byte, length int) int {
	code := uint64(codeNewValue)
	if !p.isDecoding {
		code = d.findCode(*value)
	}
	p.codeInteger(columnIndex, &code)
	switch count := uint64(len(d.values)); {
	case code == codeRepeatedValue && count > 0:
	case code-codeNewestValue < count:
		d.repeatedIndex = int(count - 1 - (code - codeNewestValue))
	default:
		if code != codeNewValue {
			p.Failf("code %d is outside a dictionary of %d values", code, count)
		}
		if d.isCompressible {
			p.Alias(value, length)
		} else {
			p.codeOpaque(value, length)
		}
		d.values = append(d.values, *value)
		return int(count)
	}
	*value = d.values[d.repeatedIndex]
	return d.repeatedIndex
}

func (d *dictionary) findCode(value []byte) uint64 {
	if len(d.values) > 0 && bytes.Equal(value, d.values[d.repeatedIndex]) {
		return codeRepeatedValue
	} else if d.indexesByHash == nil {
		d.indexesByHash = map[uint64]int{}
	}
	hash := xxhash.Sum64(value)
	if index, isKnown := d.indexesByHash[hash]; isKnown && bytes.Equal(value, d.values[index]) {
		return codeNewestValue + uint64(len(d.values)-1-index)
	}
	d.indexesByHash[hash] = len(d.values)
	return codeNewValue
}

// clearValues prepares d for another pack, and keeps its memory.
func (d *dictionary) clearValues() {
	d.values, d.repeatedIndex = d.values[:0], 0
	clear(d.indexesByHash)
}
