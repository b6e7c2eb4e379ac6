// Package statesync moves finalized blocks between the nodes of one shard.
//
// A follower subscribes to one source, which pushes each finalized block. It also polls the other
// sources for their heights, and moves its subscription to one that delivers blocks which its own
// source has not. A node that is behind pulls runs of blocks; if the sources say that it is
// too far behind, it downloads a snapshot instead, and backfills the skipped blocks afterwards.
//
// Heights that peers report only decide whom to ask. Everything that changes the chain is verified
// against the committee that the local chain names, before any block is decoded.
package statesync
