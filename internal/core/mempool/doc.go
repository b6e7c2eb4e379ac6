// Package mempool holds the batches that gateways send to a validator ahead of the proposals that
// name them.
//
// Signatures are verified on arrival, off the event loop, so a validator does that work while it would
// otherwise wait for the leader. Fairness between senders is the gateways' job. Between sources, the pool
// keeps these invariants:
//   - Each source has its own bounded queue. Signature checks and proposals serve the queues in turn, by cost.
//   - A proposal names only verified batches of gateways, and a voter can store all batches of any valid proposal.
//   - A batch makes a block due only after a quorum has listed it, when every leader can obtain it.
//   - A source that sends an empty batch or an invalid signature is ignored for a growing time. So is a gateway
//     whose batch executes nothing and has to be fetched by most members.
package mempool
