// Package accounts is the mutable account table of a shard: its indexes, its state tree, its undo logs and the paging of idle accounts.
package accounts
