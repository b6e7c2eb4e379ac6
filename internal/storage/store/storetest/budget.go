package storetest

import "sync/atomic"

// Budget is a store.Budget without a reserve. The zero value has no room.
type Budget struct {
	MaxBytes, RecordedBytes atomic.Uint64
}

// HasRoom implements store.Budget.
func (b *Budget) HasRoom(byteCount uint64) bool {
	return b.RecordedBytes.Load()+byteCount <= b.MaxBytes.Load()
}

// HasRoomWithReserve implements store.Budget.
func (b *Budget) HasRoomWithReserve(byteCount uint64) bool { return b.HasRoom(byteCount) }

// RecordWrite implements store.Budget.
func (b *Budget) RecordWrite(byteCount uint64) { b.RecordedBytes.Add(byteCount) }

// IsExhausted implements store.Budget.
func (b *Budget) IsExhausted() bool { return !b.HasRoom(0) }
