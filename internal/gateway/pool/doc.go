// Package pool holds a gateway's admitted transactions until a finalized block resolves them.
//
// A transaction is reserved before its signature is checked, so that an overloaded gateway refuses
// without verifying. It then waits in a fairqueue.Queue, with its sender as the flow. Only a window of
// transactions is outstanding at the validators. A longer backlog stays in the gateway, where a burst does
// not delay other senders, instead of in the validators' first-in-first-out pools.
//
// Transactions with one sender and one payment key or nonce are variants. One of them at a time goes to
// the shard, and its receipt resolves all.
//
// The package performs no I/O and reads no clock. All methods run on the event loop.
package pool
