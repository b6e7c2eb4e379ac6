package crosscheck

import (
	"errors"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// maxScannedBlocks bounds the blocks that a start reads to find the newest slice of each other shard.
	maxScannedBlocks = 4096
	// creditedSaveInterval is the number of blocks between two writes of Config.CreditedPath.
	creditedSaveInterval = 1024
)

var tagCredited = codec.Tag{Domain: "WC", Version: 1}

// creditedLog is the state of Config.CreditedPath.
type creditedLog struct {
	isLoading, isSaving bool
	height              uint64 // Of the tip at the last write, or 0.
}

// creditedRecord is the only record of Config.CreditedPath.
type creditedRecord struct {
	height  uint64 // The headers cover the blocks up to it.
	headers creditedHeaders
}

func newCreditedRecord(shardCount int) creditedRecord {
	return creditedRecord{headers: make(creditedHeaders, shardCount)}
}

func (r *creditedRecord) Code(c *codec.Codec) {
	c.Tag(tagCredited)
	c.Varint(&r.height)
	codec.List(c, (*[]*protocol.CertifiedHeader)(&r.headers), protocol.MaxShards, func(header **protocol.CertifiedHeader, c *codec.Codec) {
		codec.Optional(c, header, (*protocol.CertifiedHeader).Code)
	})
	var outboxSizes []uint64 // Only version 4 used them.
	codec.List(c, &outboxSizes, protocol.MaxShards, func(size *uint64, c *codec.Codec) { c.Varint(size) })
}

// creditedHeaders holds, by source shard, the newest header that a finalized slice carried, or nil. It lacks those of the blocks
// that a snapshot has skipped.
type creditedHeaders []*protocol.CertifiedHeader

// isEarlier compares the views of two certificates. A block that a restart ceremony has abandoned can have the greater height.
func isEarlier(first, second *protocol.CertifiedHeader) bool {
	return getViewPosition(first).isBefore(getViewPosition(second))
}

// pickHigher returns the header of the later view. Either may be nil.
func pickHigher(first, second *protocol.CertifiedHeader) *protocol.CertifiedHeader {
	if first == nil || (second != nil && isEarlier(first, second)) {
		return second
	}
	return first
}

func (h creditedHeaders) addSlices(added []protocol.Slice) {
	for index := range added {
		source := added[index].Source // A copy, so that the slice's entries are released.
		h[source.Header.Shard] = pickHigher(h[source.Header.Shard], &source)
	}
}

// findPendingHeader returns the newest header of source that an unfinalized block carries, or nil. Such a block counts, because
// it may be final with all its certificates lost.
func (c *Checker) findPendingHeader(source protocol.ShardID) *protocol.CertifiedHeader {
	headers := make(creditedHeaders, len(c.credited))
	for _, hash := range c.config.Chain.ListPendingHashes() {
		if block := c.config.Chain.GetPendingBlock(hash); block != nil {
			headers.addSlices(block.Body.Slices)
		}
	}
	return headers[source]
}

// readCreditedRecord returns an empty record if the log is absent or unreadable, since other members respond too. It runs off the loop.
func (c *Checker) readCreditedRecord() creditedRecord {
	var record creditedRecord
	log, records, err := store.OpenLog(c.config.FS, c.config.CreditedPath)
	if err == nil {
		err = log.Abandon()
	}
	if err == nil && len(records) > 0 {
		err = codec.Decode(records[0], &record)
	}
	if err != nil {
		asidePath, renameErr := store.SetAside(c.config.FS, c.config.CreditedPath)
		c.config.Logger.Warn("cannot read the stored headers of other shards", "moved_to", asidePath, "error", errors.Join(err, renameErr))
	}
	if err != nil || len(record.headers) != len(c.credited) {
		return newCreditedRecord(len(c.credited))
	}
	return record
}

// loadCreditedHeaders reads Config.CreditedPath off the loop, and the later blocks until it has a header of every shard that has sent
// a slice.
func (c *Checker) loadCreditedHeaders() {
	committed := c.config.Chain.GetCommitted()
	var missingShards []int
	for shard, channel := range committed.Channels {
		if channel.Inbox.Size > 0 || channel.Acknowledged > 0 || channel.PeerEpoch > 0 {
			missingShards = append(missingShards, shard)
		}
	}
	if len(missingShards) == 0 || c.config.CreditedPath == "" {
		return
	}
	c.creditedLog.isLoading = true
	var stored creditedRecord
	found, tipHeight := newCreditedRecord(len(c.credited)), committed.Header.Height
	c.config.Executor.Go(func() {
		stored = c.readCreditedRecord()
		for height := tipHeight; len(missingShards) > 0 && height > stored.height && tipHeight-height < maxScannedBlocks; height-- {
			block, err := c.config.Chain.ReadBlock(height)
			if err != nil {
				return // Older blocks are deleted or not backfilled, and other members respond too.
			}
			found.headers.addSlices(block.Body.Slices)
			missingShards = slices.DeleteFunc(missingShards, func(shard int) bool { return found.headers[shard] != nil })
		}
	}, func(time.Time) {
		c.creditedLog = creditedLog{height: stored.height}
		for shard, header := range found.headers {
			c.credited[shard] = pickHigher(c.credited[shard], pickHigher(header, stored.headers[shard]))
		}
	})
}

// saveCreditedHeaders starts a write once per creditedSaveInterval. After a failure the next one covers its blocks.
func (c *Checker) saveCreditedHeaders() {
	state, height := &c.creditedLog, c.config.Chain.GetCommitted().Header.Height
	if c.config.CreditedPath == "" || len(c.credited) == 1 || state.isLoading || state.isSaving ||
		height < state.height+creditedSaveInterval {
		return
	}
	state.isSaving, state.height = true, height
	encoded := codec.Encode(&creditedRecord{height: height, headers: c.credited})
	c.config.Executor.Go(func() {
		if err := c.rewriteLog(c.config.CreditedPath, [][]byte{encoded}); err != nil {
			c.config.Logger.Warn("cannot store the headers of other shards", "error", err)
		}
	}, func(time.Time) { state.isSaving = false })
}
