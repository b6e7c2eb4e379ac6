// Package replica composes one validator from the chain, consensus, the pool, the relay, state sync
// and the directory.
//
// It is deterministic: time, the network, background work, the file system and randomness all come from
// the caller, so production and the simulator run the same code.
//
// A proposal names its transactions by batch ID and has no header. The leader broadcasts it before
// executing it, so all validators execute at the same time, and each votes for the header that it computed.
package replica
