// Package protocol defines the ledger's signed and hashed structures and verifies them.
//
// It performs no I/O and reads no clock. A structure declares its canonical encoding in a Code method
// (see package codec); docs/reference/formats.md specifies the same bytes for other languages.
// Verification functions accept untrusted input, and their errors wrap the sentinels of this package.
package protocol
