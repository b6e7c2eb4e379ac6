// Package pool holds a gateway's admitted transactions until a finalized block answers them.
//
// A transaction is reserved before its signature is checked, so that an overloaded gateway refuses
// without verifying. It then waits in its sender's queue. Batches take from the queues in round-robin
// order, and only a window of transactions is outstanding at the validators. A longer
// backlog stays in the gateway, where senders are
// treated equally, instead of in the validators' first-in-first-out pools.
//
// Transactions with one sender and one payment key or nonce are variants. One of them at a time goes to
// the shard, and its receipt answers all.
//
// The package performs no I/O and reads no clock. All methods run on the event loop.
package pool
