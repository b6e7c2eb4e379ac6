# Activating a version without a stop

## The problem

A network of version 3 that was upgraded node by node stopped paying at the second of four validators. The ledger had a version gate that no release had used. It activated with 67% of the
stake, ignored gateways and other shards, and could not be withdrawn. Links accepted one version, and wallets counted an unknown receipt as income.

## Decisions

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What selects the rules | The stake document. The body's tag stays that of version 5. | A tag per version: the leader would choose the rules, and a block of the wrong ones would need another check. |
| How gateways count | Each member vouches for 2/3 of its `followers` and an off-site one, so the ledger reads only ready notices. | Gateways' keys in the registry, with notices of their own: a second list for the union to maintain, and a new format. The version of the link: a gateway behind an upstream has no link to a validator, and would block the activation for ever. |
| A rollback after the announcement | A second notice can only lower the first. | Notices in both directions: without a sequence number a leader could replay the one that it prefers. The price is that a member that is upgraded late in an epoch counts only in the next. |
| A silent gateway | It prevents an announcement, and withdraws none. | Withdrawing too: a validator that restarts or pauses in the last tenth of a day would postpone the activation by that day. |
| Which committee needs 90% | Both. | Only the next: gateways do not report to candidates, so after a full turnover nobody would have vouched for them. |
| New peer fields | The link selects one of several encodings when it queues the message. | Asking for the peer's version before encoding: the peer can be rolled back while the message waits for a link, and would then penalize the sender. Trailing fields that old nodes skip: every decoder would stop being strict, and sync messages end in a body without a length. |
| A node that is left behind | It exits, and a file keeps that release out of its directories. | Staying up with a condition: a gateway that responds with old blocks is the slowest kind of witness. |
| An unknown receipt | Shown as `unknown`, with no opening balance. | Failing the statement or the feed: a stranger could then stop any old client's feed. |

The alternatives in this table were reasoned about, not built.

## The leader's handover

The simulator restarts the leader three times under a transfer every 10 ms, with round trips of up to 8 ms. The longest gap between blocks, for two seeds:

| The stopping leader | Gap |
| --- | --- |
| Just exits | 269 and 266 ms, and a second gap of up to 268 ms follows |
| Says that it cannot propose, and stays for 250 ms | 206 ms in the first seed |
| Also tells its gateways | 54 and 45 ms |

The guess that the members' timeout was the whole cost was wrong. They changed the term in 4 ms, but the new leader had nothing to propose: gateways sent their batches to the old one alone until those were 190 ms old.

## The gateway's drain

Two shards at 2,000 transfers/s, with phones and firms. Each of one shard's three gateways was stopped for 1 s. Three runs each, alternately, on 16 Zen 5 cores:

| The stopping gateway | Same-shard p99, ms | Cross-shard p99, ms | Longest cross-shard wait, ms | Debits over 200 ms at one stop |
| --- | --- | --- | --- | --- |
| Just exits | 115, 119, 113 | 575, 605, 635 | 1,012, 1,041, 1,038 | 6 to 20 |
| Refuses new elements, and finishes the others | 1,564, 114, 127 | 1,860, 558, 591 | 2,811, 730, 793 | 0 to 3 |

In the drain's first run, both shards and the load process paused a second before the first stop, while other programs used 60% of those cores. The last column omits that run.

We had expected the drain to lower p99, which was within its limit already. It saves the datagrams in flight, whose phones otherwise wait for their retry: a connection reports the exit at once. The cross-shard tail is the 500 ms that slices
wait for the off-site gateway. A first version refused with an error, which ended the whole stream of a firm, and raised the cross-shard p99 from 550 to 603 ms in three runs each.

## The last stop

`scenarios/last-stop.toml` restarts four validators on two cores each and two gateways at once, from fc9d777 to version 5, under 1,500 transfers/s. A wrapper removed `datagram_listen` from the
configuration of the old program.

| Accounts in the shard | No block for | Longest wait of a payment |
| --- | --- | --- |
| 187,500, which is a sixteenth of 3 million | 0.5, 0.5 and 1.1 s | 0.8, 1.0 and 2.6 s |
| 12,500,000 | 5.4, 6.0 and 9.6 s | 7.7, 8.8 and 10.8 s |

These are three runs of `scenarios/last-stop.toml` from commit fc9d777 to the development build of version 5, on one busy Zen 5 machine with two cores per validator and 1,500 transfers/s. Every payment settled.

The benchmark reports `LIVENESS` as violated in the large runs, because it counts a started process as online.

In one run with 12.5 million accounts, the old processes took 1.3 s to exit, and a validator took 4.5 s to read and hash its accounts for the new layout of the tree. Recovery took 0.2 s. Hashing beside the running
old release could save most of the 4.5 s, but needs twice the memory and a second command, for a size that is 66 times today's. It was not built.

## What the tests found

- 19 of the first 1,000 simulator seeds logged an error for an honest notice, with two causes. An outdated member announced its version once more between committing the activation and stopping. And a notice
  of the closing epoch counted as invalid, not stale, on top of the activating block. After both fixes, seeds 5,000 to 5,999 passed, with 1,708 activations, 3,955 rollbacks and 149 nodes left behind. So did 7,000 to 7,599 with off-site gateways.
- A seeded bug that lets one gateway suffice survived 439 seeds. The checker ran every 100 ms, by which time the simulated operator had upgraded the gateways that were left behind. It now runs before each installation, and seed 11 catches it.
- The test with real processes takes 43 to 70 s. Its waits exclude the spans in which a sleep of 10 ms and one durable write took over 50 ms in the test's own process, because a starved machine would otherwise
  fail it, but at most 1 s of each wait. Alone on two cores, the longest wait was 607 ms with those spans and 582 ms without. Two copies on two cores with `GOMAXPROCS=32` passed in 190 s, one of them with 2.2 s and 1.4 s.
  So did 12 of 12 runs at idle priority under a load average of 130 to 150, whose longest waits with those spans were 0.7 to 2.5 s.
