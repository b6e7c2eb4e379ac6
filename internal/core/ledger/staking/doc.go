// Package staking applies transactions, notices and epoch boundaries to a protocol.Registry.
//
// It is deterministic and knows nothing of balances: package ledger debits what a transaction bonds,
// and credits the payouts of a boundary. Nothing changes the committee before CloseEpoch.
// docs/internals/staking.md specifies the rules.
//
// A new stake document lists its members in order of admission. Blocks of version 1 record no former node keys.
package staking
