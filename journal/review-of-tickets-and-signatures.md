# Review of tickets, signature sums and the bound on streams

A reviewer who had not written the code read the changes from fc9d777 to 13c0b613, and tested each suspicion on local servers. All verdicts are model-labelled.
The comparison with RFC 8915 is from the reviewer's knowledge of it, not from its text.

## Bugs, all fixed

Each figure is one run.

| Bug | Before | After | Test |
| --- | --- | --- | --- |
| The HTTP/2 server does not record the stream ID of a malformed header, but the meter did. One such header with the ID 2^31-1 hid all later streams. A reset of an idle ID also released the charge of the stream that then opened under it. | 3,900 streams had 3,903 goroutines and no charge | 515 goroutines, and the pool's 8 MiB charged | `TestStreamErrorsHideNoStreamFromTheMeter` |
| The server queues up to 10,000 control frames for a client that does not read. | 9,900 pings took 577 KB on each of 20 connections, without a charge. A gateway permits 16,384 connections. | The pool's 8 MiB were charged, and 3 connections closed | `TestQueuedControlFramesAreChargedUntilTheyAreWritten` |
| A replay of a finished exchange started a new one, which the ticket's origin paid for. | During replays of one datagram, 2 of 20 requests from that origin got a reply | 20 of 20 | `TestReplayOfAFinishedExchangeStartsNoOther` |
| Each replay of a waiting reply postponed the client's next request and its timeout. | One request in a minute, and no timeout | Six more requests, and then the timeout | `TestReplayedReplyPostponesNeitherRequestsNorTheTimeout` |

Two ways to count control frames failed:

- **Every frame.** The window updates after an honest connection's last response stayed charged, which `TestClaimedStreamsCanExceedThePool` found.
- **Only the frames that arrive during a write.** The reader outruns the writer's goroutine, so 0.7 of 5 MB were charged. The chosen count charges 3.6 MB, beside the free 0.5 MB.

With the fixes, `large-firm.toml` at 8,000 transfers a second for 10 s, with one validator per shard on two cores, settled all 79,706 transfers.

## No bug found

- **Signature sums.** 29,009 batches of up to 16,387 signatures, 171 million in all and 21,266 of them forged, gave the expected result with IFMA and with AVX2, and every sixteenth also with the library.
  They had distinct keys, two keys, one repeated signature, small and mixed orders, wrong hints, and pairs of errors that cancel. `checkSum` was called directly too, because the fallback hides a sum that fails wrongly.
  Three of four batches of up to 8,192 ran only through it. `FuzzFindInvalid` ran 107,000 inputs.
- **By reading:** the FMA halves are exact; `enterBuckets` replaces each `endOfBucket` before `addTerms` sees it; the 11-bit and 7-bit masks have 132 and 136 random bits; and in both bodies of `addTerms`
  the interleaved instructions start after the loads of the points and the terms.
- **Parsers of datagrams.** `FuzzRequest` ran 3.6 million inputs, and `FuzzReply` 3.4 million.
- **Tickets, by reading:** nonces, the separation of keys, rotation and erasure, the limit of three times the bytes, the table's bound, and the verification of results, which is the code that HTTPS uses.
- **The proxy** offers no protocol by ALPN and no cleartext HTTP/2, so it has no streams. This is by reading too.

## Suspicions without a test

- A stream that ends with a protocol error now stays charged until its connection ends. An HTTP/2 reverse proxy that forwards hundreds of malformed requests could lose that connection.
- Whoever has once held an address can spend its share from anywhere for 30 days, and with `client_requests_per_second` also its rate over HTTPS. This follows from the design.
- The replay filter has 65,536 slots. An observer with many captured datagrams gets each through once per eviction.
- Only the gateway ends a session after 30 days. A thief of a grant who stays on the path can renew it without end, because each reply postpones the client's next handshake.
- `FindEpochEnd` caches one epoch. Watches that alternate between two closed epochs could make a socket's reader read the disk for each.

## Changed tests

| Tests | Change | Verdict |
| --- | --- | --- |
| `TestFieldKernelsAtTheLimbBounds` | Limbs near powers of two, and 1,000 rounds instead of 300 | Stricter, except that the expected number of products with all limbs at their bound fell from 4.7 to 1.7. Its first round now has only such limbs. |
| `TestEveryWindowPlanAcceptsValidAndRefusesInvalidSums` | It counts 128 random bits per coefficient instead of 16 per word | As strict |
| `TestImplementationsAgreeOnGeneratedEdgeCases`, the signature benchmark | More sizes | Stricter |
| `TestKnownIssueInvalidStreamsExhaustAGateway` | Replaced by `TestBlockedStreamsDoNotExhaustAServer` | Stricter: 532 goroutines instead of 1,000, valid streams too, and another source is served |
| `detach_test.go` | Deleted with detached connections | Nothing is left to test |
| `TestSeparateProofsAreSentBeforeAllAreBuilt`, `TestStuckReaderDelaysNeitherBlocksNorOtherClients` | They use `Submit` instead of an internal stream | As strict |
| `waitFixture` | A mock supplies the refusal `PENDING` | As strict for the waiting rules. These tests no longer check which code the real request uses. |
| `TestEndlessLookupsOfOneSourceLeaveAnotherItsShare` | Moved, with a copy of the width 32 | As strict while the product's width is 32 |
| The other changes in `internal/gateway` without `pool`, and in `internal/httpserver` | Names, fixtures and the protocol's version | As strict |

The reviewer changed `TestOnlyARisingCounterOfTheSameKeyMovesThePush`: its stale request now has a new nonce, because the replay filter would drop an exact copy before the check of the counter.
