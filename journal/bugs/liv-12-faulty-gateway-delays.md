# LIV-12: one faulty gateway delays a phone, a transfer or a feed

**Found by** reading the documents' own limits. The transfer's delay is fixed. The phone's and the feed's remain on gateways with thousands of waiting clients.

## A phone after a stall

**Cause.** A phone had one connection in a stall. Until its stall proof expired, a gateway that had frozen or withheld the result looked like one whose shard was still stalled. It cost up to 20 s, and 45 s more past an epoch's end.

**Fix.** The phone also *watches* the stall at another operator, with `GET /v1/resumption`. That gateway responds once it would have served its own backlog, and the phone then sends its request over the same connection.
The response needs no proof, because a false one causes only that request. In the mock network, the delay is now below 3 s for a gateway that withholds, replays its proof, releases the request or requests the longest turn.

**Cost.** One more handshake and connection per waiting phone, and one request every 12 s. With 25,000 waiting phones on three gateways, the largest took 1,083 MiB instead of 723.

**What remains.** A gateway holds 4,096 watches, and none beside 7,168 held requests, since both use its 16,384 connections. A phone without a watch has the old delay: `TestKnownIssueFaultyGatewayDelaysPhone`.

| Rejected | Why |
| --- | --- |
| A second held request | The shard would get each waiting transaction twice, and the gateways would send each result twice. |
| Proofs that expire within 3 s | A full gateway would write over 7,000 reports a second. Every backlog of over 3 s would also make all phones hedge, which is the collapse of [LIV-1](liv-1-phones-after-a-stall.md). |

## A transfer in a batch

**Cause.** Results of other transfers extended a gateway's timeout, so one that it withheld moved only after 6 s, and could return to the same gateway.

**Fix.** It moves after 1.5 to 2 s if another gateway has delivered a later transfer and has no backlog, and it then avoids the first. With a backlog at every gateway the timeout stays 6 s, because moved transfers add to an overload.

## An idle feed

**Cause.** All feeds of a core shared 100 proofs a second, so from 5,500 feeds on a gateway was silent for 55 s.

**Partial fix.** They share 1,000, so a full one-core gateway is silent for 12.5 s, and a feed leaves it within 16 s. A proof costs about 110 µs, and a proof each second for 12,500 feeds would need 1.4 cores.
In `BenchmarkIdleFeeds`, 10,000 feeds now take 0.098 cores instead of 0.048.
`TestKnownIssueFrozenGatewayDelaysIdleFeed` shows the rest.

**Tests.** `TestFaultyGatewayDelaysAPhoneByUnderThreeSecondsAfterAStall`, `TestFaultyGatewayCannotPostponeTheWitnessesAfterAStall`, `TestFalseReportOfAResumptionCostsOneRequest`, `TestFullGatewaysGetAtMostTwoWatchesFromAPhone`,
`TestWatchEndsAfterTheNextBlockAndTheBacklog`, `TestGatewayThatCensorsOneTransferDelaysItByUnderTwoSeconds`, `TestBacklogAtAllGatewaysMovesNoTransferEarly` and `TestFullGatewayProvesEachIdleFeedWithinThirteenSeconds`.
Two tests that counted a waiting phone's dials now expect the watch's too.
