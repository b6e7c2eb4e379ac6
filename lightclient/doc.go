// Package lightclient verifies what untrusted gateways say about a ledger.
//
// The verification rules are plain functions without I/O: VerifyBalance, ClassifyReceipt
// and Evidence.Verify, on top of protocol.Chain. A Client applies them to the responses
// of Providers. It keeps one Checkpoint per shard, follows the chain of stake documents from it, has
// witnesses confirm each new epoch, and replaces a gateway that sends invalid data or none.
//
// The package depends on no node code, no network stack and no cgo. docs/internals/light-client.md
// states the trust assumption and the formats.
package lightclient
