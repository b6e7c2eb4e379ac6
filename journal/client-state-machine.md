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

## Changed tests

| Test | Change |
| --- | --- |
| Those of `single_backoff_test.go`, `route_test.go` and `window_test.go` | Moved to `dispatch`, with the same bounds |
| `TestStallPastTheEndOfAnEpochCostsOnlyTheWitnessesInTheirTurn` | Split. With watches it expects no request and no delay. With refused watches it keeps its bounds, and permits a dial for the second watch. |
| The mock gateway | Serves `Exchange`, and counts each of its requests as a stream. Its watch returns a notice. |
