package historygen

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const slicesFileVersion = 1

// slicesFileHeader is the first gob value in the zstd frame of a slices file. One [][]byte per epoch follows:
// by shard, the encoding of a protocol.Body that has only the slices of that shard's block.
type slicesFileHeader struct {
	Version  int
	Network  protocol.NetworkID
	Schedule Schedule
}

func (p *Plan) newSlicesFileHeader() slicesFileHeader {
	return slicesFileHeader{Version: slicesFileVersion, Network: p.Genesis.ComputeNetworkID(), Schedule: p.Schedule}
}

// WriteSlices builds the history of every shard, and writes only what the shards take from each other.
func (p *Plan) WriteSlices(loadAllocations AllocationsLoader, output io.Writer) error {
	compressor, err := zstd.NewWriter(output, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	if err != nil {
		return err
	}
	encoder := gob.NewEncoder(compressor)
	if err := encoder.Encode(p.newSlicesFileHeader()); err != nil {
		return err
	}
	_, err = p.buildShards(p.listShards(), loadAllocations, func(builders shardBuilders, epoch int) ([][]protocol.Slice, error) {
		epochSlices, err := builders.collectSlices(epoch)
		if err != nil {
			return nil, err
		}
		var bodies [][]byte
		for _, shardSlices := range epochSlices {
			bodies = append(bodies, codec.Encode(&protocol.Body{Slices: shardSlices}))
		}
		return epochSlices, encoder.Encode(bodies)
	})
	return errors.Join(err, compressor.Close())
}

// GenerateFromSlices has the result of Generate, but builds only the shards that have targets. It reads their
// slices from the output of WriteSlices, and the ledger verifies each.
func (p *Plan) GenerateFromSlices(
	input io.Reader, loadAllocations AllocationsLoader, fileSystem vfs.FS, targets map[protocol.ShardID]Targets,
) error {
	decompressor, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	decoder := gob.NewDecoder(decompressor)
	var header slicesFileHeader
	if err := decoder.Decode(&header); err != nil {
		return fmt.Errorf("decode the history header: %w", err)
	}
	if header.Version != slicesFileVersion {
		return fmt.Errorf("the history has format version %d, expected %d", header.Version, slicesFileVersion)
	}
	if header != p.newSlicesFileHeader() {
		return errors.New("the history was generated for another scenario, inventory or start time")
	}
	builders, err := p.buildShards(slices.Sorted(maps.Keys(targets)),
		loadAllocations, func(builders shardBuilders, _ int) ([][]protocol.Slice, error) {
			return p.decodeSlices(decoder, builders)
		})
	if err != nil {
		return err
	}
	return builders.installChains(fileSystem, targets)
}

// decodeSlices reads the next epoch of a slices file.
func (p *Plan) decodeSlices(decoder *gob.Decoder, builders shardBuilders) (epochSlices [][]protocol.Slice, err error) {
	var bodies [][]byte
	if err := decoder.Decode(&bodies); err != nil {
		return nil, fmt.Errorf("decode the slices: %w", err)
	}
	if len(bodies) != len(p.Genesis.Shards) {
		return nil, fmt.Errorf("the slices are for %d shards, expected %d", len(bodies), len(p.Genesis.Shards))
	}
	for _, b := range builders {
		var body protocol.Body
		if err := codec.Decode(bodies[b.shard], &body); err != nil {
			return nil, fmt.Errorf("decode the slices of shard %d: %w", b.shard, err)
		}
		epochSlices = append(epochSlices, body.Slices)
	}
	return epochSlices, nil
}
