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
within the first 30 seeds, except the last two above, which need a rare coincidence. On `4b6e2bd` their first seeds are 650 and 4,712.

The redesign of the timeouts hid the last one again: 0 of 300 seeds. The hidden votes involve a third of the stake or more, and active members now nullify as soon as
those validators probe. So a third had always nullified first, which makes the mutated vote legal.

| Added fault | Seeds of 160 that catch it |
| --- | --- |
| All that may lose a disk lose only their vote log, two round trips after a publication | 0, for the same reason |
| One of them does, and the others stay down | 0. In the traces the notarization had already left with a vote or a proposal, or the victim had not voted finalize. |
| At the first copy of a notarization in any message: one validator receives it and loses its log, and the sender stays down | 17 |

At `6e8489d`, `make mutations` catches all 30 in five minutes on 12 shared cores. The latest first seed is 389.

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
| 2 of 100,000 | Over 3 s to resume | Five sequential snapshot parts, and only then a wait of 1 s for active responders |
| 1 of 100,000 | A backfill took over 20 s | One round trip per epoch, imprecise offers, and a pause of 6.4 s; see `state-sync.md` |
| 1 of 20,000 | A gap over 3 s | A lossy leader published notarizations but no finalization, while the healthy leader was demoted |
| 1 of 100,000 | A credit waited over 8 s | Shards isolated since their start knew no address of each other, and polled only every 5 s |

None was a violation of safety. The simulator missed one: see "A header that was never verified" in `state-sync.md`.

## Reaching 100,000 seeds

Each fix changes the timing of other seeds, so trimming one round trip at a time only moved the failures. The checker's limits were never changed.

| Commit | Failed |
| --- | --- |
| `b3dd28d` | 6 of the 66,000 that completed |
| `efc029b`, `590f1db` | 3 of 100,000 each |
| `4ff83bd` | 1 of 100,000, the missing addresses |
| `4b6e2bd` | None of 100,000, and none of the next 100,000, which ran after the last change. A fifth of those had run on an earlier build, and showed the lossy leader. |

A pass takes 23 minutes on 32 cores, too long to steer by. Two temporary changes, by build overlay, gave an answer in three minutes. One reported every gap from
1.9 s on, so that near misses could be read. The other called `injectDelay` for the whole run, since most failures had 100 ms links. That made them about
100 times as frequent. The seeds were 200,001 and up, outside the range that must pass.

| With 100 ms links throughout, after adding | Seeds | Gaps over 3 s | Gaps from 2.5 s on |
| --- | --- | --- | --- |
| Nothing (`54f8fe8`) | 3,000 | 8 | 34 |
| One answer per small snapshot; the wait for warm and the parent's fetch overlap catching up | 3,000 | 1 | 11 |
| No demotion for a missing quorum; no skip after voting; the vote log is retried after 250 ms | 8,000 | 7 | 27 |
| Blocks are fetched with their ancestors; any member that forms a notarization publishes it | 10,000 | 3 | 22 |
| Certificates go unasked to a member that is a view behind | 15,000 | 3 | 33 |
| Finalize votes are broadcast after 300 ms | 15,000 | 6 | 16 |
| Restarted members are not awaited, withholders only for 1 s; members share a timeout's demotion | 15,000 | 1 | 27 |
| A silent leader does not count as active stake; a fenced member demotes nobody | 15,000 | 1 | 10 |

The counts of failures are too small to rank single steps; the near misses fell from 11 to 0.7 per 1,000 seeds. In the last failure both leaders crashed, one after the other and
each just after proposing, while every member was recovering. Each such crash costs a detection interval, which no leader-based protocol avoids.

- **A wrong guess.** Small batches were to be verified 250 ms after their arrival. But each inventory renewed that time, and 104 of 8,000 seeds then missed the 8 s limit. The
  deadline is now a field of its own.
- **A regression that only real processes showed.** With 400 validators on 32 cores, the unasked certificates and finalize votes added about two messages per member and block,
  and p50 was 630 to 750 ms against 462 to 685 ms. Both waits now grow with the process's scheduling delay, which gives 398 to 509 ms against 402 to 474 ms in six alternating runs.
  One shard at 60,000/s and four at 100,000/s did not change.
- **Not changed.** With 1 s epochs and 100 ms links, a committee that has restarted can stay in recovery, because every block closes its epoch. It then certifies once a second.
  Ignoring demotions after a failed view was rejected on paper: eight slow leaders would cost eight timeouts.

## After the checks began to follow transfers

At `726bd3c`, 7 of 14,219 seeds violated `LIVENESS`.

- **A wrong guess: a checkpoint that outlives unwritten records.** In seed 319079 a validator restarted after a full disk and found its closing block and epoch record damaged.
  The trace has a flipped bit in each. The two other holders had been restored from older copies, so the block was gone, but this validator's state was intact. It could not
  serve a snapshot without the epoch record. While the closing block is the tip, that record is now recomputed from the state, and the seed passes with this change alone.
- **Snapshot sources,** four seeds. A slow or dead source held a gateway for up to 2 s. Parts are now also requested from an alternate.
- **Downloads outside the promise.** In seed 400600 at `e9aa912` the quorum needed three emptied validators after 52 epochs. With one part per response, an uninterrupted download took 1.6 s. Production
  needs one response for such a state, and the promise adds a download to the bound anyway. An allowance in the checker would also hide slow failover between sources. So the checker is
  unchanged, and long runs use responses of 12 KiB. Short runs keep one part per response.
- **A restarted leader that never recovered.** It led the first view above its own fence, and idled until the block closed the epoch. Only other members proposed early for a prober. Now it does too.
- **A row of the epoch index** was damaged on the only two nodes that had the record (seed 2014250). The record itself was intact, so it is now searched once no peer has a copy.

| Commit | Seeds | `LIVENESS` | Other promises |
| --- | --- | --- | --- |
| `d815312` | 99,621 from 1,000,000 on | 20 | 0 |
| `111fc4e` | 100,000 from 2,000,000 on | 28 | 0 |

Each pass took about four minutes on 640 or 800 cores. Two causes are understood and not fixed.

- **Recovery starts again in each epoch** until a block above the fence that does not close the epoch is final. A Byzantine member can make each round last 1 s, so with short epochs the rounds add up
  (seeds 1070249 and 1088250 at `d815312`). A closing block that is first proposed above the fence might end the recovery too. That changes a safety rule, and the model has not checked it.
- **The back-off outlasts a missing quorum.** While one honest member of 17 is down, eight Byzantine ones nullify whole rotations, which raises the view timeout to 425 ms. After its return their eight turns
  take 3.4 s (seed 1031057 at `d815312`). A reset at each probe would let Byzantine members defeat the back-off on a slow network.

## Wrong checks

- The first fence check compared views across epochs. A validator that loses the closing certificate in a power cut rightly votes in the old epoch again.
- A validator that has lost its vote log can equivocate once a Byzantine responder lowers its fence. That is why the model counts it towards the third, and the checker now does too.
- An undecodable answer was blamed on its honest sender, although the `corrupter` had flipped the kind of its own request.
- The checker demanded a complete history on every node. When a whole committee joins by snapshot and the leavers stop at once, old blocks remain only on the leavers' disks.
  It now demands it while some member has it, and operators are told to keep those disks.
