# LIV-1: after a stall, waiting phones overloaded the gateways

**Found by** the project's runs on separate machines, and by `scenarios/stall-phones.toml`. [Earlier attempts](../phones-in-a-stall.md) had not ended it.

## The trace

A temporary build of e29bc12 counted each phone's attempts, dials and errors, and each gateway's handshakes, refusals and responses, per 100 ms. It showed three different cases.

| Case | What the phones did |
| --- | --- |
| `stall-phones.toml`, 32 cores | No held phone hedged. The backlog of 22,850 took just over the bound of 4 s at about 220 µs per response, and 4,499 waits were late. |
| Slow gateways: three that share one core with 14 busy loops from the stall's end on, and 13,600 held requests | Proofs expired from the fourth second on. Phones then made 32,000 more attempts, of which 27,000 were refused. Gateways also ended 3,932 requests with `PENDING`: they lagged behind the shard, and took the old blocks for a sign that their batches were not delivered. The drain took over 40 s. |
| A stall past its epoch's end, three one-core gateways, 32 cores | Each phone needed a chain and two witnesses. A refused chain or a witness timeout discarded the receipt and all progress, and the phone started again. There were 368,000 dials. In one interval of 4 s, gateways refused 74,000 connections and admitted 1,728. 5,721 transfers had no result after 55 s. |

## Fix

- Held results have their own admission queue, with two thirds of the admitted time. The proof of a block's header is read once, and not for each response.
- A phone whose request is still held hedges once per 7 to 14 s. The delay after a refused handshake doubles up to 8 s, for all of a client's gateways together.
- A gateway reports undelivered batches only once it has executed blocks that are later than those batches.
- After an epoch change, the held response brings the chain, and a turn for asking the witnesses.
- A phone keeps its receipt, the chain and each confirmation while witnesses are overloaded, and starts no hedge while it waits for them. A header is judged by the time of its arrival.
- In an overdue epoch a new phone no longer asks every gateway for the fee, which an unreleased fix had made it do.

| Case | Before | After |
| --- | --- | --- |
| `stall-phones.toml` | 4,499 late waits | In three runs of f144ee96, none. Two held every promise. The other left `LIVENESS` undecided, with waits between 3 and 4 s. |
| Slow gateways, without the third change | Over 40 s, 35,000 dials | Under 12 s, 1,500 dials |
| Past the epoch's end | 5,721 without a result | All within 25 s, with 53,000 dials and no refusal in the accept loop |

Each cell is one run, except where it says otherwise. The runs on separate machines were not repeated.

## What remains

A stall past an epoch's end still misses the bound. Its 22,800 phones need 45,600 handshakes with witnesses. At the measured 0.8 ms each, three one-core gateways need 12 s with nothing else to do,
and about 17 s beside their new phones. The turns spread them over 23 s. `TestLongKnownIssuePhonesAfterStall` now runs this case.

The fixes of [LIV-6](liv-6-combined-faults.md#the-tail) do not change that schedule. On six cores the last result came after 22.5 s at df4fcc2a and 24.3 s at c1dbce5f, in one run each.

**With less CPU time this case still collapses.** On six cores of a host with a load of 80 to 170, most phones had no result 55 s after the stall: 25,945 of 34,890 at 3628e0f, and 30,675 and 24,783 at 0772a86b.
At 300 transfers/s, alternating runs left 0 and 581 without a result at 3628e0f, and 3 and 0 at 0772a86b, and each drain took 42 s or more. These runs were not traced, and 0772a86b did not run this case on a quiet machine.

| Way to avoid those handshakes | Why not |
| --- | --- |
| Trust the next epoch without witnesses for minutes after a proven stall | A retired committee's leaked keys can sign stall proofs too. |
| Hold requests at the witnesses during the stall | It triples the held connections, beyond a gateway's 16,384. |
| Witnesses sign, and the source relays | It needs keys in the gateway list, and lets the source choose its witnesses. |

**Costs.** After such a stall, a faulty gateway can add a delay of as long as the phone has waited, up to 45 s. If a gateway withholds a result and the first hedge fails too, the next comes 7 to 14 s later.
A gateway whose clock is ahead detects undelivered batches later by about as much.

**Tests.** `TestPhoneInABacklogRarelyHedgesAfterItsProofHasExpired`, `TestStallPastTheEndOfAnEpochCostsOnlyTheWitnessesInTheirTurn`, `TestPhoneThatPaysInAnOverdueEpochAsksOneGatewayForTheFee`,
`TestReceiptOutlastsAnOverloadedWitnessAndKeepsItsProgress`, `TestBacklogKeepsTwoThirdsOfTheCoreBesideAnyNumberOfHandshakes`, `TestBlocksThatPrecedeABatchDoNotReleaseItsWaiters` and
`TestHeldRequestGetsTheChainAndItsTurnIfItsEpochHasClosed`.
