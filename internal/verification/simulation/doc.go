// Package simulation runs a whole network of production replicas in one goroutine and in virtual time.
//
// A seed determines the shards, their stakes, the load, the faults and every delay, so a failure replays
// exactly. A run has a fault period, after which all faults end and the network must converge. Faults stay
// within the fault model; plan.go says how. There is one checker per promise, each in a check_*.go file.
//
// Only the network, the clock, the disks and the clients are simulated. A gateway is the production pool on a
// following replica. A Byzantine node is a production one inside a byzantine.Node.
package simulation
