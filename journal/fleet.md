# What broke on separate machines

Figures are in `docs/operate/fleet.md`. We went from 87 machines to 556, 620 and 1,000.

## Open: the gap after a long stall

`stall-full` and `combined-full` each violated `LIVENESS` once, just after the stalled shard had resumed. Neither the simulator, nor
a stall with 1.8 million handoffs on one machine, nor a 60 s stall on 86 machines had shown it.

| | Stall | Credits waiting | Resumed after | Then no certificate for |
| --- | --- | --- | --- | --- |
| `stall-full` | 120 s | 73,996 | 1.8 s | 3.6 s |
| `combined-full` | 90 s, across a turnover | 55,597 | 1.9 s | 9.1 s |

Clients also held every transfer that they had scheduled from that shard meanwhile, roughly 2,200 a second.

- First guess: the turnover. Wrong, since `stall-full` has none.
- Second guess: execution outlasts the 750 ms view timeout. Probably wrong too: the five validator records that we read show 3 to 50%
  of a core during the gaps.
- What is left is the network. Views advanced slowly (about 12 in 9 s) and blocks were proposed but not finalized. A full proposal carries
  8,192 credits, about 1 MB, to 24 members. It names 12,288 transfers, about 2.3 MB, that a restarted member lacks and must fetch from
  the same leader. The quorum needs those members, and the gateways are sending batches to everyone at the same time. This is a
  hypothesis: we did not measure traffic.

Next: reproduce it with two committees and a bandwidth cap, then halve the proposal after each nullified view, so that a shard that
cannot certify a large block certifies a small one. Validators that we read there peaked at 240 to 680 MiB, the heaviest members
highest, and those were already that large before the quorum returned.

## Fixed

- **Request count, not transfers, saturated gateways.** With 96 one-core gateways and 48 clients, 25,000 per second had a worst
  p99 of 536 ms. At 100,000 per second gateways fell up to 6 s behind while their process used under half a core. Each client asked each
  shard for credits every 10 ms. We changed three things at once: a 40 ms interval, four-core gateways and 16 clients. The same rate then
  had a worst p99 of 200 ms. What each change gains alone was not measured.
- **The gateways' per-address rate limit** does not apply on loopback, so it first appeared here, and held final balance reads to
  1,000 a second per gateway. Benchmark networks lift it.
- **Final balances are slow.** A read costs a client about 450 µs, mostly HTTP/2, so a one-core load machine manages about 1,700 a
  second. Several runs failed the check because `balance_duration` was too short. The error now names that key.
- **Every node's machine generates all 16 shards' history**, which took 67 to 94 s and kept 3 of its 4 GiB. The host now returns that
  memory. One of 400 validators was still not ready at the start.

## The wake-up

On the full fleet, transfers' p99 rose tenfold during the wake-up, with two gateways per machine, each serving both wallets and firms.
Validators' CPU fell meanwhile, so agreement was not the cause. On 4 shards with a machine per gateway it rose by 11 to 35%, and with
wallets on their own gateways by at most 3%. That last layout was not run at full scale. About 400 wallets per core at 4 to 7 ms each
are 2 to 3 s of the wallets' latency; how the rest divides between gateways and tunnels was not measured.

## Ten times larger, on paper

- **160 shards.** A client has a credit lane to every shard, and a block can carry a slice from every shard, each with a certificate
  to verify. Both grow with the shard count while the work per shard stays the same. Validators already spend about 0.25 core at
  1,560 transfers per second, mostly on such fixed costs, so slices would have to be delivered less often or share a certificate check.
- **30 million accounts** on 16 shards are 1.9 million per validator. A restart with an empty disk took 5.2 s with 187,500, and would
  approach a minute if it scales with the state.
- **2 million wallets** at 48 KB are 96 GB. Most of that is the chain, which is immutable and cacheable, so gateways would be left with
  three connections and one proof per wallet.
