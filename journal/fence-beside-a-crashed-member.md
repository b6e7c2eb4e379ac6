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
