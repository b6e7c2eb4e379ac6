// Package keyindex is a client's set of the payment keys that one account has used. It needs no network and no
// database, and can keep the keys in a directory.
//
// The set is a sequence of immutable runs. Each run holds the keys between two states of the account's
// protocol.KeyChain, and is a hash table in which a lookup reads one checksummed page. Keys enter the set only
// after their hash chain has reached a state that the caller has verified.
//
// The directory is a cache without locks. The bounds of the files depend only on the number of keys, so processes
// that share it write equal files, and one deletes a file only after it has another that contains it.
//
// A damaged file is fetched again. Like the checkpoints beside them, the files are trusted against deliberate changes.
package keyindex
