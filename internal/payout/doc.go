// Package payout pays the rows of a CSV file, each at most once across crashes and repeated runs.
//
// The ledger executes at most one transaction per nonce. A row's nonce and expiry are synced to a journal
// before the row is signed, so a later run sends the same transaction again and learns its first
// result. A row is assigned again only after a verified proof that its transaction paid nothing.
package payout
