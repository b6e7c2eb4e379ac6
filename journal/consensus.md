# Consensus: routing, leaders and timeouts

The rules for timeouts and demotion below were replaced; see [Three seconds with faulty leaders and gateways](byzantine-liveness.md).

## Problem

A message costs about 0.25 ms of CPU at each end on the fleet's machines, so an all-to-all round among 25 costs each of them 12 ms. A shard must also keep its
certification gap under 1.2 s with 8 leaders dead in a row, under 3 s with a slow leader, and must not livelock when 400 validators share 32 cores.

Unless a figure says otherwise, it is from the virtual cluster of `internal/consensus` tests: 1 ms links, 1 ms fsync, a block every 50 ms.

## Routing

Notarize and finalize votes go to the leader; nullify votes go to everyone. With 25 members that is 120 messages a block, against 1,224 if all votes were broadcast
(computed). The measured figure is 175, because 9 leaders' heartbeats add 55 at 20 blocks/s. Every message carries the sender's status, so a broadcast replaces a
heartbeat, and catching up needs no protocol of its own: whoever hears of a later view asks for the certificates.

Finalize votes went only to the leader, so a leader that died or lost packets after publishing a notarization cost another view, and a lossy one could do so in every
turn. A member now broadcasts its vote if no finalization comes within 300 ms. Sending it to the next leader as well was rejected: it costs a message in every block.

Several consecutive views per leader would let a notarization and the next proposal share a packet. It was not built: a dead leader would cost that many nullify
rounds, and nullifying several views in one vote would break the fence's bound of H+2.

## Dead leaders

Silence is tracked for all leaders at once, so 8 dead leaders cost one detection interval: a gap of 470 ms in the virtual cluster. With real processes
(`scenarios/leaders-down.toml`, 25 validators on one shared 32-core machine, 1,560 transfers/s, one run) the longest gap was 623 ms. While the 8 were down, p50 rose
from 91 to 120 ms and p99 from 123 to 186 ms.

At first each dead leader's turn was an all-to-all round: 10 to 12 ms of every member's CPU on the fleet's machines (computed). Now the votes go to the next usable
leader, which broadcasts the nullification. They go to everyone after 50 ms, or at once while a fenced member needs to see a third of them.

| | Messages per block, 1 dead | 8 dead | Gap with 8 dead, 1 ms links | 100 ms links |
| --- | --- | --- | --- | --- |
| All to all | 247 | 3,377 | 511 ms | 1,402 ms |
| **Collector** | 178 | 433 | 566 ms | 1,702 ms |

This design had been rejected on paper, because the collector is on the critical path and a second hop per round would add 0.8 s on slow links. The first is true, but the
other members get the time back for transfers; the fallback limits the second to 50 ms a round. On Zen 3, 46,000/s settled with one leader killed during the run at p50 92 ms,
and with eight at 179 ms (one run each; p99 was 657 and 763 ms, which is the detection interval).

Letting the next leader propose in a long-dead leader's view would remove the round altogether. It was not built: when members disagree about a half-connected leader, an
immediate skip turns into a timeout, and the relay can no longer predict the next proposer.

## Slow leaders

The first version demoted a leader only after a timeout. A test with a leader whose every event was 450 ms late stayed just inside the 750 ms timeout, was never
demoted, and cut the shard to 47 blocks in 16 s. Members now also time the span from their own vote to the notarization. That leaves out execution, so a large block
does not count against its leader. The same test then made 120 blocks in 11.1 s, against 6 s without the fault.

A leader that sends heartbeats but receives nothing looked alive. It now counts as responsive only while its reported view is current or advancing.

Simulator seed 1089 (commit 49183ef) showed three mistakes that together took over 3 s. A leader demoted itself and nullified its own proposal. A timeout raised the
back-off even though the quorum had been missing. And a dead member counted as active for 5 s, which delayed the nullification that fenced validators needed.

## Timeouts under overload

An uncapped back-off breaks the 3 s promise after a period of loss; a capped one livelocks once scheduling delay exceeds the cap. The back-off is capped at 2.5 times,
and each process adds a multiple of how late its own timers fire, which is large exactly when the machine is overloaded. With every event 1 s late, the virtual cluster
keeps certifying. One sample is capped at 2 s and weighs 1/8, so that a pause is forgotten within seconds.

## Late signatures on closing certificates

The starting design enlarges a closing certificate after it is published. That needs a second path through the chain, the feed and the gateways, and makes a cacheable
document mutable. Instead the closing leader waits up to 100 ms for the remaining votes, and not at all if everyone has voted. The cost is at most 100 ms per epoch.

## The vote log

Votes never go back to an earlier view, so the log needs only the newest view and the kinds signed in it, not a list of votes. Certificates since the last finalization
are logged too: after a power loss of the whole committee, a leader needs every nullification back to its parent. A vote is sent from the job that synced it, because
the event loop may by then be executing the next block.

## Departures in recovery

- A validator signs nothing, not even nullify, until it has committed the newest block that its probe found. Otherwise it would be active while it downloads a snapshot,
  and its turns as leader would time out.
- The 1 s wait for warm counts from when the cold condition first holds, not from the start of the probe. After a partition heals, the probe may be minutes old.
  But a wiped validator then waited only after its snapshot, which broke the 3 s bound. So silence is also timed per member across epochs, while a quorum is audible.
  Timing it from the first reply of anyone was rejected: two validators with old disks hear each other first.
- Leaders skip the idle wait for three views after a probe. With 2 s epochs, an idle shard finalized three blocks an epoch, so a candidate never saw one above its fence
  and never became ready (simulator seeds 422 and 781 at commit 417bb4d).
- The model lets Byzantine validators answer probes, but checks liveness only with them silent. One that claims to be active and never nullifies keeps the probe warm, while
  the honest active stake is too small for the others to echo. A responder that lets a view outlast its timeout without a nullify vote now counts as restarted.
