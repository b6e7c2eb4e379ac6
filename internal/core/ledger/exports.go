package ledger

import (
	"github.com/nalora/nalora/internal/core/ledger/accounts"
	"github.com/nalora/nalora/internal/core/ledger/checkpointio"
	"github.com/nalora/nalora/internal/core/ledger/execution"
	"github.com/nalora/nalora/internal/core/ledger/pagestore"
	"github.com/nalora/nalora/protocol"
)

// The types that the methods of State take and return. Their packages document them.
//
//nolint:revive // See above.
type (
	Version       = execution.Version
	Result        = execution.Result
	Skip          = execution.Skip
	Preload       = accounts.Preload
	ImportedPages = accounts.ImportedPages
	RecordWriter  = checkpointio.RecordWriter
	PageTable     = pagestore.Table
	Storage       = checkpointio.Storage
)

// MaxChunkBytes bounds the encoding of one snapshot chunk.
const MaxChunkBytes = checkpointio.MaxChunkBytes

// The errors of State. Their packages document them.
var (
	ErrWrongShard         = execution.ErrWrongShard
	ErrExpired            = execution.ErrExpired
	ErrNonceUsed          = execution.ErrNonceUsed
	ErrKeyUsed            = execution.ErrKeyUsed
	ErrStalePoint         = execution.ErrStalePoint
	ErrValidityTooLong    = execution.ErrValidityTooLong
	ErrUnknownSender      = execution.ErrUnknownSender
	ErrWrongKey           = execution.ErrWrongKey
	ErrNonceTooHigh       = execution.ErrNonceTooHigh
	ErrFuturePoint        = execution.ErrFuturePoint
	ErrFeeAboveLimit      = execution.ErrFeeAboveLimit
	ErrCannotPayFee       = execution.ErrCannotPayFee
	ErrFrozen             = execution.ErrFrozen
	ErrDailyLimit         = execution.ErrDailyLimit
	ErrQuorumRequired     = execution.ErrQuorumRequired
	ErrEarlyCapture       = execution.ErrEarlyCapture
	ErrCaptureTerms       = execution.ErrCaptureTerms
	ErrCaptureUnfunded    = execution.ErrCaptureUnfunded
	ErrBlockLimit         = execution.ErrBlockLimit
	ErrStaleSlice         = execution.ErrStaleSlice
	ErrInvalidBlock       = execution.ErrInvalidBlock
	ErrEpochClosing       = execution.ErrEpochClosing
	ErrUnsupportedVersion = execution.ErrUnsupportedVersion
	ErrInvalidSnapshot    = checkpointio.ErrInvalidSnapshot
	ErrUnreadableState    = checkpointio.ErrUnreadableState
)

// CatchUnreadableState returns the error of run, or its panic with ErrUnreadableState. The state that has panicked must not be used again.
func CatchUnreadableState(run func() error) error { return checkpointio.CatchUnreadableState(run) }

// NewPageTable returns the empty table of the checkpoint in storage.
func NewPageTable(storage Storage) *PageTable { return pagestore.NewTable(storage) }

// CountCredits returns the number of entries in the slices of body.
func CountCredits(body *protocol.Body) int { return execution.CountCredits(body) }

// VerifiesSignatures reports whether transactions of kind count against protocol.MaxBlockStakingOperations.
func VerifiesSignatures(kind protocol.TransactionKind) bool {
	return execution.VerifiesSignatures(kind)
}
