package execution

import (
	"errors"
	"fmt"
)

// Reasons for skipping a transaction, in addition to the errors of TransactionContent.Validate.
var (
	// ErrWrongShard and the next four errors are permanent: the transaction executes in no later block.
	ErrWrongShard = errors.New("sender is on another shard")
	ErrExpired    = errors.New("valid_until is before the block time")
	ErrNonceUsed  = errors.New("nonce is used or void")
	ErrKeyUsed    = errors.New("payment key is used")
	// ErrStalePoint says nothing about the key: the transaction itself may have executed long ago.
	ErrStalePoint = errors.New("key point is below the number of the sender's keys that the shard has forgotten")
	// ErrValidityTooLong and the following errors depend on time or state, so a later block may execute the transaction.
	ErrValidityTooLong = errors.New("valid_until is more than 24 h after the block time")
	ErrUnknownSender   = errors.New("sender has no account")
	ErrWrongKey        = errors.New("key is not authorized for the sender")
	ErrNonceTooHigh    = errors.New("nonce is more than one window above the highest used nonce")
	ErrFuturePoint     = errors.New("key point is above the number of the sender's keys")
	ErrFeeAboveLimit   = errors.New("fee is above max_fee")
	ErrCannotPayFee    = errors.New("sender cannot pay the fee")
	ErrFrozen          = errors.New("the union has frozen the sender's account")
	ErrDailyLimit      = errors.New("the operating key has reached its daily limit, and cannot pay the fee before 00:00 UTC")
	ErrQuorumRequired  = fmt.Errorf("%w: an operating key cannot change keys or stake, which takes an order of the quorum", ErrWrongKey)
)

// ErrBlockLimit is the reason for skipping a candidate that would exceed a limit on the work of one block.
var ErrBlockLimit = errors.New("block has reached its limit for this kind of work")

// ErrStaleSlice is the reason for skipping a slice that would advance neither the cursor, the
// acknowledgement nor the peer's epoch.
var ErrStaleSlice = errors.New("slice advances nothing")

// Errors of whole blocks. They leave the state unchanged.
var (
	ErrInvalidBlock       = errors.New("invalid block")
	ErrEpochClosing       = errors.New("parent is a closing block that is not committed")
	ErrUnsupportedVersion = errors.New("unsupported protocol version")
)
