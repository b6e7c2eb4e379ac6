// Package consensus implements stake-weighted Simplex with one leader per term and restart recovery, as a state
// machine without I/O, clock or goroutines.
//
// A term is TermLength consecutive views with one leader. In each view the leader proposes a child of a notarized block,
// and must show nullifications that cover every view in between. A validator executes the proposal and votes notarize on
// the resulting header. A notarization opens the next view and draws finalize votes, and a finalization commits the block
// and its ancestors. A validator votes nullify in order to remove the leader. A nullification covers its view and the rest
// of its term, and opens the next term. Each vote is sent only after it, the certificates that justify it and, for
// notarize, the block are on disk.
//
// Departures from Simplex as published:
//   - The leader stays until a quorum removes it, and a nullify vote locks its signer for the rest of the term.
//   - Notarize and finalize votes go to the leader, which broadcasts the certificate. In the first view of a term they go
//     to every member.
//   - Proposals are unsigned and carry no header. Safety does not depend on who proposes.
//   - A term has one deadline, which starts when a block is due and follows the measured round trip.
//   - A validator nullifies before the deadline if the leader is offline or unable, if a third of the stake is locked,
//     or if a quorum complains about the leader.
//   - The only valid proposal on top of a closing block is the same block again.
//   - No start trusts its disk. The validator probes the committee and signs only nullify votes up to a
//     fence, the highest view in which it can have signed before.
//
// Safety rests on these invariants, and never on a clock:
//   - A validator signs at most one notarize vote per view, and nothing in a view below one in which it has signed. Above its
//     fence it does not nullify a view that it has voted to finalize.
//   - After a nullify vote in view w it signs only nullify votes in that term, until it sees a finalization at or above w.
//     So no nullification covers a finalized view: the first such finalization would share an honest signer with it.
//   - It votes notarize only with a notarization of the parent and nullifications that cover every view in between.
//   - The fence covers every view in which an earlier process of this validator has signed or is locked. Up to it, the
//     validator nullifies only after a third of the stake, or with a complete log after its probe found the shard stopped.
//   - A log is complete only if it holds every vote above the newest finalization, and a validator is active in a
//     later epoch without probing only once it has committed an ordinary block above the probed view.
//
// Liveness rests on these:
//   - Any consecutive leaders that are a third of the members hold a third of the stake, so one of them is honest. A new
//     epoch continues the rotation.
//   - A term ends within one term timeout and two hops after a block is due, whatever its leader sends. Between two terms of
//     honest leaders, the faulty ones can add the reserve once.
//   - Work makes a block due only if every leader can obtain it, and only progress for that work moves the due time.
//   - Once a block is due, a member asks an honest signer for a parent that a leader has withheld.
//   - Members with less than a third of the stake can neither end a term nor raise the round trip or the back-off.
//
// A function that reports a condition changes nothing and sends nothing, unless its name begins with poll: those also schedule
// a Tick or repeat a query.
//
// timing.go adds up the resulting bound, and package recoverymodel checks the rules of voting and recovery.
// docs/internals/consensus.md and docs/internals/recovery.md give the reasons.
//
// A member that stores blocks enters the next epoch without executing the closing block, once a third of that committee's stake has.
// After a restart of its process or a restart ceremony it executes first.
//
// A nullification and a finalization of a later view of its term prove a fork but are no evidence against a member, because an honest
// one may have been unlocked in between.
package consensus
