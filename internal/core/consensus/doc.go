// Package consensus implements stake-weighted Simplex with restart recovery, as a state machine
// without I/O, clock or goroutines.
//
// Each view has one leader, which proposes a child of a notarized block and must show a nullification
// for every view in between. A validator executes the proposal and votes notarize on the resulting
// header. A notarization opens the next view and draws finalize votes from the validators that have not
// voted nullify. A finalization commits the block and its ancestors. A validator votes nullify on a
// timeout, and a nullification also opens the next view. Each vote is sent only after it, the
// certificates that justify it and, for notarize, the block are on disk.
//
// Departures from Simplex as published:
//   - Notarize and finalize votes go to the view's leader, which broadcasts the certificate. Nullify votes
//     for a skipped leader go to the next usable one first.
//   - Proposals are unsigned and carry no header. Safety does not depend on who proposes.
//   - The view timeout starts when a block is due, and follows the measured round trip.
//   - A validator nullifies without waiting for the timeout if the leader is offline, unable or demoted,
//     or if a third of the stake has already nullified.
//   - The only valid proposal on top of a closing block is the same block again.
//   - No start trusts its disk. The validator probes the committee and signs only nullify votes up to a
//     fence, the highest view in which it can have signed before.
//
// Safety rests on these invariants, and never on a clock:
//   - A validator signs at most one notarize vote per view, never both finalize and nullify above its fence, and
//     nothing in a view below one in which it has signed.
//   - It votes notarize only with a notarization of the parent and a nullification of every view in between.
//   - The fence is at least the highest view in which an earlier process of this validator has signed. Up to it, the
//     validator nullifies only after a third of the stake, or after a cold probe with a complete log.
//   - A log is complete only if it holds every vote above the newest finalization, and a validator is active in a
//     later epoch without probing only once it has committed an ordinary block above its fence.
//
// Liveness rests on these:
//   - The leaders hold at least a third of the stake, so every rotation has an honest one.
//   - A view ends within one view timeout and one hop after a block is due, whatever its leader sends.
//   - Before a block is overdue, a member asks an honest signer for a parent that its leader has withheld.
//   - Only progress for the waiting work moves the time at which a block is due.
//   - While a block is overdue, no demotion and no other member's vote makes an active validator skip an online leader
//     that has not had its turn.
//   - Members with less than a third of the stake can raise neither the round trip above honest values, nor the back-off.
//
// timing.go adds up the resulting bound, and package recoverymodel checks the rules of recovery.
// docs/internals/consensus.md and docs/internals/recovery.md give the reasons.
package consensus
