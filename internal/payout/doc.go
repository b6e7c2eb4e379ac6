// Package payout pays the rows of a CSV file, each at most once across crashes, repeated runs and edits.
//
// The ledger executes at most one transaction per nonce. A row's nonce and expiry are synced to the journal
// of its batch before the row is signed, so a later run sends the same transaction again and learns its first
// result. A row is assigned again only after a verified proof that its transaction paid nothing.
//
// A batch identifies its rows by content, so their order and the file's format are irrelevant. A row that
// resembles a recent payment of another batch, or a recent debit on the ledger, is a duplicate and stops the run.
package payout
