// Package historygen generates the past of a test network: a certified chain of many epochs on every
// shard, with validator turnover, consensus key steps and channels that follow each peer's epochs.
//
// The blocks are executed and stored by packages ledger and chain under a simulated clock. Only
// agreement is left out: the generator holds every key and signs the certificates itself. Each epoch
// has one block, its closing block, and the history holds no transfers. The output is a pure function
// of the Plan, so separate hosts generate the same chains.
package historygen
