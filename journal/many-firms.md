# Many firms' clients, retries and overload at one gateway

**Problem.** The benchmark had sent all firms' transfers through one client. With a client each, 300 firms settled a quarter of the same rate, because each opened a stream every 5 ms, with one or two
transfers. A retry cost five times a new transfer, in reads of the receipt store, and held up the new transfers of its request. Under a burst, the event loop read each sender's account before it
checked the pool's capacity, and applied no block for seconds.

## Result

A quiet 32-core machine, four validators and one two-core gateway, 6 s per run, alternately. The old version has a patch that only adds clients. The new one also has a faster agreement,
which explains the first row. 35822259 was measured before its last rebase.

| Load | fc9d777 | 35822259 |
| --- | --- | --- |
| 25,000/s from one client: settled per second; p99 in ms | 24,806, 24,816, 24,788; 73, 65, 92 | 24,881, 24,881, 24,868; 36, 29, 29 |
| The same from 300 (`scenarios/many-firms.toml`) | 4,558, 8,026, 8,729; some never settle | 24,404, 24,304, 24,545; 270, 206, 217 |
| 20,000 new transfers/s and as many retries of a random earlier one | 17,377, 18,086, 17,794; 1,211, 692, 968 | 19,924, 19,936, 19,937; 39, 34, 28 |

## Pacing

Single runs on a shared machine: one validator, a one-core gateway, 300 clients and 12,500/s.

| Rule | Settled per second | p50 in ms |
| --- | --- | --- |
| A batch every 5 ms | 2,517 | 5,400 |
| A gateway with n unanswered requests gets only batches of n² transfers | 11,736 | 256 |
| **n³** | 12,100 | 210 |
| n³, and the last message, its header and its end in one write | | 171 and 223, against 181 and 250 |

The rule needs no estimate of latency and no hint from an untrusted gateway, and it reacts before the first late response. Joining the writes gained less than the noise, and was dropped.
Without a bound on the wait, a gateway with a backlog got no batch for over 2 s and looked silent, in 2 of 200 runs of `TestBacklogAtAllGatewaysMovesNoTransferEarly`. With 0.5 s it was 0 of 600.

**What remains.** The gateway stays saturated with 300 clients: a request costs about 0.2 ms, mostly in HTTP/2, and the latency rises until their number fits. One bidirectional stream per firm should cost a fraction of that.
It was built later as `Exchange`, beside `Submit`, because nginx's `proxy_pass` is half-duplex. Each of its requests waits on a goroutine in the loop that `Submit` uses, so a retry's lookup delays no other.
With it 300 clients settled 24,772, 24,699 and 24,675 of 25,000/s, with a p99 of 162, 216 and 184 ms, at 73 µs per transfer.

## Retries

A profile showed 52 µs per retry: a third each for the index, the receipt tree and the header with its files. The cache holds encodings and trees of the newest blocks, and leaves 10 µs, most of it the proof.
Its key is the sender with the nonce or payment key, not the ID, because a firm that repeats its payments after a crash signs them again. Keeping the decoded receipts would have needed no encoding, but
would keep each block's body alive for the collector to scan.

A full pool now refuses without reading the state. So a retry that is older than the cache gets `OVERLOADED` from it, where it used to get its receipt.

## Overload

75 firms offered 50,000/s for 12 s to a gateway with a fifth of a core, which settles 5,000/s with a p99 of 0.7 s. Shared machine.

| Client's window | Settled per second |
| --- | --- |
| Shrinks from 65,536 to 8,192 on late results | 5,430, 6,209 |
| Shrinks from what is in flight to 256 | 8,448, 7,258 |
| **The same, except after a silence of the shard** | 8,371, 6,080 |

The second rule took a stall for a backlog, and the last of 40,000 credits after a stall came 0.8 s later. With the third it is 0.1 s. The gateway still decodes transfers whose attempts then time out.
