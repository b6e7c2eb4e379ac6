// Package gateway runs a gateway as a process: it follows one shard without voting, admits transactions,
// and serves proofs over HTTP.
//
// The subpackages each have one job:
//
//   - follower: turns commits into receipts, results and views, on the event loop
//   - pool: admission, fairness between senders, and batches to the validators
//   - subscription: passes results from the loop to the requests that wait for them
//   - receiptstore and index: stored receipts and their lookups
//   - service: the API's handlers
//   - httplimit: rate limits, memory budgets and write timeouts
//   - page: the live network page
package gateway
