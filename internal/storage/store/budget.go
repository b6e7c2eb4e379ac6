package store

// Budget limits the writes that can wait, such as those of a backfill. Its methods are safe for concurrent use.
type Budget interface {
	// HasRoom reports whether byteCount fit after the recorded writes.
	HasRoom(byteCount uint64) bool
	// HasRoomWithReserve is HasRoom for a write on which the deletion of other data can depend.
	HasRoomWithReserve(byteCount uint64) bool
	// RecordWrite announces a write of about byteCount.
	RecordWrite(byteCount uint64)
	// IsExhausted reports whether the stored data leaves no room even for the receipts of new blocks.
	IsExhausted() bool
}

// UnlimitedBudget is a Budget that always has room.
type UnlimitedBudget struct{}

// HasRoom implements Budget.
func (UnlimitedBudget) HasRoom(uint64) bool { return true }

// HasRoomWithReserve implements Budget.
func (UnlimitedBudget) HasRoomWithReserve(uint64) bool { return true }

// RecordWrite implements Budget.
func (UnlimitedBudget) RecordWrite(uint64) {}

// IsExhausted implements Budget.
func (UnlimitedBudget) IsExhausted() bool { return false }
