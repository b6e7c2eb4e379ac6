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
//   - A validator nullifies without waiting for the timeout if the leader is silent, unable or demoted,
//     or if a third of the stake has already nullified.
//   - The only valid proposal on top of a closing block is the same block again.
//   - No start trusts its disk. The validator probes the committee and signs only nullify votes up to a
//     fence, the highest view in which it can have signed before.
//
// docs/internals/consensus.md and docs/internals/recovery.md give the reasons.
package consensus
