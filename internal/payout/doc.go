// Package payout pays the rows of a file, each at most once across crashes, hosts and repeated runs.
//
// The ledger executes at most one transaction per payment key. A row's key is derived from the name of its batch and
// from its content, so every run on every host derives the same keys, and the ledger alone decides what is paid.
// A row moves to its next key only after a verified receipt shows that the previous one paid nothing.
//
// Keys cannot tell that an edited row, or a row of another batch, is meant as the same payment. So a run stops if its
// file lacks a row that the batch has sent, or if an unpaid row resembles a recent payment. Those checks read the
// account's newest entries and the local journals, which alone know the rows in flight. A journal also caches results.
package payout
