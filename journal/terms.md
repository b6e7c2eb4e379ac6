# One leader per term

The last commit with a leader per view is the parent of b701257. Release faa490a has the same design.

## Problem

The leader rotated in every view. With 8 of 9 leaders faulty, each honest block waited for up to 8 skipped views, and about 40 rules existed to shorten those: demotion with its debt, levels
and probation, collectors of nullify votes, the overdue delay with its exceptions, repeated turns, double blocks, and two controllers for the block limit and the gateway's window. Most had been added after
one failing run. Together they made one shard slower and erratic: on separate machines it settled 75,000/s at 1753165, and 52,000 to 64,000/s at faa490a. With faulty leaders at 31,000/s a transfer waited for up to 24 s.

## Options that gained nothing

Each row is three alternating runs on 25 one-core machines, with 80,000/s of realistic traffic offered.

| Build | Settled per second |
| --- | --- |
| faa490a | 47,905; 61,270; 57,471 |
| A view timeout of 900 ms | 53,900; 51,055; 57,035 |
| The same with blocks of 24,576 and a wider gateway window | 47,686; 60,724; 51,432 |
| faa490a, a later series | 55,761; 55,573; 58,852 |
| A prototype of terms, with blocks left out of the vote log | 61,073; 66,503; 65,792 |

Executing a block before its parent's notarization (as in Moonshot) was prototyped too, and gave no measurable gain. These were rejected on paper:

- Voting before the parent's notarization breaks the fence's bound of two steps.
- Ordering first and certifying results later changes what a header certifies, and saves no CPU on one core.
- Short fixed leader windows let the faulty leaders return in every rotation, and a regular forced rotation stalls for up to 2.8 s each time.
- Reputation from the chain learns nothing while the chain is stalled, so the old rules would stay.

## Decision

A leader keeps proposing until a nullification ends its term. [Consensus](../docs/internals/consensus.md) has the rules. The first build of it, before any work on the cost per transfer, settled
68,226/s of 100,000 offered, against 48,467 for faa490a, and 73,785 for 1753165 on plain traffic (one run each, on the same machines). The median machine was 13% idle, against 28% and 23%.

These parts differ from the design that the prototype followed.

### The nullify vote has a new encoding

The design switched the meaning of a nullification at an epoch boundary. A network that is killed at a boundary would then hold members that disagree about the meaning, and nothing certified says which
release began an epoch. A second idea, to number the views of terms from a high base, has the same fault. Instead the vote that covers the rest of its term has its own wire kind. A stored nullification of an earlier release covers
one view, and terms apply from the first start. Only `GetOpenedView` tells them apart. Wallets never see a nullification.

Evidence was not extended to conflicts across views. An honest member may nullify, be unlocked by a finalization, and finalize a later view, so such a pair proves a fork without identifying the guilty signers.

### Members list waiting batches, and gateways sign nothing

A gateway that sends a batch to everyone but the leader must not be able to remove an honest leader. The design had gateways sign their batches, so that a member could pass one on and the leader could charge its gateway. That fails if the leader
does not admit that gateway, or is ignoring it for an invalid signature that only the leader received. It also lets one member's configuration decide when a block is due. So the members list to each other what is waiting. A third endorses a batch, and everyone fetches it.
A quorum confirms it, and only then is a block due. This is the echo of reliable broadcast. It costs a round between all members, but only after a gateway has not been served for 190 ms. It also replaced the dismissal of work.

### A leader that stays can censor for ever

Rotation had included everything sooner or later. With terms, each kind of work needs its own reason to be due. The simulator and a reading of the code found five without one: notices, another shard's epoch change, acknowledgements,
a channel with a backlog while other channels fill the blocks, and a gateway that gets a trickle while others get thousands.

One case remains. A faulty leader that takes a gateway's share of the smallest block just before each deadline, and as little from the others, is removed only by complaints. Those need most active gateways to have a backlog.

### Slow leaders

A member complains if it was busy for under 55% of the time beside a backlog. A leader at half speed leaves the members at most half busy. A full block also counts
for one round trip, since no leader could have saved that. The time of the backlog carries over to the next term, so slow leaders in a row cost one term timeout each, and not a second each.

The first version had a threshold of 2/3, and judged a leader from the start of its term. On separate machines the complaints then sustained themselves. A first view has a small block and three rounds between all members, so
every new leader looked slow beside the backlog that the change had caused. `withhold_certificates` at 50,000/s ended 25 terms in 9 s, and a transfer waited for 4.5 s. Judging from the first finalization, with a threshold of 55% and
a faulty gateway's third of skipped work counted as useful, left 6 term changes and 2.3 s.

A gateway that floods all members but the leader made the leader fetch 49,000 transactions at once, and the shard fell to 34,067/s with unanswered transfers. Fetching 4,096 at a time gave 47,425/s. Ignoring a gateway whose endorsed batches
execute nothing was rejected: a faulty leader could copy an honest gateway's transactions into its own block first, and so have that gateway ignored.

### Spare time

The first version timed out honest leaders at saturation whenever one gateway or channel was lightly loaded. Its work waits for the view under way, its own view, and the next, which carries the finalization: three views of 120 to 170 ms against a
deadline of 435 ms. The benchmark's gateways are all equally loaded, which hid this. Two shards with 0.3% of their transfers crossing showed it: they settled 94,963/s, and 112,936/s once work got the budget's spare time
while finalizations keep arriving (one run each, together with halving the block limit above 2/3 of the grace period). A dead leader gets no spare time.

### Credits ahead of the proposal

With two shards of 25 and a third crossing, the leaders' upload of inline credits bound the rate: 47,436/s for both shards, with the median machine 37% idle. Broadcasting heavy channels from a carrier gave 74,062/s (one run each).

- Broadcasting every channel was rejected. A message costs as much as 100 kB, and at the union's load a slice holds four entries.
- Naming entries by hash was rejected for naming them by index. Members verify a broadcast into the buffer that they already have, so an index is unambiguous, and the wait for credits needs no new state. The cost is a second verification.
- A tree of relayers for whole proposals needs signed proposals, and lets faulty members slow an honest leader.
- Wrong guess: that the proposer need never carry. If it is the only honest leader, nobody else brings it acknowledgements. It now carries light channels in its turn.
