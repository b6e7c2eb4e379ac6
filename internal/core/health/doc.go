// Package health decides what a node reports to its operator: the conditions that affect it or its shard, and which
// members of the committee vote.
//
// Nothing in it influences agreement. It is deterministic: the caller supplies the time, the network and the local state.
package health
