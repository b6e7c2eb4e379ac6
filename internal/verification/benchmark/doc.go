// Package benchmark describes a benchmark run: the network, the load, the faults, and the hosts that
// run each process.
//
// The subpackages carry a run out. workload derives the schedule from the seed or a trace. host runs
// one machine's share of the processes and produces a record. check compares the merged records with
// each promise, and report writes the output files. Hosts share only the scenario, the inventory and a
// start time.
package benchmark
