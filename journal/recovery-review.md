# Review of the recovery code

This review is model-written: a language model that had written none of the code did it. No person has checked it.

## Method

It read the witnesses, the halt on a fork, the blocks in the vote log, the rule for block time, the rule for two processes, and the restart ceremony. For each input it asked what a party inside the
fault model can achieve. Each suspicion became a deterministic test, which ran against the unchanged code first. It did not fuzz, run real processes, or extend the recovery model.

## Fixed

| Fault | Result before the fix | Fix | Test |
| --- | --- | --- | --- |
| With all certificates lost, the ceremony chose between stored branches by block time. One leader's proposal in a nullified view, within the allowed drift, wins. | A final block was reverted. | A validator whose stored blocks branch above its tip says so and does not sign. | `TestCeremonyDoesNotChooseBetweenStoredBranches` |
| A stalled shard showed only its committed blocks. Its last final block, stored without a certificate, had credited a block that the restarting shard had lost. | The shard finalized a conflicting block. | Witnesses also show the headers in their unfinalized blocks. | `TestCeremonyKeepsABlockThatAStalledShardCreditedWithoutACertificate` |
| Any two members of a stalled shard supplied its cursor, although both may be faulty or behind. | The validators signed with half of that shard cut off. | More than 2/3 of every other shard's stake must respond. | `TestCeremonyNeedsResponsesFromAQuorumOfAStalledShard` |
| Responses that nobody had requested counted. | Two members of another shard ended the wait for that shard, before the requested members had responded. | Only requested members count. | `TestUnrequestedResponsesOfAnotherShardDoNotEndTheInquiry` |
| A validator that signed a used order again, after a second rollback, marked its log as complete on seeing any later certificate. | Old logs of half the stake counted as complete. | Only the certificate of the order's own view completes the log. | `TestReplayedRestartOrderDoesNotCompleteAnOldLog` |

The first fix costs availability. If a third of the stake stores a branch and no node has a certificate that resolves it, the ceremony cannot finish, even if neither branch was final. Stored blocks carry no view, and a leader
can propose the same block in two views, so the other certificates do not settle it. A validator also fetches the block that an order names, so an order for a minority's block gives everyone the branch.

## Open

- **Quick restarts under new instances stall a shard.** Members refuse a new instance until the old one's lease ends, and a refused process marks its log as incomplete for good. In the simulator, two of four validators restarted
  within 50 ms under new instances, and the other two 400 ms later. All disks were intact, no block followed in 20 s, and all four reported `vote_logs_lost`. Containers that are recreated with new host names can do this.
  Marking the log only when the refusals outlast the lease would avoid it, but would trust a copy whose original stops within that time.
  It has been fixed since: see [duplicate-process.md](duplicate-process.md).
- **Two orders with the same `issued_at_us` get conflicting notarize votes.** The vote log records no block hash, so a restarted validator signs the second order in the same view. The simulator showed both votes. It takes a
  hand-edited order that the union approves.
- **The first address cache could be lost in a power loss,** because its rename was not synced. With both shards' caches lost and their seeds cut off, the simulated shards exchanged no witness message.
  The rename has been synced since.
- From reading only: a finalize vote does not require the block. The validators that voted both notarize and finalize hold a third of the stake, but that includes faulty ones. The ceremony's argument after a power loss with all logs
  lost therefore assumes that they do not withhold it.

Reading found no way for a party inside the fault model to forge evidence of a fork or an order, raise a fence without a valid certificate, pass as a third that refuses an instance, move block time beyond the drift plus 1 µs per block, or cause a panic.

## The simulator's checks

| Change | Verdict |
| --- | --- |
| The time check allows the parent's time plus 1 µs | As strict as the protocol: exactly that step, and the parent has passed the same check. |
| Restart votes were exempt from the fence and durability checks | Too wide: it covered any kind, epoch and block in that view, and the vote was not recorded. Now only the order's exact vote may be repeated, later processes must be fenced above it, and its block must survive a restart. |
| Two mutations replaced "no fsync of the block" | Both are caught, at seeds 2 and 40. A third case, no sync of the block log before a finalize vote, passes seeds 1 to 40, and fails `TestCeremonyKeepsFinalBlocksWhoseCertificatesAreLost` in 4 of 8 cases. |
