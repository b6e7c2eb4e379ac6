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
//
// The ledger's state belongs to the event loop. A request enters the loop only to reserve pool space, to watch for a credit, to copy an
// account proof, or to read another shard's epoch change.
//
// The gateway looks for the receipt of a refused transaction if its nonce is used, and for every transaction with a payment key,
// because the state remembers only recent keys. It looks for the receipt of another signing, or a void receipt, only if a current key
// of the account has signed the request's transaction.
//
// A commit wakes the feeds of the accounts in its receipts. An idle feed costs only the proof that it has missed no entry. All feeds
// share 1,000 such proofs per second and core, so the interval between a feed's proofs grows with their number, from 1 s up to the
// limit in its request.
package gateway
