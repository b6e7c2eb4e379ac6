package payout

// These let a test write the entries that an earlier version wrote.
var (
	ComputeCommitmentReference = computeCommitmentReference
	DeriveCommitmentKey        = deriveCommitmentKey
)

func DeriveFirstKey(batchName string, row Payment) string {
	return rowID{Payment: row}.deriveKey(batchName, 0)
}
