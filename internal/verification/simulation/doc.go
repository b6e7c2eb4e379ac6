// Package simulation runs a whole network of production replicas in one goroutine and in virtual time.
//
// A seed determines the shards, their stakes, the load, the faults and every delay, so a failure replays
// exactly. A run has a fault period, after which all faults end and the network must converge. Faults stay
// within the fault model; plan.go says how. There is one checker per promise, each in a check_*.go file.
//
// Only the network, the clock, the disks and the clients are simulated. A gateway is the production pool on a
// following replica. A Byzantine node is a production one inside a byzantine.Node.
//
// The LIVENESS checker counts a validator that has lost its disk towards the healthy quorum only while members with a third of the
// stake have intact disks. If the quorum needs one that downloads a snapshot part by part, the bound grows by one round trip per part
// that an honest source delivered. It also grows by the time in which the members without an unfinished slow job hold at most half of
// the stake. With 100 ms between validators it is consensus.ComputeLivenessBound, except for the blocks of a shard without Byzantine
// validators. The ISOLATION checker requires a quorum without a member whose download a fault has interrupted.
//
// go test -tags version6 -run '^TestUpgrade' adds upgrades to the test version, and rollbacks, to the faults of ordinary seeds.
package simulation
