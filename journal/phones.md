# The cost of a phone's transfer

## Problem

Most of the union's transfers come from phones, which connect for one payment. The benchmarks used one batching client per region, which hides the cost of connections.
The targets are 0.6 ms of gateway CPU time for a same-shard transfer over TLS, and 0.8 ms for a cross-shard one. This entry is the baseline: **8 to 11 ms and 11 to 13 ms**.
The steps that have been taken follow it. They reach 0.75 to 1.13 ms and 0.95 to 1.27 ms, so both targets are still missed.

## The benchmark's phone

`load.phone_share` gives a transfer a new `client.Client` with the default options.

- **The key is generated.** A key named after the row would keep IDs deterministic, but the SDK then downloads the account's key history and refreshes it after
  the receipt, which a wallet that generates its key does not do. The record already had a field for IDs that differ from the prepared signing.
- **The checkpoint is the current stake document of the sender's shard.** A start from the genesis would make every transfer a wake-up, which `[[wake]]` measures.
- **Phones run in the load process**, so that results, key numbers and rechecks take the path of all other rows. They cost it 11 to 14 ms per same-shard transfer and 18 to 20 ms per
  cross-shard one. By that figure `phones-small.toml` needs over 20 cores for its clients alone.

`phones-small.toml` has not run at full length. At 300 transfers/s for 10 s every promise held, with a phones' p99 of 2.3 s and 2.8 s. At its own 2,000/s for 2 s,
confined to 8 shared cores, all 3,875 transfers settled within 11.3 s, and `LIVENESS` was violated. The other promises held.

## Method

`phones-small.toml` with 2 shards of 4 validators, 3 gateways each, 20,000 accounts, no firms' transfers, no balance reads, and 200 transfers/s, half of them keyed.
Gateways are those of commit 7d91f95. The machine has 32 Zen 5 cores at 2.6 GHz, and was shared, with a load average of 37 to 78. Configurations ran in turn, three times.
CPU time is the sum over the six gateways, from the operating system.

| Runs of 10 s | Same shard | Cross shard |
| --- | --- | --- |
| Gateways' ms per transfer, above an idle network (0.07 to 0.10 cores) | 8.2, 10.6, 9.3 | 12.6, 12.9, 11.0 |
| The same, above batching clients at the same rate | 6.1, 8.6, 7.7 | 10.1, 10.8, 9.2 |
| p99, ms | 416, 253, 397 | 746, 952, 1,779 |

An idle shard certifies one block a second, so the first row includes about 2 ms for following blocks and serving small batches. That part shrinks at higher rates.
We expected about 1.5 ms, the cost of one connection with one request. The SDK opens three to eight connections.

## What one transfer consists of

One run of 5 s per column, in a private network namespace. Connections come from `/proc/net/snmp`, requests from `nalora_gateway_requests_total`, and the gateways' system calls from
`perf stat`. System calls, packets and bytes are the excess over a run with batching clients. Packets and bytes count both directions with headers, on loopback, where no TLS record is split.

| Per transfer | Same shard, nonce | Same shard, key | Cross shard, nonce | Cross shard, key |
| --- | --- | --- | --- | --- |
| Connections, each with a full TLS handshake | 3.0 | 4.7 | 6.0 | 7.6 |
| Requests | 4 | 6 | 8 | 10 |
| of them `GetStatus` | 3 | 3 | 6 | 6 |
| System calls | 171 | 225 | 248 | 298 |
| of them `read` and `write` | 56 | 77 | 106 | 127 |
| of them `futex`, `epoll_pwait` and `nanosleep` | 90 | 110 | 89 | 111 |
| Packets | 69 | 97 | 153 | 181 |
| kB | 17.8 | 28.1 | 37.0 | 47.3 |

- `Client.openLanes` opens an HTTP/2 connection to **every** gateway of the shard and sends it `GetStatus`, so that a firm's failover is fast. With 16 gateways per shard,
  as in `phones-full.toml`, a same-shard transfer opened 16.0 connections. Each added gateway gets a connection from every phone, so adding gateways cannot add capacity.
- A keyed payment first calls `GetTariff` and `GetAccount` over HTTP/1.1. They add 1.67 connections, which is what two independent choices among three gateways give.
  `Submit` is a stream and needs HTTP/2, so it reuses neither.

## Profile

All six gateways for 10 s, with a third of the transfers crossing shards: 22.3 s of samples for 2,013 transfers and about 9,700 connections. Each sample counts in the first row that matches.

| Part | Share |
| --- | --- |
| TLS handshakes, 0.83 ms each | 36% |
| of it key exchange (X25519 and ML-KEM), and the P-256 signature | 14%, 4% |
| of it the admission pacer's reading of `/proc/stat` every 50 ms | 3% |
| Connect and the API's handlers | 8% |
| HTTP/2 | 24% |
| Accepting, closing, and HTTP/1.1 | 8% |
| Background garbage collection | 3% |
| The Go scheduler | 12% |
| Following the chain, and the rest | 9% |

The handlers themselves take 0.14 ms for `Submit`, 0.17 ms for `GetAccount`, 0.07 ms for `GetTariff` and 0.09 ms for `WatchCredits`. System calls are 26% of all samples, about 10 µs each.

## Roofline

One connection with one request. The first row is measured, and the others are estimates from the profile's unit costs.

| Part | ms | Cycles at 2.6 GHz |
| --- | --- | --- |
| Handshake cryptography in a loop: X25519 0.09, ML-KEM-768 0.07, P-256 signature 0.04 | 0.20 | 520,000 |
| About 12 system calls, for about 14 packets and 6 kB | 0.12 | 310,000 |
| `Submit` with its proof | 0.14 | 360,000 |
| **Same shard** | **0.46** | **1,200,000** |
| **Cross shard**, with the credit on the same connection | **0.55** | **1,400,000** |
| Cross shard, with a second connection | 0.87 | 2,300,000 |

So 0.6 ms allows one connection and leaves 0.14 ms for HTTP, the scheduler and any read. 0.8 ms rules out a connection to the destination shard.
The same cryptography took 0.42 ms inside the gateways, twice its time in a loop. Cold caches at this low rate are a likely cause, which we have not tested.

## What each change would gain

Existing settings approximate most changes. Each row changes one setting of the same-shard run, for 6 s. Nothing is subtracted.

| Setting | Stands for | Gateways' ms per transfer | Gain |
| --- | --- | --- | --- |
| None | | 9.0, 9.1, 7.5 | |
| `load.gateways=[0]` | Using one gateway | 4.5, 4.7, 3.8 | 48 to 50% |
| `network.client_tls=false` | The bound on any TLS tuning | 5.9, 6.9, 5.2 | 24 to 35% |
| `network.gateway_cores=1` | No wake-ups between threads | 6.3, 7.1, 6.7 | 11 to 30% |
| `load.keyed_share=0` | No reads before the signing | 7.6, 8.2, 6.1 | 10 to 18% |
| `GODEBUG=tlsmlkem=0` | X25519 alone | 7.7, 8.2, 6.7 | 9 to 14% |
| One gateway, one core and no keys together | One HTTP/2 connection with two requests | 3.1, 2.9, 2.6 | 65 to 68% |
| The same with batching clients | | 1.4, 1.3, 1.1 | |

The last two rows differ by 1.7, 1.6 and 1.5 ms, so removing the extra connections still leaves a factor of 2.5 to the target. One-core gateways had a p99 of 2,635, 493 and 956 ms against 284 to 323 ms.
The machine was oversubscribed, and we did not isolate the cause.

In order of expected gain:

1. **Connect to one gateway, and to another only on failure or a hedge.** Leave the connections to all gateways, and `GetStatus`, to `Client.Prepare`. It halves the cost with 3 gateways, and removes 15 of 16 connections with 16.
2. **Let the sender's gateway deliver the credit's proof.** Today a cross-shard transfer doubles the connections, and costs 1.7 to 4.4 ms more.
3. **Submit over HTTP/1.1, on the connection of the reads.** HTTP/2 is 24% of the profile, and the change of protocol forces a keyed payment's second connection.
4. **Drop the reads.** A wallet can store the fee for the epoch, and the key count from its last receipt. A new wallet could get both in one request. With step 3 this gains the measured 10 to 18%.
5. **Run gateways on one core, and at a high load.** A third to a half of the system calls only park and wake threads. Measure this on a quiet machine, because of the p99 above.
6. **Shorten the handshake.** Dropping ML-KEM gains 9 to 14% today but only 0.07 to 0.12 ms once there is one connection, and gives up post-quantum secrecy. Resumption in TLS 1.3 keeps the key exchange
   and saves the 0.04 ms signature. A benchmark phone has no earlier session.
7. **Encode proofs once per block.** All handlers together are 8% today, but `Submit` is 30% of the roofline.

## Step 1: connect on demand

Only `Client.Prepare` now connects to all gateways. The scenario of the method above for 6 s, three alternating runs, at a load average of about 20. The figure is
`gateway_cpu_us_per_transfer` in ms, with nothing subtracted.

| | Before | After |
| --- | --- | --- |
| Same shard | 8.0, 8.6, 7.8 | 4.9, 5.1, 4.5 |
| Its p99, ms | 226, 227, 227 | 223, 247, 225 |
| Cross shard | 13.6, 13.3, 12.1 | 7.1, 6.6, 6.1 |
| Its p99, ms | 489, 481, 480 | 538, 533, 532 |

A cross-shard transfer waits about 50 ms longer, probably because the handshake with the destination no longer overlaps the debit. Step 2 removes that connection.

## Step 2: one request to the final result

On 16 one-core gateways, faa490a could not serve one shard's share of the peak. `phones-shard.toml` at 1,560/s for 10 s, in alternating runs, with all the steps below:

| Build | Settled per second | Phones' p99 | Gateways' ms per transfer | Load hosts' ms per transfer | Gateway machines' load |
| --- | --- | --- | --- | --- | --- |
| faa490a | 1,180; 1,178; 1,192 | Many unanswered | 4.7, 4.5, 4.6 | 6.8, 6.7, 6.7 | 75 to 77% |
| Now | 1,524; 1,527; 1,528 | 270, 282, 260 ms | 2.1, 2.1, 2.0 | 2.9, 2.9, 2.7 | 40 to 42% |

The request itself (HTTP/1.1, no reads, the relayed credit) was built as one change, so its parts were not measured apart. With it alone, 3,120/s settled with a p99 of 930 ms.

- **A plain request, not Connect.** Connect's content type costs a browser a preflight, which is a fourth round trip. The response is a sequence of messages, so the debit arrives before the credit.
- **A path beside the lanes.** A lane gives each transfer one owner, which rules out two open attempts. Making batches race would have touched every lane rule, so a lone transfer has its own loop, and both share the rules
  for refusals. Batches are still cancelled and sent again. Their timeouts grow while no gateway sends even a heartbeat, which carries them over round trips of 3 s.
- **The relay asks for separate proofs.** One multi-proof for a batch would show each phone the others' receipts. At the fleet's rate a gateway has two credits per second for each destination, so batches are mostly of one anyway.
- **The relay checks few certificates.** One check costs about as much as the rest of a relayed credit. The phone checks each one, so a sample is enough to leave a forging gateway.
- **A relayed header never starts a catch-up.** Witnesses exclude the operator of the header's source. For a relayed header the source is ambiguous, so the phone asks the destination instead. That happens around epoch changes:
  `turnover-small.toml` with phones had a cross-shard p99 of 1.6 s.
- **A refusal brings the fee, but not the key count.** The design wanted both. A proved count is unsafe as a new point: a gateway can execute the first signing, wait until the ledger forgets its key, and then
  call it stale with a true count that includes that key. The second signing would pay again. So a stale point still takes the verified download of the keys. It needs a second device on the account.
  An account proof in a refusal would also show the balance to anyone who replays a transaction.

## Step 3: packets, threads and messages

A gateway machine at 3,120/s on 16 gateways spent 56% of its core in the gateway, and 26% in its network tunnel. In the process, TLS handshakes were 38%: X25519 7%, ML-KEM 5%, the P-256 signature 4%,
and the rest in hashing, allocation, stack growth and system calls. Following the chain was about 17%, and the transfer's handler 6%. Without any phone the same rate kept the machines 26% busy.

Each row adds one change to step 2, in one run of 10 s at 3,120/s. Runs of one build differ by about 3 points of load.

| Change | Machines' mean load | Gateways' ms per transfer | Phones' p50 and p99, ms | Packets per connection |
| --- | --- | --- | --- | --- |
| None | 81% | 1.98 | 330, 930 | 14 |
| Socket options, full TLS records, and the client's Finished in the request's packet | 73% | 1.84 | 265, 836 | 12 |
| Batches every 50 ms instead of 20 ms | 75% | 1.82 | 317, 811 | |
| No spare Go processors on one core | 78% | 1.79 | 254, 792 | |
| Signatures verified together when the batch is due | 78% | 1.84 | 265, 876 | |
| All four | 68% | 1.77 | 262, 629 | 12 |

The delayed acknowledgement of the ClientHello saves one packet, and the joined Finished another. Only the Go SDK joins it, so a browser's connection may cost one more.
The first tier's three machines were at 94 to 100% in all but the last row. The longer batch interval also cut the validators' CPU time from 65 to 51 µs per transfer. It adds up to 30 ms at each tier of a busy shard.

Closing with a reset and delaying the client's acknowledgements changed nothing in the benchmark, because its delayed connection hides the socket. We dropped both, since a browser does neither.

**Post-quantum key exchange stays.** ML-KEM is 5% of the process and no packet on these links. Dropping it would not reach 0.6 ms, and the one-core machines hold the peak with it.
What separates 0.75 ms from the target is `crypto/tls` and `net/http`: a phone costs 0.57 ms more than a batching client's transfer. A server loop without `net/http` would gain about 0.1 ms,
and would need its own copy of the admission rules. We did not build it.

## Hedges under overload

The first version hedged a TLS handshake after 300 ms, and retried a closed connection within 50 to 500 ms. At 3,120/s on 8 gateways, which is beyond their capacity, it settled 1,106/s, and 1,542/s with most of step 3.
A refused connection costs about half the packets of a served one, so retries displaced the work. With a hedge after 450 ms and a backoff from 0.5 to 16 s after a closed handshake, the same run settles 2,313/s.
The hedge cannot be much later: with a quarter of the gateways paused, 5% of the phones need a third attempt, which must finish within 1.5 s.

## A limit of the benchmark

The load process allowed one phone per eight file descriptors, or 1,988 phones. On a loaded machine `phones-small.toml` reached that limit and fell 8 s behind its schedule. It now limits connections instead.

## Gateways per shard

The figures below are of commit 18ee244 and its immediate predecessors, from `scenarios/phones-shard.toml`, in which phones send 91% of the transfers from four addresses, with default limits. Validators and gateways ran on shared one-core AMD EPYC virtual machines,
whose network tunnels take a quarter of the core at this load. Each run lasted 10 to 30 s. Two shards had 12 validators each and 100 ms between them, and a third of the transfers crossed.

| Shards × gateways | Transfers per second | Condition | Phones' p99 in ms, for each run | Gateway machines' mean load |
| --- | --- | --- | --- | --- |
| 1 × 16 | 1,560 | | 270, 282, 260 | 41% |
| 1 × 16 | 1,560 | Four gateways killed for 9 of 12 s, one of them in the first tier | 1,232 | |
| 1 × 16 | 1,560 | The same four paused | 1,306 | |
| 1 × 16 | 3,120 | | 656, 719 | 59 to 63% |
| 1 × 8 | 1,560 | | 404, 706 | 57 to 66% |
| 1 × 8 | 3,120 | Beyond capacity: 2,313 per second settle | | 100% |
| 2 × 8 | 1,560 | | 232, 238, 239; across shards 512, 489, 483 | 44% |
| 2 × 8 | 1,560 | Phones' round trips of 300 ms | 1,142, 1,133, 1,133; across shards 1,399, 1,403, 1,385. A fourth run, beside another benchmark, had 1,658 and 1,868. | 44% |
| 2 × 8 | 3,120 | | 548; across shards 776 | 69% |

At 170 payments per second per gateway the p99 stays within 1 s, without a reserve. The peak of 25,000 transfers per second, with 91% from phones on HTTPS, needs about 15 gateways for each of 16 shards.
