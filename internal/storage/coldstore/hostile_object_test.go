package coldstore

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/objectstore"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// buildZeroFrame returns a zstd frame of run-length blocks that decompresses to byteCount zeros.
func buildZeroFrame(byteCount int, declaredSize uint32) []byte {
	const blockBytes = 128 << 10
	frame := []byte{0x28, 0xb5, 0x2f, 0xfd, 0, 0x38}
	if declaredSize != 0 {
		frame = binary.LittleEndian.AppendUint32(frame, declaredSize)
		frame[4] = 0x80
	}
	for remaining := byteCount / blockBytes; remaining > 0; remaining-- {
		frame = binary.LittleEndian.AppendUint32(frame, blockBytes<<3|2|uint32(1/remaining))
	}
	return frame
}

// replaceFrame returns the object data with another compressed frame at index.
func replaceFrame(source *object, index int, compressed []byte) (data []byte) {
	var lengths []byte
	for next := range source.countFrames() {
		frame := []byte(source.reader.(memoryReader)[source.offsets[next]:source.offsets[next+1]])
		if next == index {
			frame = compressed
		}
		data, lengths = append(data, frame...), binary.BigEndian.AppendUint32(lengths, uint32(len(frame)))
	}
	return binary.BigEndian.AppendUint32(slices.Concat(data, lengths), uint32(source.countFrames()))
}

// It is not parallel, because it measures the allocations of the process.
func TestHostileObjectCostsLittleMemoryAndIsRepaired(t *testing.T) {
	const maxAllocatedBytes = 24 << 20
	first := newStore(t)
	f := newFixture(t, Config{Copies: []objectstore.Store{first, newStore(t)}})
	f.requireRelease()
	equalValues := denseData{columnCount: maxColumns}
	for index := range equalValues.columns {
		equalValues.columns[index].values = make([]uint64, maxColumnValues)
	}
	for _, checked := range f.archiver.series {
		path, intact := readObjectFile(t, first, checked.catalog.getName(firstSegment))
		opened, err := f.archive.openObject(memoryReader(intact), int64(len(intact)))
		require.NoError(t, err)
		requireRepair := func(fault string) {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			f.archive.objects.Purge()
			f.archive.penaltyEnds[0].Store(0)
			require.NoError(t, f.archive.readSegment(t.Context(), checked.catalog, firstSegment, func(source *object) error {
				return checked.verifyObject(firstSegment, source)
			}), fault)
			f.requireRelease()
			runtime.ReadMemStats(&after)
			require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(maxAllocatedBytes), fault)
			_, repaired := readObjectFile(t, first, checked.catalog.getName(firstSegment))
			require.Equal(t, intact, repaired, fault)
		}
		for fault, frame := range map[string][]byte{
			"undeclared size": buildZeroFrame(1<<29, 0), "declared size": buildZeroFrame(1<<29, 1<<29),
			"false size": buildZeroFrame(1<<29, 1<<20), "equal values": getEncoder().EncodeAll(codec.Encode(&equalValues), nil),
		} {
			for _, index := range []int{0, 1, opened.countFrames() - 1} {
				require.NoError(t, os.WriteFile(path, replaceFrame(opened, index, frame), 0o600))
				requireRepair(fault)
			}
		}
		require.NoError(t, os.Truncate(path, maxObjectBytes))
		requireRepair("oversized")
	}
	require.True(t, f.archive.memoryBudget.TryAcquire(maxChargedBytes), "every read must release its memory")
}

func TestFramesOfEverySizeRoundTrip(t *testing.T) {
	archive := New(t.Context(), Config{})
	for _, size := range []int{0, 1, 255, 256, 1024, 1025, 65792, 1 << 20, maxReadBytes} {
		frame := make([]byte, size)
		for range 2 {
			data, err := archive.encodeObject([][]byte{frame})
			require.NoError(t, err)
			opened, err := archive.openObject(bytes.NewReader(data), int64(len(data)))
			require.NoError(t, err)
			frames, err := opened.readFrames(0, 1)
			require.NoError(t, err, size)
			require.True(t, bytes.Equal(frame, frames[0]), size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(frame)
		}
	}
}

// floodingStore lists nameCount new segments in each listing.
type floodingStore struct {
	objectstore.Store
	nameCount, lastHeight uint64
}

func (s *floodingStore) List(ctx context.Context, prefix, _ string, visit func(string)) error {
	names := newCatalog(prefix)
	for count := uint64(0); count < s.nameCount && ctx.Err() == nil; count++ {
		s.lastHeight += 2
		visit(names.formatName(claim{segment: segment{Begin: s.lastHeight, End: s.lastHeight + 1}}))
	}
	return ctx.Err()
}

func TestListingsOfOneCopyAreBounded(t *testing.T) {
	t.Parallel()
	for nameCount, acceptedListings := range map[uint64]int{1 << 40: 0, maxExtraNames/2 + 1: 2} {
		archive := New(t.Context(), Config{Copies: []objectstore.Store{&floodingStore{Store: newStore(t), nameCount: nameCount}}})
		for range acceptedListings {
			require.NoError(t, archive.refreshCatalog(archive.blocks, 1))
		}
		require.ErrorIs(t, archive.refreshCatalog(archive.blocks, 1), errTooManyNames)
		require.Equal(t, acceptedListings*int(nameCount), len(archive.blocks.segments))
	}
}

func TestLongChainDoesNotLetOneCopyListMoreNamesThanTheOthers(t *testing.T) {
	t.Parallel()
	const height, honestCount = 50_000_000, 20_000_000
	archive := New(t.Context(), Config{Copies: []objectstore.Store{newStore(t), newStore(t)}, MemoryBytes: 1 << 30})
	tip := &protocol.Header{Height: height, Time: protocol.Timestamp(0).Add(30 * 24 * time.Hour)}
	archive.blocks.listedCounts[0].Store(honestCount)
	require.Less(t, archive.computeNameLimit(archive.blocks, 0, tip), uint64(1_000_000))
	require.GreaterOrEqual(t, archive.computeNameLimit(archive.blocks, 1, tip), uint64(honestCount))
}
