# Review of attestations, the waiting table, the data path and freezes

The reviewer wrote none of this code, and read these four subjects at 436cfa23.

## Findings, all fixed

| Finding | Evidence | Fix |
| --- | --- | --- |
| **A stale balance.** A second operator that was below the checkpoint, or whose header only looked current, ended the comparison with its statement. Over HTTPS it refuses, and a third operator is asked. | `TestThirdOperatorProvesTheAccountIfTheSecondStatesATipBelowTheCheckpoint` returned the replayed header. | Such a statement does not count, and a gateway states no hash for a header that it withholds. |
| **A weaker witness.** Where UDP is dropped, the query took 400 ms of the 1.5 s in which an honest witness can refute a fork. | `TestDroppedDatagramsLeaveAWitnessItsWholeReachTimeout` | The timeout restarts with the fallback. A silent witness now costs a wake-up 1.9 s. |
| Each query about another shard, from any forged address, was a call of the event loop, 64 in a row per group. | By reading, not measured | Any goroutine can read the directory's recent changes. |
| A freeze read each absent slot with two serial reads, and a payer can put each of 4,096 into another page. | 1,024 slots: 2,062 to 2,227 reads | Rounds of `LoadAccounts`: 1,106 to 1,366 reads, on all readers. |
| A batch with bytes and no transactions ended a process that was built with `-race`. Other builds refused it. | `TestBytesWithoutTransactionsAreRefused` | The storage holds at least one record. |

## What held

| Subject | Method |
| --- | --- |
| An attestation's nonce, proof, host, network, shard and epoch, its separation from TLS, and its size | Reading, and 2.4 million fuzzed inputs |
| Datagram reads and the waiting table: tokens, replays, lost updates, lock order | Reading, and the service's tests under `-race` |
| Unscanned batches | 300,000 mutated batches decode alike into new and into overwritten storage. 4 million fuzzed inputs. |
| Digests | Every length up to 2,199 bytes in ten group sizes equals `crypto/sha256`, with and without AVX-512. |
| Signatures, with the floating-point sums of AVX2 | 3,000 valid and 3,000 invalid batches per instruction set, with other checks and collections during their pauses |
| The tests of `protocol`, the ledger, the pool and the relay | `GOGC=1`, `clobberfree=1` and `checkptr`, with AVX-512, with AVX2 and with neither |
| Costs in a block | By reading: a transaction always fits a batch, and a batch the smallest block. |

## Remaining limits

- A witness that has just replied under a ticket gets 4 s by datagram, so its reach timeout ends without a fallback to HTTPS.
- Queries have no share per source, because their addresses can be forged. A flood sends waking wallets back to handshakes.
- A block visits a payer's slots once per resolution, and counts them when it executes that. The union alone could exceed the limit that way, with many resolutions about a payer who opens slots later in the block.

## Changed tests

| Test | Verdict |
| --- | --- |
| The two tests of the backlog's scheduler | Deleted with it. No unit test now bounds the delay of a new phone behind the results of a stall. |
| The witnesses' delay of a held request | Within 3 ms of 1.5 s, and no longer exact by rank, because the responses are now concurrent. |
| The watches' own pool | Deleted with it. The shared limit is tested. |
| Packed transactions, buckets, the authorizations' model, the hedge's delay | As strict, or stricter |
