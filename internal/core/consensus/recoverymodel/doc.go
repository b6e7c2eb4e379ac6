// Package recoverymodel is an abstract model of restart recovery on top of stake-weighted Simplex with one leader per term. Its tests
// search it for forks and stalls, and are the evidence for the safety table of docs/internals/recovery.md.
//
// The model holds only votes, certificates, the lock, vote logs, probes, epochs, the restart ceremony, and the upgrade from
// format version 2, whose nullification covers one view. A term has one to three views, so its last view is reached often.
// It has no clock: an active validator may vote nullify at any time, which covers every timeout and the terms that a new
// epoch skips.
//
// The adversary schedules every step, and Byzantine validators sign every vote and reply to probes as active in view 0.
// A crash is a restart followed by any period without a step. Blocks, and certificates below the highest known one,
// are assumed to be fetchable. The simulator covers what the model leaves out.
//
// A lost log counts as faulty only until its validator has recovered, so one run can lose far more than a third of the
// logs. Besides forks, the search reports a fence below a vote of an earlier process, which is a fork's first step.
//
// A second, smaller model in reversion_test.go covers a ceremony that reverts a block: absent and returning nodes, gateway tiers,
// partly used orders, key steps, and another shard's buffered slices. Its search is exhaustive.
//
// A third, in majority_test.go, covers members that sign a block which they have stored and not executed. Its search is exhaustive too.
//
// restart_counter_test.go searches all short sequences of rollbacks and restart orders between two whole shards.
//
// Validators are named A to F in traces. In a validatorSet, bit 0 is A. For a longer search, run
//
//	go test ./internal/core/consensus/recoverymodel -runs 1000000 -states 22000000 -timeout 1h
package recoverymodel
