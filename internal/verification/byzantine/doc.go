// Package byzantine makes a production validator or gateway misbehave towards its peers.
//
// A Node sits between the production component and its network, and holds the component's keys. Each behavior is a
// small type that rewrites what the component sends, hides what it would receive, or sends messages of its own. The
// package performs no I/O and reads no clock, so the simulator and real processes run the same behaviors.
// Only nalora-bench links it.
package byzantine
