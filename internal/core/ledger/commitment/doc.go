// Package commitment computes Header.Accounts in each protocol.StateLayout: the leaves of records, the roots of pages, the tree
// above them, and proofs.
//
// With N records, LayoutSplit has C+N leaves, where C is the lowest power of two from N on. The first C are the link leaves,
// followed by zero hashes. Only a new account changes them, so a proof of absence shows nothing about the activity of an account.
package commitment
