package discovery

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const minSaveInterval = 2 * time.Second

var tagCache = codec.Tag{Domain: "DF", Version: 1}

// cache is the content of the file at Config.Path, where its SHA-256 hash follows it. Losing it costs only
// time while a seed is reachable.
type cache struct {
	Network protocol.NetworkID
	Shards  []cachedShard
}

type cachedShard struct {
	Committee       protocol.Committee
	PreviousMembers protocol.Directory
	Changes         []*protocol.EpochChange // At most the newest.
	Records         []Record
}

// Code implements codec.Value.
func (f *cache) Code(c *codec.Codec) {
	c.Tag(tagCache)
	f.Network.Code(c)
	codec.List(c, &f.Shards, protocol.MaxShards, func(shard *cachedShard, c *codec.Codec) {
		shard.Committee.Code(c)
		shard.PreviousMembers.Code(c)
		codeChanges(c, &shard.Changes)
		codec.List(c, &shard.Records, maxSectionRecords, (*Record).Code)
		if len(shard.Committee.Directory.NodeKeys) == 0 {
			c.Failf("committee of shard %d is empty", shard.Committee.Document.Shard)
		}
	})
}

// saver tracks the background write of the cache.
type saver struct {
	isDirty, isSaving bool
	nextSaveAt        time.Time
}

func (d *Directory) loadFile() error {
	file, err := d.config.FS.Open(d.config.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	data, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	content, isValid := codec.CutChecksum(data)
	if !isValid {
		return errors.New("checksum mismatch")
	}
	var loaded cache
	if err := codec.Decode(content, &loaded); err != nil {
		return err
	}
	if loaded.Network != d.network || len(loaded.Shards) != len(d.shards) {
		return fmt.Errorf("%w: the cache is for %s, expected %s", protocol.ErrWrongNetwork, loaded.Network, d.network)
	}
	for index := range loaded.Shards {
		shard := &loaded.Shards[index]
		d.shards[index] = shardState{committee: &shard.Committee, previousMembers: shard.PreviousMembers.NodeKeys}
		d.shards[index].recentChanges.Store(&shard.Changes)
		for _, stored := range shard.Records {
			d.records[stored.NodeKey] = &stored
		}
	}
	return nil
}

// saveFile starts a write if one is due. It returns the time of the next, or zero.
func (d *Directory) saveFile(now time.Time) time.Time {
	if !d.saver.isDirty || d.saver.isSaving {
		return time.Time{}
	}
	if now.Before(d.saver.nextSaveAt) {
		return d.saver.nextSaveAt
	}
	d.saver = saver{isSaving: true, nextSaveAt: now.Add(minSaveInterval)}
	saved := &cache{Network: d.network}
	for index := range d.shards {
		state := &d.shards[index]
		saved.Shards = append(saved.Shards, cachedShard{
			Committee: *state.committee, PreviousMembers: protocol.Directory{NodeKeys: state.previousMembers},
			Changes: state.listNewestChanges(1),
			Records: d.listRecords(d.listRecordOwners(protocol.ShardID(index), d.config.Shard)),
		})
	}
	var err error
	d.config.Executor.Go(func() { err = writeCache(d.config.FS, d.config.Path, saved) }, func(now time.Time) {
		d.saver.isSaving = false
		if err != nil {
			d.config.Logger.Warn("cannot write the directory cache", "path", d.config.Path, "error", err)
			d.saver.isDirty, d.saver.nextSaveAt = true, now.Add(maxPollInterval)
		}
	})
	return time.Time{}
}

// writeCache replaces the file atomically and durably: after a power loss, a restarted shard needs it to find its witnesses.
func writeCache(fileSystem vfs.FS, path string, saved *cache) error {
	return store.ReplaceFile(fileSystem, path, codec.AppendChecksum(codec.Encode(saved)))
}
