# A fence beside a crashed member

**Problem.** Seed 207 at fc2aa88d certified nothing for over 3 s. One of five equal members was down, and another restarted, so the quorum needed it to pass its fence.
The crashed member was no leader and counted as online for 5 s. The others therefore saw an active quorum, and the fence's two terms took 0.6 s and 0.8 s, of which 0.47 s was the reserve.
The round trip then rose to 230 ms. The restarted member timed out alone in the third term, which the others kept for 1.2 s. The load allowance added about 0.15 s in all.

**Chosen.** While a member is fenced, one that leaves a ping unanswered for a leader's silence timeout is not active. With that rule enabled only from the restart on, the seed's gap is 0.58 s.
In the directed test it falls from 1,135 ms to at most 634 ms.

- **Rejected: a ping every 0.5 s beside a fenced member.** A false fence then raised the messages per block to 293, above the test's limit of 216. An immediate ping once per 2 s gave 221. The ping now also waits for a view of 125 ms.
- **Not tried: the rule without a fenced member.** It would withdraw the reserve from a needed member that is paused for over 0.5 s. A faulty member that reports a false fence can now do that.
- **Unchanged:** a term that only a crashed member could complete, because another has timed out alone, still lasts until its timeout.

## Review

A second reader compared the rule on and off in about 70 in-memory scenarios of 4 to 25 members, in which faulty members withheld votes and reported false fences. Timeouts cut off most cases with 7 members, and some with 25.
No shard stopped, and the worst gap rose from 2.5 to 2.875 s. Nothing changed without a slow member, or with pauses of 400 ms.

Beside a needed member that repeatedly pauses for 700 ms or more, honest terms kept ending: up to 1,305 in 30 s instead of 2. That case's gap rose from 0.45 to 2.1 s, and its blocks fell from 151 to 61.
The rule stays, because that is within `LIVENESS` and needs a faulty member, while the gap that it ends is neither.

Of 7,939 new seeds at 18f2bebe, before the rule, two failed for other causes. In 71006003 the only gateway was cut off, which `checkTransferWaits` ignores. In 71006900 three transfers waited in the client's `archive` lane
at a silent gateway, whose timeout had doubled to 64 s during a stall. Resetting it when the parent lane makes progress should end that, and is untested.

## One pause per member

A member that misses a ping beside a fence, and then answers from the same process, is now exempt from the rule for the epoch. In the directed test a false fence ended 57 or 270 honest terms in 20 s, depending on its distance, and now ends none after the first pause.
The price is that such a member's later crash in that epoch again costs the fence's timeouts. **Not built:** ignoring distant fences, since a faulty member can move its own, and a penalty per fenced member, since eight faulty ones can take turns.

## A recovery, the load allowance and the reserve

By reading, the three could add up to 3.4 s. A sweep restarted a needed member, with 400 ms of catch-up, beside censoring leaders that withheld their votes: 4 to 16 equal members, two round trips, three loads, and several downtimes and orders of leaders.

| Rule | Longest time from the restart to a block with work, s | Groups above 3 s, of 24 |
| --- | --- | --- |
| 9a2fd93f | 3.89 | 9 |
| The limited reserve subtracts the load allowance | 3.89 | 8 |
| Also: a return limits the reserve that a leader has kept, and a term that fails during the recovery does not renew it | 3.04, with a block after 0.26 s; otherwise 2.85 | 1 |

**Wrong guess: that load causes it.** Half of the allowance lengthens the grace period, which passes during the recovery, and the worst case had no load. An honest leader failed beside the fenced member, which counted as proof that the bound's
assumptions did not hold, so a faulty leader took the reserve again in the same wait. The reserve's minimum of 250 ms still lets the sum of the maxima exceed 3 s on paper, so this is a measurement and no bound.
