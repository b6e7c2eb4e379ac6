package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/nalora/nalora/internal/core/chain/damage"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// CheckBodyHash fails unless the header of block commits to its body.
func CheckBodyHash(block *protocol.Block) error {
	if block.Body.ComputeHash() != block.Header.BodyHash {
		return fmt.Errorf("%w: the body at height %d does not match its header", protocol.ErrInvalidProof, block.Header.Height)
	}
	return nil
}

// Limits of one Run. A single block may exceed MaxRunBytes.
const (
	MaxRunBlocks = 1024
	MaxRunBytes  = peer.MaxPayloadBytes / 2
)

// Run is a sequence of consecutive finalized blocks of one epoch that proves itself. The blocks stay
// encoded, so that a receiver decodes none before it has checked the certificate.
type Run struct {
	// Last proves the last block: by its own certificate, unless the next one is too far ahead.
	Last   protocol.HeaderProof
	Blocks [][]byte
}

// RunEncoder builds runs in one buffer, which it reuses.
type RunEncoder struct {
	buffer []byte
}

// EncodeRun returns the blocks of one finalization as a Run, or nil if there are none or too many. The result is valid until the
// next call.
func (e *RunEncoder) EncodeRun(results []*ledger.Result, tip *protocol.CertifiedHeader) *Run {
	if len(results) == 0 || len(results) > MaxRunBlocks {
		return nil
	}
	run := &Run{Last: protocol.HeaderProof{Certified: *tip}}
	e.buffer = e.buffer[:0]
	for _, result := range results {
		offset := len(e.buffer)
		if e.buffer = codec.Append(e.buffer, result.Block); len(e.buffer) > MaxRunBytes {
			e.buffer = nil
			return nil
		}
		run.Blocks = append(run.Blocks, e.buffer[offset:])
	}
	return run
}

// Code implements codec.Value.
func (r *Run) Code(c *codec.Codec) {
	r.Last.Code(c)
	codec.List(c, &r.Blocks, MaxRunBlocks, func(block *[]byte, c *codec.Codec) { c.Bytes(block, peer.MaxPayloadBytes) })
}

// Verify checks r against the trusted document of its epoch, and returns its blocks, of which there
// is at least one. It checks no transaction signature.
func (r *Run) Verify(network protocol.NetworkID, document *protocol.StakeDocument) ([]*protocol.Block, error) {
	return r.VerifyOnCores(network, document, 1)
}

// VerifyOnCores is Verify on at most coreCount cores. It decodes at most that many bodies that are not finalized.
func (r *Run) VerifyOnCores(network protocol.NetworkID, document *protocol.StakeDocument, coreCount int) ([]*protocol.Block, error) {
	if err := r.Last.Certified.Verify(network, document); err != nil {
		return nil, err
	}
	last, err := r.Last.VerifyInclusion()
	if err != nil {
		return nil, err
	}
	if len(r.Blocks) == 0 {
		return nil, fmt.Errorf("%w: the run has no block", protocol.ErrInvalidProof)
	}
	blocks, errs := make([]*protocol.Block, len(r.Blocks)), make([]error, len(r.Blocks))
	for index, expectedHash := len(blocks)-1, protocol.HashValue(last); index >= 0; index-- {
		var prefix HeaderPrefix
		if err := codec.Decode(r.Blocks[index], &prefix); err != nil {
			return nil, err
		}
		if protocol.HashValue(&prefix.Header) != expectedHash || prefix.Epoch != document.Epoch {
			return nil, fmt.Errorf("%w: block %d of the run is not the finalized block %s of epoch %d",
				protocol.ErrInvalidProof, index, expectedHash, document.Epoch)
		}
		expectedHash = prefix.ParentHash
	}
	var hasFailed atomic.Bool
	parallel.RunIndexes(coreCount, len(blocks), func(index int) {
		if hasFailed.Load() {
			return
		}
		blocks[index] = new(protocol.Block)
		if errs[index] = codec.Decode(r.Blocks[index], blocks[index]); errs[index] == nil {
			errs[index] = CheckBodyHash(blocks[index])
		}
		if errs[index] != nil {
			hasFailed.Store(true)
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return blocks, nil
}

// ReadRun returns the blocks from firstHeight on, up to the first certificate after targetBytes, the
// end of their epoch or the tip.
func (s *Store) ReadRun(firstHeight uint64, targetBytes int) (*Run, error) {
	run, totalBytes, certifiedCount := new(Run), 0, 0
	for height := firstHeight; len(run.Blocks) < MaxRunBlocks; height++ {
		record, block, err := s.ReadEncodedBlock(height)
		if errors.Is(err, damage.ErrUnavailable) && height > firstHeight {
			break
		} else if err != nil {
			return nil, err
		}
		totalBytes += len(block)
		if totalBytes > MaxRunBytes && height > firstHeight {
			break
		}
		run.Blocks = append(run.Blocks, block)
		if record.Certificate != nil {
			run.Last.Certified = protocol.CertifiedHeader{Header: record.Header, Certificate: *record.Certificate}
			certifiedCount = len(run.Blocks)
			if totalBytes >= targetBytes || record.Header.IsClosing() {
				break
			}
		}
	}
	if certifiedCount > 0 {
		run.Blocks = run.Blocks[:certifiedCount]
		return run, nil
	}
	var err error
	run.Last, err = s.ProveInEpoch(firstHeight + uint64(len(run.Blocks)) - 1)
	return run, err
}

// ProveInEpoch proves the header at height under the newest certificate of its own epoch.
func (s *Store) ProveInEpoch(height uint64) (protocol.HeaderProof, error) {
	header, err := s.ReadHeader(height)
	if err != nil {
		return protocol.HeaderProof{}, err
	}
	under := s.Tip()
	if under.Header.Epoch > header.Epoch {
		change, err := s.ReadEpochChange(header.Epoch)
		if err != nil {
			return protocol.HeaderProof{}, err
		}
		under = &change.Closing
	}
	return s.ProveHeader(height, under)
}

// EstimateBytesFrom returns the approximate size of the blocks from height to the tip, or zero if the
// block at height is not in the block log.
func (s *Store) EstimateBytesFrom(height uint64) uint64 {
	row, err := s.HeightIndex.Get(height)
	found := DecodeLocation(row)
	if err != nil || s.checkBlockStored(height) != nil || found.IsBackfilled {
		return 0
	}
	return s.BlockLog.GetEnd() - found.Position
}
