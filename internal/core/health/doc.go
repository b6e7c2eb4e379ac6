// Package health decides what a node reports to its operator: the conditions that affect it or its shard, and which
// members of the committee vote. In a stall, members sign statements, from which gateways build a protocol.StallProof.
//
// Nothing in it influences agreement. It is deterministic: the caller supplies the time, the network and the local state.
package health
