// Package receiptstore stores the receipts of finalized blocks, finds them by transaction ID, by nonce, by payment
// key and by account, and proves them against their block's receipt tree.
//
// Receipts go to an append-only log in the order in which their blocks arrive, which is not the order
// of heights after a snapshot sync. The index is derived from that log. It holds only 64-bit keys, so
// every hit is compared with the stored receipt, and the store records which heights it covers, so
// that a caller can tell a receipt that does not exist from one that is not stored.
//
// A second log lists each account's payment keys in order. It outlives the receipts that retention deletes.
//
// A scrub rebuilds a damaged index from its log, and drops only the blocks that have lost a record. The owner
// recomputes those.
//
// The keys of the index are SHA-256 hashes, so a payer cannot choose where an entry goes. Receipts that differ from their header are of
// an abandoned block, so the gateway then recomputes all receipts and keys. Retention keeps each account's newest expired entry, its
// anchor, which shows a statement where its period begins. A damaged anchor is not restored.
package receiptstore
