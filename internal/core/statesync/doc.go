// Package statesync moves finalized blocks between the nodes of one shard.
//
// A follower subscribes to one source, which pushes each finalized block. Every node polls the sources for their
// heights, and pulls runs of blocks from those that claim a greater one. If they respond that a snapshot is smaller,
// it downloads that, and backfills the skipped blocks afterwards. It also fetches copies of the records that the chain
// has found damaged.
//
// Invariants:
//   - Everything that changes the chain is verified against the committee that the local chain names, before any
//     block is decoded. A claim or an offer only decides whom to ask.
//   - Each source has its own claim, offer, outstanding request and served snapshot. No message of one source removes or
//     delays those of another.
//   - Claimants are asked in turn, so f faulty ones delay a run by at most f timeouts of package retry.
//   - A node reports that it lags, and suspends other work, only while verified data arrives. A claim does neither.
//   - After the manifest, a failing source costs no part of a snapshot while another has the same height.
//   - Block requests continue during a snapshot, and a snapshot ends when the chain overtakes it.
//   - A retired node acts only on reports that it requested, from members with more than a third of the stake.
//
// A faulty source of a snapshot can waste one attempt, but cannot hold the download below 20 MiB/s or a quarter of an honest source's
// rate. The parts become the node's checkpoint, whose manifest is durable before its next vote.
//
// Members accept a retired validator's connections while its bond is locked, but serve it no blocks after the epoch that follows its
// exit. Blocks that a member's retention has deleted count as stored only if the retired validator has a retention too.
package statesync
