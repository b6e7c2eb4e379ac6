package coldstore

import (
	"context"
	"fmt"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"

	"github.com/nalora/nalora/protocol/codec"
)

// A store chooses every size in an object, so each is bounded and charged before it is allocated.
const (
	// maxReadBytes bounds the decompressed frames of one read. The largest valid one is the indexes of a full segment.
	maxReadBytes = 16 << 20
	// maxPrefixFrameBytes bounds a frame of bodies, which holds the certificates of framePrefixes blocks from every other shard.
	maxPrefixFrameBytes = maxObjectBytes / (maxSegmentBlocks / framePrefixes)
	// maxUndeclaredFrameBytes bounds a frame whose header has no size. The encoder omits only smaller ones.
	maxUndeclaredFrameBytes = 1 << 10
	// decoderSlackBytes after the end of a buffer let the decoder use its fast path.
	decoderSlackBytes = 64

	// Buffers from minChargedBytes on count towards maxChargedBytes, which all reads of an Archive share.
	minChargedBytes = 256 << 10
	maxChargedBytes = 2*maxPrefixFrameBytes + maxReadBytes
)

var errFramesTooLarge = fmt.Errorf("%w: its frames exceed their limit", errInvalid)

func newMemoryBudget() *semaphore.Weighted { return semaphore.NewWeighted(maxChargedBytes) }

// chargeMemory waits until the budget has byteCount. releaseMemory returns it.
func (o *object) chargeMemory(byteCount int64) error {
	if byteCount < minChargedBytes {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	if err := o.memoryBudget.Acquire(ctx, byteCount); err != nil {
		return fmt.Errorf("%w: wait for %d bytes of memory: %w", errRequestFailed, byteCount, err)
	}
	o.chargedBytes.Add(byteCount)
	return nil
}

// releaseMemory must follow each use of the frames of o.
func (o *object) releaseMemory() {
	if byteCount := o.chargedBytes.Swap(0); byteCount > 0 {
		o.memoryBudget.Release(byteCount)
	}
}

// runRead calls read with o, and then releases the memory of its frames.
func (o *object) runRead(read func(*object) error) error {
	defer o.releaseMemory()
	return read(o)
}

// computeCompressedLimit returns the most that the encoder writes for frameCount frames with byteCount in all.
func computeCompressedLimit(byteCount int64, frameCount int) int64 {
	return byteCount + byteCount>>10 + 64*int64(frameCount)
}

// parseFrameSize returns the most that compressed may decompress to, which must be within limit.
func parseFrameSize(compressed []byte, limit int64) (int64, error) {
	var header zstd.Header
	if err := header.Decode(compressed); err != nil {
		return 0, fmt.Errorf("%w: %w", errInvalid, err)
	}
	if !header.HasFCS {
		header.FrameContentSize = maxUndeclaredFrameBytes
	}
	if header.FrameContentSize > uint64(limit) || int64(len(compressed)) > computeCompressedLimit(int64(header.FrameContentSize), 1) {
		return 0, errFramesTooLarge
	}
	return int64(header.FrameContentSize), nil
}

// decompressFrames fills frames from the one at begin on, with one request and at most limit bytes. It reuses their memory.
func (o *object) decompressFrames(frames [][]byte, begin int, limit int64) error {
	end := begin + len(frames)
	if end > o.countFrames() {
		return fmt.Errorf("%w: it has no frame %d", errInvalid, end-1)
	} else if o.offsets[end]-o.offsets[begin] > computeCompressedLimit(limit, len(frames)) {
		return errFramesTooLarge
	}
	compressed, err := o.readRange(o.offsets[begin], o.offsets[end])
	if err != nil {
		return err
	}
	for offset, frame := range frames {
		length := o.offsets[begin+offset+1] - o.offsets[begin+offset]
		size, err := parseFrameSize(compressed[:length], limit)
		if err == nil {
			err = o.chargeMemory(size)
		}
		if err != nil {
			return err
		}
		capacity := int(size) + decoderSlackBytes
		if cap(frame) < capacity {
			frame = make([]byte, 0, capacity)
		}
		if frames[offset], err = getDecoder().DecodeAll(compressed[:length], frame[:0:capacity]); err != nil {
			return fmt.Errorf("%w: %w", errInvalid, err)
		}
		compressed, limit = compressed[length:], limit-size
	}
	return nil
}

// readFrames returns the frames from begin to end-1, with one request.
func (o *object) readFrames(begin, end int) ([][]byte, error) {
	frames := make([][]byte, end-begin)
	return frames, o.decompressFrames(frames, begin, maxReadBytes)
}

// readPack returns the frames of a pack, whose number counts from the one at firstFrame.
func (o *object) readPack(firstFrame, number int) ([][]byte, error) {
	return o.readFrames(firstFrame+number*framesPerPack, firstFrame+(number+1)*framesPerPack)
}

// visitFrames passes the frames from begin to end-1 to visit, stride of at most limit bytes at a time, in buffers that it then reuses.
func (o *object) visitFrames(begin, end, stride int, limit int64, visit func(frames [][]byte) error) (err error) {
	frames := make([][]byte, stride)
	for index := begin; index < end && err == nil; index += stride {
		if err = o.decompressFrames(frames, index, limit); err == nil {
			err = visit(frames)
		}
		o.releaseMemory()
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
