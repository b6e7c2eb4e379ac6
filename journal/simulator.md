# The simulator

## Problem

The recovery model leaves out blocks, snapshots, timing and epochs with real staking. Runs with real processes reach a few interleavings a minute and do not replay.

## Choices

- **Production replicas, with Byzantine behaviours as filters on their messages.** Separate Byzantine implementations would have to follow every change of the protocol.
  A filter cannot collude, so the checker makes up for it: it adds the faulty validators' signatures to every vote that was ever sent, and fails if conflicting
  certificates could be formed. No actual fork is needed.
- **Direct checks of the rules that safety rests on.** A missing fsync forks a shard only in a rare interleaving. Checking after each restart that the disk still justifies the
  votes that were sent catches it within 10 seeds.
- **Real signatures.** They are about two thirds of the 0.33 core-seconds that a seed takes; the aim was 0.2. Votes are verified once per run for all validators. The ledger,
  sync and the directory verify for themselves. Fake signatures would need a switch in production code.
- **Mutations by build overlay,** for the same reason.
- **Profiles.** Unconstrained faults leave the fault model, and then a fork proves nothing. Each shard draws one of the mixes that the model found safe.

## What the mutations taught

Three of the first 18 were not caught, and two of those appeared to be. Their runs failed on an unrelated bug in snapshot sync, so a mutation now counts only if the same seed passes
without it.

| Mutation | Why it survived | Change |
| --- | --- | --- |
| Parent without nullifications | The forker proposed 20 ms after the notarization, when members already held the finalization | It proposes on its own finalize vote |
| Fence of H+1 | It needs votes that no survivor has seen, just before a disk loss | A fault that starts at the publication of a notarization, and a direct check of the fence |
| A fenced validator nullifies at once | Both certificates need a late notarization as well; 4,000 seeds did not produce one | A direct check of each nullify vote that contradicts a finalize vote |

The last one once seemed caught a second time, by a missed 3 s bound that its other timing had exposed. Each mutation now names the promise that it must violate. All 18 are caught
within the first 100 seeds, except the last one above. It needs a rare coincidence, and after later changes of timing its first seed was 4,320.

## Bugs found

| Found in | Effect | Cause |
| --- | --- | --- |
| 9 of 2,600 seeds | A candidate never became ready | An idle shard with short epochs finalized too few blocks to pass a fence |
| 4 of 1,500 | A shard stalled | A joiner was sent the same cached snapshot for ever |
| 4 of 3,000 | Over 3 s to resume | One lost snapshot part cost a 4 s timeout |
| 1 of 1,200 | Over 3 s to resume | A leader demoted itself; see `consensus.md` |
| 2 of 3,000 | Over 3 s to resume | A notarized block that one member held was requested from one random member every 250 ms |
| 2 of 8,000 | A shard stalled for good | A new committee synced only from itself, although only the leavers held the closing block |
| 1 of 8,000 | Over 3 s to resume | Two wiped validators asked only each other, because their other sources had timed out once |
| 1 of 10,000 | A shard stalled for good | The only holders of a closing certificate lost their data directories, while their vote logs were in the next epoch |
| 1 of 14,000 | A shard stalled for good | A validator with a full disk announced ready, became the only member, lost power, and synced only from its own committee |
| 1 of the first 160 long seeds | A validator could not vote for up to 32 epochs | See `signer-keys.md` |
| 1 of about 1,100 long seeds | A shard stalled for good | A stepped key was erased before the closing certificate was durable, and a power loss took the certificate |
| 1 of 66,000 | Over 3 s to resume | A dead leader was not skipped, because the only other one was still fenced |
| 4 of 66,000 | Over 3 s to resume | A wiped validator that the quorum needed spent too many round trips of 200 ms: one per epoch, on refusals that arrived after the request had been repeated elsewhere, and on the old snapshot of a lagging source |
| 1 of 100,000 | Over 3 s to resume | A member that could send but not receive counted as active, so fenced members waited for two timeouts |
| 1 of 100,000 | A gap over 3 s | One validator alone saw a third of nullify votes, and withheld the notarize vote that the others needed |
| 1 of 100,000 | A transfer waited over 8 s | Small batches are verified on demand, and a leader that always proposed at once never asked |

None was a violation of safety.

## Open: three seeds of 100,000

On `b3dd28d`, 6 of the 66,000 seeds that completed failed. On `efc029b` and on `590f1db`, 3 of 100,000 did. Each fix changes the timing of other seeds, so
every pass had new ones. The checker's limits were left as they are.

- **22200 and 99700** are the rest of one kind: a wiped validator that the quorum needs, over 100 ms links. In 22200 the certificate is about 30 ms late. The time
  goes to learning of the lag and collecting refusals (0.5 to 0.8 s), five sequential snapshot parts (1.0 to 1.2 s), a probe that starts only after the
  snapshot (0.2 s, or 1.2 s if it waits for active responders), and the fence. Trimming single round trips has only moved the failures to other seeds.
  The next steps are to request snapshot parts in a window, and to probe the directory's newest committee during the download.
- **39400** is a backfill whose pause had doubled to 6.4 s while every source was still backfilling itself. A source that completes should end that pause,
  and backfill should cross epochs in one answer, as block sync does.

## Wrong checks

- The first fence check compared views across epochs. A validator that loses the closing certificate in a power cut rightly votes in the old epoch again.
- A validator that has lost its vote log can equivocate once a Byzantine responder lowers its fence. That is why the model counts it towards the third, and the checker now does too.
- An undecodable answer was blamed on its honest sender, although the `corrupter` had flipped the kind of its own request.
- The checker demanded a complete history on every node. When a whole committee joins by snapshot and the leavers stop at once, old blocks remain only on the leavers' disks.
  It now demands it while some member has it, and operators are told to keep those disks.
