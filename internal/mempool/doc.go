// Package mempool holds the batches that gateways send to a validator ahead of the proposals that
// name them.
//
// Signatures are verified on arrival, off the event loop, so a validator does that work while it would
// otherwise wait for the leader. Fairness between senders is the gateways' job; the pool only bounds
// each gateway and takes batches from all gateways in turn.
package mempool
