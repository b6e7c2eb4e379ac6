package coldstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"filippo.io/age"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"

	"github.com/nalora/nalora/internal/storage/objectstore"
)

// An object is a sequence of zstd frames, then the 4-byte length of each, and then their 4-byte count. With a key, it is an age file
// of those bytes. Both formats allow reading one frame without the others.
const (
	lengthBytes  = 4
	encoderCount = 3
	maxFrames    = bucketCount * packsPerBucket * framesPerPack // Those of a summary. A segment has fewer than half as many.
	// maxObjectBytes bounds an object, and the sum of the decompressed frames of its blocks.
	maxObjectBytes = 1 << 30
	// An object above maxUnverifiedBytes is verified frame by frame before it is held in memory, compressed or decoded.
	maxUnverifiedBytes = 48 << 20
	// A request may take requestTimeout, and one more second for each minBytesPerSecond.
	requestTimeout    = 5 * time.Second
	minBytesPerSecond = 256 << 10
)

// The options are constant and valid, so neither constructor fails.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
			zstd.WithEncoderConcurrency(encoderCount), zstd.WithZeroFrames(true))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxObjectBytes), zstd.WithDecodeAllCapLimit(true))
		return decoder
	})
)

// remoteObject makes the requests for one object, each with a timeout.
type remoteObject struct {
	ctx   context.Context
	store objectstore.Store
	name  string
}

func (r remoteObject) runRequest(byteCount int, request func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(r.ctx, requestTimeout+time.Duration(byteCount/minBytesPerSecond)*time.Second)
	defer cancel()
	return request(ctx)
}

func (r remoteObject) getSize() (size int64, err error) {
	err = r.runRequest(0, func(ctx context.Context) (err error) {
		size, err = r.store.GetSize(ctx, r.name)
		return err
	})
	if err == nil && (size <= 0 || size > maxObjectBytes) {
		err = fmt.Errorf("%w: it has %d bytes, expected 1 to %d", errInvalid, size, maxObjectBytes)
	}
	return size, err
}

// ReadAt implements io.ReaderAt for ranges within the object.
func (r remoteObject) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	err := r.runRequest(len(buffer), func(ctx context.Context) error { return r.store.ReadAt(ctx, r.name, buffer, offset) })
	if err != nil {
		return 0, err
	}
	return len(buffer), nil
}

// downloadAll reuses the memory of buffer. Its second request begins within the object, as those of readers do, so it fails for a store
// from which they cannot read.
func (r remoteObject) downloadAll(buffer []byte, size int64) ([]byte, error) {
	data := slices.Grow(buffer[:0], int(size))[:size]
	trailerOffset := max(0, size-lengthBytes)
	var trailerErr error
	var request sync.WaitGroup
	request.Go(func() { _, trailerErr = r.ReadAt(data[trailerOffset:], trailerOffset) })
	_, err := r.ReadAt(data[:trailerOffset], 0)
	request.Wait()
	if err = cmp.Or(err, trailerErr); err != nil {
		return data, fmt.Errorf("%w: %w", errRequestFailed, err)
	}
	return data, nil
}

func (r remoteObject) uploadAll(data []byte) error {
	return r.runRequest(len(data), func(ctx context.Context) error { return r.store.Put(ctx, r.name, data) })
}

func (a *Archive) encodeObject(frames [][]byte) ([]byte, error) {
	compressed := make([][]byte, len(frames))
	var encoders sync.WaitGroup
	for first := range encoderCount {
		encoders.Go(func() {
			for index := first; index < len(frames); index += encoderCount {
				compressed[index] = getEncoder().EncodeAll(frames[index], make([]byte, 0, len(frames[index])))
			}
		})
	}
	encoders.Wait()
	var lengths []byte
	for _, frame := range compressed {
		lengths = binary.BigEndian.AppendUint32(lengths, uint32(len(frame)))
	}
	data := slices.Concat(append(compressed, binary.BigEndian.AppendUint32(lengths, uint32(len(frames))))...)
	if a.config.Identity == nil {
		return data, nil
	}
	encrypted := new(bytes.Buffer)
	writer, err := age.Encrypt(encrypted, a.config.Identity.Recipient())
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(data)
	err = errors.Join(err, writer.Close())
	return encrypted.Bytes(), err
}

// memoryReader is an io.ReaderAt from which an object reads without copying.
type memoryReader []byte

// ReadAt implements io.ReaderAt.
func (m memoryReader) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(m).ReadAt(buffer, offset)
}

// object is one copy of a segment's blocks or receipts.
type object struct {
	reader    io.ReaderAt
	offsets   []int64 // Of each frame, and of the end of the last.
	copyIndex int     // In Config.Copies. Only readObject sets it.
	// One of the next two caches the first frame.
	headers          atomic.Pointer[headerList]
	receiptDirectory atomic.Pointer[receiptDirectory]

	memoryBudget *semaphore.Weighted
	chargedBytes atomic.Int64
}

func (a *Archive) openObject(reader io.ReaderAt, size int64) (_ *object, err error) {
	if a.config.Identity != nil {
		if reader, size, err = age.DecryptReaderAt(reader, size, a.config.Identity); err != nil {
			return nil, err
		}
	}
	opened := &object{reader: reader, offsets: []int64{0}, memoryBudget: a.memoryBudget}
	trailer, err := opened.readRange(size-lengthBytes, size)
	if err != nil {
		return nil, err
	}
	frameCount := int64(binary.BigEndian.Uint32(trailer))
	if frameCount > maxFrames {
		return nil, fmt.Errorf("%w: it has %d frames, the limit is %d", errInvalid, frameCount, maxFrames)
	}
	framesEnd := size - lengthBytes*(frameCount+1)
	lengths, err := opened.readRange(framesEnd, size-lengthBytes)
	if err != nil {
		return nil, err
	}
	for index := range frameCount {
		opened.offsets = append(opened.offsets, opened.offsets[index]+int64(binary.BigEndian.Uint32(lengths[lengthBytes*index:])))
	}
	if opened.offsets[frameCount] != framesEnd {
		return nil, fmt.Errorf("%w: its frames have %d bytes, expected %d", errInvalid, opened.offsets[frameCount], framesEnd)
	}
	return opened, nil
}

func (o *object) readRange(begin, end int64) ([]byte, error) {
	if begin < 0 {
		return nil, fmt.Errorf("%w: it is too short for its list of frames", errInvalid)
	}
	if data, isInMemory := o.reader.(memoryReader); isInMemory {
		return data[begin:end], nil
	}
	if err := o.chargeMemory(end - begin); err != nil {
		return nil, err
	}
	data := make([]byte, end-begin)
	if _, err := io.ReadFull(io.NewSectionReader(o.reader, begin, end-begin), data); err != nil {
		return nil, fmt.Errorf("%w: %w", errRequestFailed, err)
	}
	return data, nil
}

func (o *object) countFrames() int { return len(o.offsets) - 1 }

// loadFrames returns a copy of the object in memory, with one request, or o itself if it exceeds maxUnverifiedBytes.
func (o *object) loadFrames() (*object, error) {
	size := o.offsets[o.countFrames()]
	if size > maxUnverifiedBytes {
		return o, nil
	}
	data, err := o.readRange(0, size)
	return &object{reader: memoryReader(data), offsets: o.offsets, memoryBudget: o.memoryBudget}, err
}
