package store

// Health counts the storage faults of one process.
type Health struct {
	// DamagedRecords counts the records that are known to be unreadable now.
	DamagedRecords uint64 `json:"damaged_records"`
	// MissingRecords counts the damaged records that could not be recomputed, and that no peer has supplied.
	MissingRecords  uint64 `json:"missing_records"`
	RepairedRecords uint64 `json:"repaired_records"`
	FailedWrites    uint64 `json:"failed_writes"`
}

// AddCounts returns the sum of h and other.
func (h Health) AddCounts(other Health) Health {
	return Health{
		DamagedRecords: h.DamagedRecords + other.DamagedRecords, MissingRecords: h.MissingRecords + other.MissingRecords,
		RepairedRecords: h.RepairedRecords + other.RepairedRecords, FailedWrites: h.FailedWrites + other.FailedWrites,
	}
}
