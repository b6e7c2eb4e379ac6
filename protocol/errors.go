package protocol

import "errors"

// Verification errors. Decoding errors wrap codec.ErrMalformed.
var (
	ErrWrongNetwork       = errors.New("wrong network")
	ErrUnknownShard       = errors.New("unknown shard")
	ErrInvalidAddress     = errors.New("invalid address")
	ErrInvalidAmount      = errors.New("invalid amount")
	ErrInvalidNonce       = errors.New("invalid nonce")
	ErrInvalidPaymentKey  = errors.New("invalid payment key")
	ErrInvalidPayload     = errors.New("invalid payload")
	ErrInvalidSignature   = errors.New("invalid signature")
	ErrInvalidCertificate = errors.New("invalid certificate")
	ErrInvalidDocument    = errors.New("invalid stake document")
	ErrInvalidGenesis     = errors.New("invalid genesis")
	ErrInvalidProof       = errors.New("invalid proof")
	ErrNoQuorum           = errors.New("signers do not hold more than 2/3 of the stake")
)
