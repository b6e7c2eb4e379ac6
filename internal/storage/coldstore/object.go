package coldstore

import (
	"bytes"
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

	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol/codec"
)

// An object is a sequence of zstd frames, then the 4-byte length of each, and then their 4-byte count. With a key, it is an age file
// of those bytes. Both formats allow reading one frame without the others.
const (
	lengthBytes  = 4
	encoderCount = 3
	maxFrames    = 1 << 16
	// maxObjectBytes bounds an object, and the sum of its decompressed frames.
	maxObjectBytes = 1 << 30
	// A request may take requestTimeout, and one more second for each minBytesPerSecond.
	requestTimeout    = 5 * time.Second
	minBytesPerSecond = 256 << 10
)

var errFramesTooLarge = fmt.Errorf("%w: its frames exceed %d bytes", errInvalid, maxObjectBytes)

// The options are constant and valid, so neither constructor fails.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest),
			zstd.WithEncoderConcurrency(encoderCount), zstd.WithZeroFrames(true))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxObjectBytes))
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

// downloadAll reuses the memory of buffer.
func (r remoteObject) downloadAll(buffer []byte) ([]byte, error) {
	size, err := r.getSize()
	if err != nil {
		return nil, err
	}
	data := slices.Grow(buffer[:0], int(size))[:size]
	_, err = r.ReadAt(data, 0)
	return data, err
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
	reader  io.ReaderAt
	offsets []int64 // Of each frame, and of the end of the last.
	// One of the next two caches the first frame.
	headers          atomic.Pointer[headerList]
	receiptDirectory atomic.Pointer[receiptDirectory]
}

func (a *Archive) openObject(reader io.ReaderAt, size int64) (_ *object, err error) {
	if a.config.Identity != nil {
		if reader, size, err = age.DecryptReaderAt(reader, size, a.config.Identity); err != nil {
			return nil, err
		}
	}
	opened := &object{reader: reader, offsets: []int64{0}}
	trailer, err := opened.readRange(size-lengthBytes, size, nil)
	if err != nil {
		return nil, err
	}
	frameCount := int64(binary.BigEndian.Uint32(trailer))
	if frameCount > maxFrames {
		return nil, fmt.Errorf("%w: it has %d frames, the limit is %d", errInvalid, frameCount, maxFrames)
	}
	framesEnd := size - lengthBytes*(frameCount+1)
	lengths, err := opened.readRange(framesEnd, size-lengthBytes, nil)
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

// readRange can reuse the memory of buffer.
func (o *object) readRange(begin, end int64, buffer []byte) ([]byte, error) {
	if begin < 0 {
		return nil, fmt.Errorf("%w: it is too short for its list of frames", errInvalid)
	}
	if data, isInMemory := o.reader.(memoryReader); isInMemory {
		return data[begin:end], nil
	}
	data := slices.Grow(buffer[:0], int(end-begin))[:end-begin]
	if _, err := io.ReadFull(io.NewSectionReader(o.reader, begin, end-begin), data); err != nil {
		return nil, fmt.Errorf("%w: %w", errRequestFailed, err)
	}
	return data, nil
}

func (o *object) countFrames() int { return len(o.offsets) - 1 }

// readFrames returns the frames from begin to end-1, with one request.
func (o *object) readFrames(begin, end int) (frames [][]byte, _ error) {
	if end > o.countFrames() {
		return nil, fmt.Errorf("%w: it has no frame %d", errInvalid, end-1)
	}
	compressed, err := o.readRange(o.offsets[begin], o.offsets[end], nil)
	for index, totalBytes := begin, 0; index < end && err == nil; index++ {
		var frame []byte
		frame, err = getDecoder().DecodeAll(compressed[o.offsets[index]-o.offsets[begin]:o.offsets[index+1]-o.offsets[begin]], nil)
		if frames, totalBytes = append(frames, frame), totalBytes+len(frame); totalBytes > maxObjectBytes {
			err = errFramesTooLarge
		}
	}
	return frames, err
}

// readPack returns the frames of a pack, whose number counts from the one at firstFrame.
func (o *object) readPack(firstFrame, number int) ([][]byte, error) {
	return o.readFrames(firstFrame+number*framesPerPack, firstFrame+(number+1)*framesPerPack)
}

// loadFrames returns a copy of the object in memory, with one request.
func (o *object) loadFrames() (*object, error) {
	data, err := o.readRange(0, o.offsets[o.countFrames()], nil)
	return &object{reader: memoryReader(data), offsets: o.offsets}, err
}

// visitFrames passes the frames from begin to end-1 of an object in memory to visit, stride at a time, in buffers that it then reuses.
func (o *object) visitFrames(begin, end, stride int, visit func(frames [][]byte) error) (err error) {
	var compressed []byte
	frames, totalBytes := make([][]byte, stride), 0
	for index := begin; index < end && err == nil; index++ {
		frame := &frames[(index-begin)%stride]
		if compressed, err = o.readRange(o.offsets[index], o.offsets[index+1], compressed); err != nil {
			return err
		}
		*frame, err = getDecoder().DecodeAll(compressed, (*frame)[:0])
		if totalBytes += len(*frame); totalBytes > maxObjectBytes {
			return errFramesTooLarge
		} else if err == nil && (index+1-begin)%stride == 0 {
			err = visit(frames)
		}
	}
	return err
}

func (o *object) decodeFrame(index int, value codec.Value) error {
	frames, err := o.readFrames(index, index+1)
	if err != nil {
		return err
	}
	return codec.Decode(frames[0], value)
}
