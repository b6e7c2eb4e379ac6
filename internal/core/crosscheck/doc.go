// Package crosscheck exchanges certified headers between the nodes that hold certificates of a shard: its validators, its
// gateways, and the validators of other shards, which have credited its slices.
//
// It serves two purposes. A validator whose whole committee has restarted asks for the newest certificate of its shard,
// because all their disks may be old copies. And every node compares its tip with its peers', so that two certified
// histories of the current epoch halt all nodes that learn of them.
//
// Before a restart ceremony, a survey lists every node and archive of the shard that may hold a later block.
//
// Invariants:
//   - Only a certificate that verifies under the committee of the local chain, or that holds the validator's own
//     signature, has any effect. An invalid, old or missing response can only withhold one. The exception is a claim of
//     a later epoch, which holds until a third of the claimant's shard denies it.
//   - Evidence of a fork verifies by itself, and a halt lasts until the operator removes its file.
//   - A restart ceremony resolves every earlier fork, for the nodes that have its order or a block after it.
//   - A validator that has confirmed another shard's order refuses the slices that it may abandon, also after a restart.
//   - Each peer has at most one message in progress.
//
// The package is deterministic, and every method must be called on the event loop.
//
// # Details of a ceremony
//
// docs/internals/recovery.md gives the main rules. An order names a block B and a view R.
//
// A survey passes through up to five tiers of followers. A node is covered if it has responded within 5 s, and has shown no block above
// the tip. Nobody can respond for a member, a candidate or a follower that is a seed. Any other follower may be behind upstreams, so
// their report covers it.
//
// A shard that the order names as stalled cannot execute it, so the highest cursor that its members show counts instead. Such a member
// responds only once its own survey covers everything that the order does not name as lost. Until a block has executed the order, its
// validators extend the chain only once the source has proved that their inbox is a prefix of its outbox. A recovered validator needs
// no proof for the inbox that it had when it recorded the order, so a running shard does not wait for the source.
//
// If participants stop between consent and vote, a signer stays fenced until an order is certified, or until active members with more
// than 2/3 of the stake have notarized a later block than B without it. Meanwhile it reports vote_logs_lost whenever the shard has
// stalled for 5 s, so that another order can be written.
//
// A validator can store a notarization before it has the block. It then asks the others for the block. Until that arrives, it neither
// spreads the notarization nor signs an order for an earlier view. If the block is final, more than 2/3 of the stake stores its
// notarization, so no order for an earlier view gets a quorum. If the block was lost before any finalize vote, the validators without
// that notarization can still restart the shard.
//
// Format version 2 stored no notarizations, so any block that it left above the tip may be final. B is then the last of those blocks,
// and a validator does not sign if they branch.
//
// The certificates of an abandoned later epoch verify on the new branch. So the first new block records the order's view in the
// registry, and every later epoch begins with that view. Validators ignore lower ones. If the order's block closes its epoch, the next
// epoch begins with the order's view if the closing certificate is from a later one. A validator that has signed the order, or holds
// its notarization, refuses an earlier finalization of that block, so no quorum can vote in the lower views. One that learns the order
// only after the closing block begins the epoch again. A returning validator discards a vote log of a later epoch once its chain has
// passed the order's view, if the whole log is below that view.
//
// # Evidence after a ceremony
//
// A node ignores evidence with a certificate below the view of an order, unless that block is its own tip and the other is not. It
// sends such evidence only to a peer that shows a tip of the abandoned branch, so this peer halts alone. An order that the shard has
// bypassed resolves nothing. A node that lacks the order recognizes the ceremony in its own epoch as a jump to a view of at least 2^50.
// It then ignores evidence in which either certificate is 65,536 terms or more below its tip. A node that installs a snapshot shows its
// previous tip to all its peers, since only they can still compare the two.
//
// # An abandoned branch
//
// A shard that has paid into the abandoned branch of a fork holds its headers, and has deleted the entries that it acknowledged. A
// validator that runs with --abandoned-branch ignores the headers of that directory when another shard shows them. Such a witness
// counts only if none of its unfinalized blocks has a slice of this shard, so that the cursor decides. The validator consents only if
// the directory conflicts with its chain, each other shard's inbox is a prefix of the kept outbox, and the directory has credited every
// acknowledged entry. After the ceremony it verifies the slices in the abandoned blocks, and proposes them again.
//
// An order of the paying shard voids those slices' certificates. The validator then asks that shard for a proof from its first retained
// entry on, and extends it backwards with the entries of the abandoned blocks. The result is an ordinary slice under a header that the
// order keeps, so it verifies only for entries that were not reverted.
package crosscheck
