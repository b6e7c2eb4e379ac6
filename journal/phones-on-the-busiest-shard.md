# Phones on the busiest shard

**Problem.** With 30% phones [the busiest shard](national-shard-on-separate-machines.md) collapsed in its first second, and with a hot account its p99 was 10 s.

## Causes

| Evidence | Cause | Change |
| --- | --- | --- |
| Without phones the four gateways sent 319, 154, 154 and 17 MB/s. | The fourth was alone in the second tier, so one upstream uploaded twice. | All of four gateways follow validators. |
| A result has about 1,280 bytes and 64 per signature, and two datagrams hold 2,322. | A certificate in arrival order often has over 16 of 25 signatures. | A view's certificate is trimmed to a quorum. An echoed token gets no reply, and the first poll waits 0.8 s instead of 0.5. |
| Handshakes took twice what the mix needs. | A reply after the fallback had started did not stop it. net/http also completes the dial and the handshake of a cancelled request. | The reply cancels a fallback that has not started TLS. So the fallback can start 80 ms earlier. |
| A gateway that trailed by 0.9 s had a window of 1,824 and a pool of 52,766. | The window counted the gateway's own lag as a queue at the validators. | Up to 1 s of lag lengthens the window's period. |
| With a hot account, p99 stayed at 2.1 s while one gateway trailed by 8 to 14 s. | Its phones waited for their hedge. | It redirects a datagram's first attempt, unless the others do so too. |
| In a collapse, a gateway's interface dropped 30,000 outgoing packets a second. | Replies share its queue with the batches. | A worker wakes per 256 results instead of 64. Relayed credits share requests and writes. |
| Under loss, 190 phones a second made 16,000 dials and 57,000 repeated SYNs in 22 s. | After one lost exchange every attempt used HTTPS, and stayed open. | A phone alternates its transports, and keeps two dials. |

The 10 s of the hot account were the largest firm's, in a run in which two gateways trailed by about 1 s. We attribute them to the window, but did not repeat that run with only this change.
Single transfers also no longer wait behind batches for the event loop, and the result cache grows with the cores.

## Gains

Each figure is one run, unless it has several values. The machine was shared, and 9a2fd93f is the old build.

| Measure | Old | New |
| --- | --- | --- |
| Datagrams in both directions, for 25 validators and 18,000 transfers/s of the mix. Tests ran beside both, and add some. | 331,708 | 264,474 |
| p50 of phones with blocked UDP, beyond that of batches, in ms | 756, 758 | 674, 680 |
| `slow-gateway.toml`: p99 of all, and of returning phones, in ms | 727; 492 | 584; 242 |
| The pool's model at 20,000/s: transfers queued 7.5 s after a lag of 1 s began | 54,352 | Under 4,000 |

Those with blocked UDP are 1.5% of the transfers, so they alone put the p99 at about 0.7 s beyond the shard's median. The first tier, the workers, the relay, the semaphore and the cache were **not measured separately.**
The first three rows were measured before the changes to the window, the workers and the dials.

To reproduce the collapse on one machine, `tc htb` limited only the phones' packets, to about 1.7 times their usual rate, with a queue of 200. The shard had 700 transfers/s of the mix for 22 s, and paused for 2 s after 4 s.

| Build | Dropped packets | Returning phones' p90 and p99, in ms |
| --- | --- | --- |
| Old | 69,794; 33,780 | 3,646; 3,438, and over 1% had no result |
| With the cancelled fallback and later polls | 30,725 | 2,598 and 6,346 |
| Also alternating, with two dials | 11,207; 8,341; 10,936 | About 2,000, and 2,860 to 3,008 |

The loss no longer grows, but **it had not ended 16 s after the pause.** At about 1.35 times the usual rate both builds still collapse, with 95,000 dropped packets instead of 167,000. A new phone cannot know that the link is congested, so a crowd of them has no backoff.

## Not done

- **Every second turn of a batch for single transfers** (543e6bae). A waiting phone costs more than a waiting batch, but that breaks the [bound on a firm's wait](backlog-order.md), and two tests. It was not measured.
- **Fewer packets per TLS contact.** A capture showed 8 in and 5 out, with little to remove. A handshake takes 0.7 ms on the separate machines, and half of that is the standard library's key exchange.
- **No confirmations.** They are about a tenth of the packets, but only they tell a slow result from blocked UDP in time.
- **Redirecting HTTPS.** A released client cannot say that it was refused before, so a lag of all gateways would leave it without any.
- **The event loop was a wrong guess again.** In two traces of the collapse it ran for half of the time, and otherwise mostly waited for a processor or for its parallel steps. Admission and proofs were a fifth of its work.
