// Package recentkeys holds a shard's newest payment keys, which make a keyed transaction execute at most once.
package recentkeys
