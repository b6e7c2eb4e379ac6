# Review of the clients and the gateway API

## Problem

The fault tests kill and disconnect nodes, but few gateways in them lie selectively, and no SDK process restarts with its default settings.
A model-written review of `client`, `lightclient` and the gateway API at 8e56285 looked for wrong results, crashes and unbounded waits.
Each fix below has a test that fails without it.

## Findings

| Finding | Fix |
| --- | --- |
| Two colluding witnesses confirmed a retired committee's epoch as open, although an honest one named its closing header. | One witness that proves the closing outweighs the others. An unproved claim does not, or one liar could block a stalled shard's reads. |
| A gateway could answer a same-shard transfer with its credit, which has the same ID but no fee. | The SDK requires the debit. |
| One gateway that always deferred kept an expired transfer pending for ever. | After `ValidUntil`, a deferral does not count. |
| An index of 2^31 from a gateway caused a panic on 32-bit platforms. | Unsigned comparison. The test needs `GOARCH=386`. |
| `GetReceipt` read the archive's block list as receipts for an ID with the index key 0. | `NOT_FOUND`. |
| A message of empty list elements took more than 16 times its size in memory. | The codec counts fields first. Decoding 4,096 transactions took 2.28 to 2.66 ms with the count and 2.38 to 2.74 ms without (`go test ./api -bench .`, three alternating runs on a busy machine). |
| The default nonce allocator repeated a stored nonce after a restart, and `Pay` reported an equal second payment as `settled`. | See below. |
| Two npm wallets of one account signed equal payments in one millisecond. That was one transaction, reported to both as `settled`. | `ValidUntil` is reduced by a random time of up to a minute, in microseconds. |
| A process or tab that shared a checkpoint store overwrote fork evidence. | Evidence has its own file or key. A lock was the alternative, but a paused process would hold it, and the npm package's storage has none. |
| A gateway that sent one entry every 3.9 s was never replaced: 30 entries took 117 s. | Waiting reduces the 4 s timeout, and each entry restores 4 ms of it. A deadline for the whole read would fail long statements, and a minimum page size would fail feeds. |

## The nonce allocator

| Option | Verdict |
| --- | --- |
| Document the risk, as the review proposed | The default still gives a wrong final result. |
| Default to a file | The SDK cannot know which directory is durable and shared. |
| Stop resolving repeats | A payment that executed would be reported as `not_executed`, and then paid again. |
| No default: `ErrNoNonceAllocator` | Chosen. The CLI, the proxy, payouts and the example already used a file; the devnet's faucet now does. |

The npm wallet keeps its counter in memory. Its callers store the signed transaction, not the nonce, and it matches results by ID, so a repeated
nonce ends as `not_executed` once the two transactions differ.

## What remains

- A nonce counter that is lost, rolled back or not shared can repeat a nonce. Equal payments under it count as one, unless references are unique.
- Two npm wallets that collide on nonce and content sign the same transaction with a probability of at most 1 in 60 million.
- A running client does not halt on evidence that another process stored; it does after a restart. Of two pieces of evidence for one shard, one is kept.
- A gateway that sends 250 entries/s keeps a statement, although another may be faster.
- The client waits only once for a witness's proof. After one failure, that witness's proof arrives in the background and cannot refuse the header in progress.
