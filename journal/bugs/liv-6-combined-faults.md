# LIV-6: `combined-committees.toml` had never passed with phones

**Found by** the project's [combined runs](../combined-run-gaps.md).

**How it showed.** With six load processes, the last phone waited 215 s, the load fell 34 s behind, and `ISOLATION` failed.

**Cause.** The stall outlasts its epoch, so the phones met the collapse of [LIV-1](liv-1-phones-after-a-stall.md), which took the machine's CPU time from everything else.

**Fix.** That of LIV-1. A first run with it also found that 320 phones signed a fee limit of 0 and were refused, after an unreleased fix: their read of the fee had outlasted the stall, and their stored fee
did not count although it was of the overdue epoch. `scripts/run-with-load-processes` now generates the history, so the scenario runs unchanged.

Three runs of f144ee96 had a machine of 32 cores to themselves. Each settled all 609,359 transfers, and held every promise but `LIVENESS`. **So the scenario still does not pass.**

| Longest gap, ms | The load's longest lag, ms | Waits beyond the check's 16.2 s | Time that the cores waited for their host, s |
| --- | --- | --- | --- |
| 1,688 | 360 | 3 | 49 |
| 2,170 | 507 | 2,332 | 121 |
| 1,024 | 147 | 1 | 28 |

**The arithmetic.** About 15,000 phones wait. In a traced run, the 20 s after the stall had 52,000 handshakes, and phones and gateways used 240 s of CPU time, about 130 s above their usual rate. The machine is half busy
without a backlog, so its 16 spare cores need 8 s, after 2 s for the restart of the validators. It was 72 to 89% busy during the drain, and back at 48% afterwards. A result within 5 s of the quorum's return is beyond it.
The check allows 12 s more there, because two gateways have just restarted.

## The tail

A temporary build logged every request of each phone. It ran the scenario's stall and gateway faults on six cores, with two shards of four validators. With 3,300 waiting phones, all had their results 5 s after the stall.
With 7,000, the drain collapsed, and ended only with the load, 35 s after the stall. The trace showed three causes. The scenario itself was not traced.

| Cause | Fix |
| --- | --- |
| A timeout of the witnesses discarded the receipt. The phone asked again, fetched the chain again and searched for the gateway list: 18,600 transfers, 12,800 chains and 15,800 lists after the stall. | It keeps the receipt through two timeouts. A handshake in progress postpones the search to 9 s. |
| Responses waited 8 to 15 s in the run queue of the load's process, and each phone hedged: 21,000 requests went to witnesses of the other shard. | A hedge waits for up to eight times the run queue's measured delay. |
| Failures during the stall still counted after a gateway had held the request again, so the next delay could be 8 or 16 s. | A stall proof resets the count. |

The traced run then ended 15 s after the stall. In an untraced pair, the last result came after 41 s at df4fcc2a and after 21 s at c1dbce5f. The scenario ran three times on each, alternately, with 32 cores to itself:

| Commit | Violations of `LIVENESS` | Results later than 16 s | Last result, s | Longest gap, ms |
| --- | --- | --- | --- | --- |
| df4fcc2a | 2,748; 3; 2 | 193; 17; 2 | 17.1; 16.6; 16.5 | 2,449; 1,215; 1,139 |
| c1dbce5f | 193; 3; 1 | 2; 3; 1 | 27.2; 25.6; 22.9 | 1,591; 1,102; 1,328 |

Every other promise held, and all 609,359 transfers settled. **The backlog ended sooner, but one to three phones waited longer than before.** At c1dbce5f a postponement that was measured at the peak could outlast the overload
by 20 s. Since 8fe9febe it is measured again each second. The 10 s more for late witnesses are another possible cause. The scenario was not run on 8fe9febe.
On six cores of a busy machine, its last result came after 28 s and 16 s, so those runs vary widely.

## The tail of 25 to 28 s

Three runs of 3628e0f had 2,102, 6 and 9 violations, and a few phones waited 25 to 28 s after the stall. Three of df4fcc2a on the same day had 3,380, none (undecided) and 2, with waits of about 16 s.

A temporary build logged each phone's requests in a quarter-size copy on six cores: one-core gateways with a quarter of the limits on connections, held requests and watches, and 3,600 to 6,000 waiting phones.
The earlier copy had kept the full limits, so none of its gateways was ever full. The full size was not traced.

While two gateways are down, all phones move to the third. With 3,600 phones it held them all, and the last result came after 10.4 s, which is its last turn. With more, the slow phones had these causes:

| Cause | Fix |
| --- | --- |
| Since c1dbce5f, up to 4,096 watches stayed open for 12 s while the held requests grew to 14,336. Together they exceed the 16,384 connections, so the gateway closed new ones. A refused watch also kept its connection for 15 s. | A watch ends within 1 s of the gateway's 7,168th held request, and its refusal closes the connection. |
| Each closed connection, and in a stall each failed dial to a stopped gateway, quadrupled the phone's delay. The slowest phones waited 0.6, 2, 9 and 19 s, the last mostly beside idle gateways. | A failed dial does not raise that delay, and its bound is 5 s instead of 16 s. |
| A released phone waited 7 to 14 s, although a restarted gateway had capacity. Its watches had ended with the stopped gateways. | Without an open watch, it asks the next gateway within 2 s, once. |
| The search timer counted from the start of the transfer, so a phone that connected for its credit also opened four connections for the gateway list. | The timer restarts at the debit. |
| The first blocks after the stall record an old epoch of the destination. The phone could not verify the relayed credit, and opened three more connections. | The credit brings the newer document. |

The copy's figures depend on the load of its host, which varied, so they do not compare the builds. A bound of 8 s still left a tail of two such delays.

The unchanged scenario then ran three times on each build, alternately, with 32 cores to itself. Times count from 120 s, when the stopped validators start.

| Commit | `LIVENESS` | Last result, s | Results after 10 s or more | Time that the cores waited for their host, s |
| --- | --- | --- | --- | --- |
| 3628e0f | 1,857 violations; undecided; 1 violation | 15.7; 13.8; 25.5 | 34,783; 7,407; 12,522 | 71; 147; 98 |
| 0772a86b | Undecided; undecided; 1 violation | 16.3; 16.1; 16.8 | 8,553; 6,909; 9,542 | 65; 14; 27 |

Every other promise held, and all 609,359 transfers settled. No run of the fix had a wait above 17 s, against one of these three runs of 3628e0f, and the earlier set. Three runs are few, and the fix's runs lost less time to the host.
The one violation was a credit after 16.8 s, where the check allows 16.2 s. The remaining waits of 14 to 17 s were not traced. `stall-phones.toml` held every promise in three runs of 0772a86b.

**The scenario cannot hold on this machine.** The check leaves any wait above 3 s undecided, and by the arithmetic above the backlog needs 10 s of all spare cores. The turns of a full four-core gateway alone take 14,336 × 3 ms / 4 = 10.8 s.

**Cost.** While all gateways are overloaded, a phone makes up to three times as many attempts. While all are stopped, it dials twice a second in a proven stall too.

**Tests.** `TestOpenWatchYieldsItsConnectionToHeldRequests`, `TestStoppedGatewaysDoNotRaiseTheOverloadDelayInAStall`, `TestConcurrentRefusedHandshakesRaiseTheDelayOnce`, `TestReleasedPhoneWithoutAWatchMovesToAGatewayWithCapacity`,
`TestPhoneMovesEarlyOnlyOnceIfAllGatewaysAreFull`, `TestConnectionForTheCreditStartsNoSearchAfterAStall`, `TestCreditBringsThePeerCommitteeOnlyIfItHasChangedSinceTheDebit` and
`TestPeerCommitteeThatArrivesWithTheCreditSparesTheRequestsToTheDestination`. Each fails without its fix.

## What remains

The scenario does not pass. The gaps of 3.3 to 6.9 s with 400 validators on separate machines were not run again. In the untraced pair, 69 and 151 payments ended as refused. Their cause was not recorded;
the traces had refusals for the fee limit. The two runs of 8fe9febe had none.

**Tests.** Those of LIV-1, `TestReceiptOutlastsWitnessesThatAreSlowerThanTheirTimeout`, `TestRunQueueOfTheProcessPostponesAHedge`, `TestStallProofEndsTheBackoffOfEarlierFailures` and
`TestStoredFeeOfAnOverdueEpochIsTheLimitIfItsReadOutlastsTheStall`. `TestLongKnownIssueCombinedFaults` runs the scenario.
