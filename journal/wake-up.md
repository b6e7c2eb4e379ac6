# The cost of a wake-up

## Problem

On 1,000 machines, 200,000 wallets had a p99 of 6.0 s against a target of 5 s, and transfers on the same gateways became ten times
slower. Each wallet used 6.8 ms of CPU, although verifying its chain takes about 1 ms.

## The wallet's CPU time

1,500 wallets after 548 epochs on one pinned core, a committee of 25, three gateways, cleartext HTTP. Each row adds one change to the row
before. The four builds ran in turn, twice, on a busy shared machine.

| Build | Wallet, ms each | Three gateways, CPU s in the run |
| --- | --- | --- |
| Before | 4.0, 4.8 | 6.3, 6.7 |
| Hash into a pooled buffer; size the chain's buffer and the signature list once | 4.0, 4.2 | 6.8, 7.1 |
| The harness's injected delay with two goroutines per connection instead of four and a pipe | 3.7, 3.3 | 6.1, 6.8 |
| HTTP/1.1 until a second request is concurrent | 2.3, 2.7 | 4.2, 5.0 |

The profile blamed allocation, but HTTP/2's set-up mattered more: its preface, settings and acknowledgements are system calls and
packets on both sides, for a connection that carries one or two requests. The third row saves a real wallet nothing.

The benchmark's gateways serve no TLS. One server handshake, measured alone in three runs, takes 0.23 to 0.31 ms with a P-256 certificate,
1.3 to 1.8 ms with RSA-2048 and 6.4 to 8.1 ms with RSA-4096. Dropping the post-quantum key exchange would save about 0.1 ms. We kept it.

## Hedges fed the overload

A wallet asked one more witness every 0.5 s, and started a whole second catch-up at another gateway after 1.5 s, even when it only waited for
witnesses. So a slow gateway got more connections. Now a verified chain suppresses the second catch-up, a waking client waits 3 s when no
witness has answered, and each further hedge waits as long as all before it. These were not measured separately.

## Protecting transfers

One shard of the fleet: 12,500 wallets on 28 one-core machines, and six gateways that firms use too. One run each; the two figures are for
548 epochs and for ages from 1 to 548.

| Gateways | Build | Wallets' p99, s | Transfers' p99, during over before |
| --- | --- | --- | --- |
| 2 cores | Before | 7.9, 9.3 | 15 to 18 |
| 2 cores | The changes above without the hedges' backoff, and accepts paced by the process's own CPU time | 4.3, 5.5 | 1.7, 2.35 |
| 2 cores | Accepts paced by the machine's CPU time | 12.5, 21 | 1.03, 1.05 |
| 4 cores | The same | 3.7, 4.7 | 0.92, 1.03 |
| 4 cores | The hedges' backoff, cached steps, and a controller that reaches its target of 70% | 3.9, 3.4 | 1.15, 1.56 |

- **Refusing is no cheaper than serving.** A witness's answer is 32 bytes, and the cost is the connection. So a gateway sheds by not accepting.
- **The process's own CPU time was the wrong signal.** The kernel and the tunnel used 1.3 cores while the gateway used 0.6, and dropped packets.
- **Two cores cannot meet both targets.** A connection costs such a machine about 1 ms, and each gateway gets 6,250. The third row was worse
  than that implies: the controller scaled the rate that it had reached, which late timers keep low, and queued wallets hedged. Both were then changed.
- **A target of 60% was tried and dropped.** The last row's ratios came from single slow seconds, and both runs that protected transfers had
  left two-core machines 52 to 61% busy. But at 60% five runs had a wallets' p99 of 3.6 to 7.1 s. The slow seconds were drops in the
  validators' block rate, while the gateways' commit lag stayed flat. The target is 70%.
- **Mixed ages defeated the chain cache.** Building chains was 40% of a gateway's profile. Checking a quorum only when the members change
  cut it from 1.19 to 0.31 s, and steps are now cached too, since chains from different epochs meet at the next key change.

## Not built

Witnesses could sign the closing hash, and the first gateway could relay their signatures. That would leave one connection of three. But
every wallet would need witness keys that stay secret for 18 months, and a lying gateway could choose its witnesses and hide dissent.

## Version 5 misses 2 ms

`wake-shard.toml` cost the gateways 3.6, 4.1 and 5.4 ms per wallet at 19528d2f, against 3.9, 4.1 and 4.4 at fc9d777, alternately on a 32-core Zen 3 machine. Its host disturbed the last figure of each.
A Zen 5 took 2.1 ms. Of that, the three TLS handshakes are 60%, their connections 20% and the handlers 17%. The chain and the closing hash were immutable and cacheable already.

- A witness's answer is public, so P-256 alone would do, for an estimated 15% less. But that connection now also brings the witness's ticket, whose keys would lose their post-quantum secrecy.
- `SecP256r1MLKEM768` has a cheaper classical half in Go than `X25519MLKEM768`. A reverse proxy without it would silently negotiate no post-quantum exchange.
- Only removing the witnesses' handshakes reaches the goal. A witness could sign a Merkle tree of its askers' nonces with its certificate's key, once per 20 ms, and reply by datagram. That keeps the wallet's choice of witnesses, and the
  same trust. It is a new protocol that needs a review, and a gateway behind a proxy lacks the key, so it was built only [later](attestations.md).
