# Phones in a long stall

## The problem

Every stall had been run with batching clients, which keep one probe per gateway in flight however many transfers wait. The first stall with phones ran on separate machines: 3 shards,
4,700 transfers/s, 6 gateways per shard, and one shard without a quorum for 90 s. From the stall on almost nothing settled on any shard, and nothing recovered in the 90 s after it.

## Two faults of the benchmark

- A load process allowed as many phones as connections. Waiting phones hedge, so their hedges took every connection, and each dial waited in one queue until its timeout. A process now runs a third as many phones.
- One or two processes ran all phones of a shard, with some of the next shard's. Wallets that only use phones are now spread over all processes.

## What the product does

A phone cannot tell a stalled shard from gateways that withhold its result. It hedges after 1, 2, 4, 8 and 16 s, and then every 25 to 30 s. Each hedge is a TLS handshake, and each stayed open for 25 s, so a waiting phone held up to six
connections. It now closes those between its oldest and its newest once they are overdue, and holds two. Only a unit test measures that change by itself.

The handshakes remain. With all three changes, one shard ran at 1,560 transfers/s, 91% of them from phones, with 12 gateways on three four-core machines and the load on six.

| Period | Gateways' machines | Load machines | Results |
| --- | --- | --- | --- |
| The stall, from its fifth second on | 86 to 99% busy | 88 to 100% | None, as it must be |
| The first certificate | | | 618 ms after the quorum's return |
| The next 10 s | 92 to 94% | 100% | 580 per second |
| The 30 s after that | 88 to 93% | 100% | 2,200 per second |

102,000 of 195,000 transfers had no verified result when the run ended, 40 s after the stall. The load machines were saturated, so the run does not show how fast the gateways alone would drain. Eight balance reads were
recorded with headers of up to 13.2 s. The SDK checks the age as its last step, so the starved load process probably recorded them late.

## Searches for the gateway list

A run with only a tenth of the wallets' transfers from phones saturated its load machines too. A profile showed more time in searches for the gateway list than in payments. Each `pending` refusal, and any attempt that was
still connecting at a tick, started a search that needed three operators, among the gateways of all shards. The search doubled its requests every 0.5 s, so a slow link or a starved client asked every gateway of the network.

While a gateway holds the request, one operator now ends the search, and a search waits three round trips before it doubles. These are the counts for 587 phones in a stall of 60 s, with 8 gateways and no overload.

| Build | Payment requests | List requests | Connections |
| --- | --- | --- | --- |
| Before | 3,510 | 1,551 | 5,022 |
| After | 3,501 | 192 | 3,731 |
| `pending` starts no search | 3,507 | 8 | 3,557 |

The last was dropped, because servers that respond `pending` for ever would keep a phone from the new list. The gain under overload was not measured by itself.

## Options that were not built

| Option | Why not |
| --- | --- |
| A gateway says that its shard is stalled, and the phone stops hedging | One Byzantine gateway could then delay a payment for 30 s instead of 1 s, or two if they must agree. |
| The gateway proves the stall with members' signed reports | It needs a new signed message, and saves only the first five handshakes. The phone must still ask another gateway now and then, because a proof cannot say that the stall continues. |
| The gateway keeps the transfer and closes the connection | The shard would certify the backlog at once, but the phone would learn its result only at its next poll. This is the only option whose cost does not grow with the number of waiting phones, and the one to try next. |

Waiting phones grow by 1,400 a second, so any number of gateways is exhausted by a long enough stall.
