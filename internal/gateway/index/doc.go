// Package index is an ordered set of fixed-size entries, stored as immutable sorted runs.
//
// New entries form runs in memory. Flush merges those into one file, and Compact merges files of equal
// level, so every write is sequential and a lookup is one binary search per run. The index has no log
// of its own: its owner stores a recovery point with each flush, and adds the later entries again
// after a restart.
package index
