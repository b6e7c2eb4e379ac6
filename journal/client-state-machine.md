# One state machine for the client

**Problem.** Single transfers and batches had separate rules for timeouts, retries, refusals and the choice of a gateway, each mixed with its goroutines, so the simulator ran neither. A firm opened a stream per batch.
An overloaded gateway's phones tried HTTPS. After a stall past an epoch's end, browsers asked witnesses only once they had their result.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| What a timeout does | It hedges: the attempt stays open, and the first result counts | Cancelling, as batches did. It needed an estimate of the link's delay, which is deleted, and a stream cannot cancel one element. |
| How transports differ | By a table of costs (`dispatch.Profile`) | Two machines in one package |
| Detecting a half-duplex proxy | Batches use `Submit` until the stream's first message has come | A timeout, which would delay the first batches |
| Elements that a stream never answers | The stream is replaced once one of its attempts closes without all responses | Leaving them: resubmitted credits would fill its 65,536 and block new ones. |
| After an overload reply | No handshake for 1.5 s, and none with a gateway that has granted a ticket | None at all: one faulty gateway could keep a phone that has only its ticket. |
| A first contact | One read of the key count with the tariff, from one operator | Signing with the point 0, which a second signing cannot raise without all keys |
| A busy account's old key count | From 16,384 keys on, a count over 1 s old is read before a key is generated | Raising the point after a refusal: the first signing may have executed. |
| The fee in an overdue epoch | The tariff and the witnesses' statements come by datagram | The stored fee under a stall proof, which would weaken the fee limit |

Retransmission within one exchange (`internal/sdk/exchange`) and the hedges of reads (`failover.Plan`) stay outside the machine. **The SDK did not get smaller.** The files that were replaced had 2,425 lines, and their
successors have about 2,900. Of the difference, about 250 are the stream and the datagram queries.

## What the checks found

- **The simulator**, in its first 80 seeds: a refusal from before a transfer's move to the archive lane counted again there, under another gateway's bit, so one gateway could end the transfer. A later seed found that a
  phone whose request after a watch's notice failed made no other until its proof had expired. Repeating that request also after `OVERLOADED` raised a backlog's requests from 5 to 8.
- **Received money.** 1,500 chains of four transfers through new accounts ran on two shards, with two of three gateways cut off from their validators. 75 of 6,000 transfers were refused with `unknown_sender`, and 82 when
  the third gateway also paused for 1 s: two lagging gateways agreed while the third was in a backoff. Such a refusal now needs every gateway for 6 s, and all 6,000 settled in both cases, in one run each on a busy machine.
  If the only gateway with the credit stays unreachable for longer, the payment is still refused.
- **The benchmark itself** failed twice at 100,000 phones. The first load process's UDP sockets had no source address, and beside 180,000 others the kernel searched 29 ms for each port. Then 5,000 phones with three
  sockets each exceeded a process's budget. Both looked like a collapse of the gateways, because the phones fell back to HTTPS.

A returning phone of the benchmark now holds three tickets instead of a first contact's one or two, because witnesses grant theirs at each epoch change. One-core gateways are pinned. Both favor the new figures.

## Measurements

"Quiet" is a 32-core machine of its own at 8ddd1bbc, and "shared" is 16 cores of a busy one at eee1e630, or for a row's last run with the next change. Each figure is one run. No old version ran alternately.

| Case | Quiet | Shared |
| --- | --- | --- |
| `stall-phones.toml`: the last result after the quorum's return | 2.0 s | 1.6, 1.5, 1.5 s |
| The same with three gateways and epochs of 30 s, where it was 9 s or more | | 3.2, 3.2 s. The last were phones with blocked UDP; all others took at most 2.5 s. |
| `stall-epoch.toml`, 100,900 phones: p50, and the last | 9.0 s; 858 had no result when the run ended after 12 s | 7.3 s; 9.7 s |
| `slow-gateway.toml`: p99 in ms, with a hedge after 1 s (quiet) or 0.7 s (shared) | 1,021 | 973, 966, and 731 once a slow read counted |
| A first contact at 80 ms, p50, where it was 669 ms | 328 ms | |
| 25,000/s from 300 firms, and from one client: settled per second; p99 in ms | 24,760; 195, and 24,891; 32 | |
| 20,000 new transfers/s and as many retries | 19,859; 35 ms | |
| `combined-committees.toml` | A gap of 4.0 s after the stall, and results up to 23 s after it. 17 payments were refused, probably first contacts whose fee limit became 0. | |
| A second host at 1.6 Mbit/s and 150 ms, beside 52,000 keyed payments/s, after 35,000 to 2.1 million keys | | 484, 325, 351, 478 ms, under a new random key each |

**100,000 phones in 5 s is missed.** In a profile of 19,500, the gateways spent 0.2 ms per phone in all, and 46% of that in pushing two notices and a result, half of which was the kernel's loopback path. Three cores
therefore need about 6.5 s. Polls took a further share, so those of a watch are now 18 s apart, and unanswered ones 2 s; that gain was not measured by itself.

In two of the first three runs with a slow gateway, one first contact waited 3.0 and 3.2 s. The likely cause is a slow read followed by an overload reply at the same gateway, so a slow read now sends the payment elsewhere. In one run since, the longest wait was 1.5 s.

**The client's CPU time.** With one client at 180,000/s, `Submit` and the handling of results took about 3.5 µs per transfer, and "final to verified" stayed at 78 ms at p50, as before. With 300 firms the load took 127 µs
instead of 135, because each batch of one or two transfers costs its client a certificate and two packets. Small batches now wait up to 50 ms under a backlog, and a message is one packet; neither gain was measured by itself.
On separate machines the load still took 84 to 97 µs per transfer at saturation.

## Changed tests

| Test | Change |
| --- | --- |
| Those of `single_backoff_test.go`, `route_test.go` and `window_test.go` | Moved to `dispatch`, with the same bounds |
| `TestStallPastTheEndOfAnEpochCostsOnlyTheWitnessesInTheirTurn` | Split. With watches it expects no request and no delay. With refused watches it keeps its bounds, and permits a dial for the second watch. |
| The mock gateway | Serves `Exchange`, and counts each of its requests as a stream. Its watch returns a notice. |
