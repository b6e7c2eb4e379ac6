// Package payout pays the rows of a file, each at most once across crashes, hosts and repeated runs.
//
// The ledger executes at most one transaction per payment key. Before a batch pays anything, it commits to its rows: it records
// their digest under a key that is derived from its name. So a name has one set of rows for ever, on every host.
// A row's key is derived from the batch's name and the row's content, and a row moves to its next key only after a verified receipt
// shows that the previous one paid nothing. A withdrawal cancels the keys of the unpaid rows, which then go into a follow-up batch.
//
// A local journal caches what the ledger has proved, and no decision about a batch needs it. Keys cannot tell that a row of another
// batch is meant as the same payment, so a run also stops if an unpaid row resembles a recent payment.
// A commitment also names the key of the row that its batch sends last, and a later batch starts only once that key has a receipt.
package payout
