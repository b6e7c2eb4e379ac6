# Review of the client's state machine, `Exchange` and the datagram reader

None of the findings settles, loses or repeats a payment. Each test but the last failed before its fix; the last one's field is new.

| Finding | Fix | Test |
| --- | --- | --- |
| One gateway could end a transfer as `refused`: once by an attempt that had timed out, and once in the archive lane under another bit. | Both lanes use the same bits. | `TestLateRefusalBesideOneFromTheArchiveDoesNotCountTwice` |
| After overload replies from all gateways, a phone that lost UDP never tried HTTPS. | A reply holds it on datagrams for 20 s. | `TestPhoneThatLosesUDPAfterOverloadRepliesFallsBackToHTTPS` |
| A false refusal with another code cancelled the 6 s for received money. | The wait applies to any later refusal. | `TestAnotherRefusalDoesNotShortenTheWaitForFunds` |
| A refusal that ended a stream made its pooled transfers `refused` at `Close`. | After a stream's first message they stay `unknown`. | `TestRefusalThatEndsAnExchangeLeavesItsPooledTransfersUnknown` |
| An `Exchange` that was refused as overloaded was taken for a half-duplex proxy, so batches used `Submit` for 10 s. | It opens again after the refusal's delay. | `TestExchangeThatWasRefusedAsOverloadedIsOpenedAgainAfterItsDelay` |
| Each hedged batch replaced the stream, and batches used `Submit` until the next was confirmed. | A confirmed stream's successor is used at once. | `TestHedgedBatchesDoNotReturnToSubmit` |
| A witness's datagram said that an epoch is open without naming its network and shard, so another network's gateway at a listed URL counted. | It has the statement that HTTPS has. | `TestOnlyAStatementAboutItsOwnNetworkAndShardOpensAnEpoch` |

## Why firms fell back to `Submit`

`many-firms.toml` with three gateways and 200,000 transfers a second for 12 s, at idle priority on a machine whose load changed between the runs:

| Client | Calls of `Submit` at one gateway | Settled per second |
| --- | --- | --- |
| Before | 6,624, 8,379, 13,192 | 48,698, 50,585, 75,979 |
| With the successor's fix, which was the first guess | 9,883, 7,019 | 64,972, 41,836 |
| With both fixes | 1,692, 2,799, 4,008 | 77,169, 73,995, 69,099 |

A trace of the second client found the cause: 533 new streams were refused at admission, and 18,044 of the 26,797 calls of `Submit` fell into the 10 s after a failed stream. The other calls waited for a confirmation
or followed a pause, and remain. The runs show no effect on the settled rate that exceeds the noise.

## Read without a finding

The indexes, window and goroutines of `Exchange`, the amplification by refusals and notices, `socket_linux.go`, the fee limit, and `Close`. The tests that moved to `dispatch` keep their bounds, and the split test of a stall
past an epoch's end is as strict.

Two limits stay. A client that pays fees and overloads the datagram reader limits new connections to two per turn, and refused connections use those turns too. That was not measured.
By reading, the SDK's POST to witnesses and its watches fail at gateways of version 4 without lowering a check, so clients are upgraded after the gateways. The new command paid through such gateways.

## Flaky tests

| Test | Cause |
| --- | --- |
| `TestFollowersChangeWithoutRestartAndCutOffGatewayIsNotReady` | It restarted all validators. If they had already made a block, they waited for an off-site gateway that it never started. They now start from their files. |
| `TestDatagramsSurviveLossReorderingAndAChangingAddress` | Its socket panicked if it was closed before its first datagram. |
| `TestResultAfterAStallPastTheEndOfAnEpochCausesNoRequest` | Not reproduced in 3,200 runs |
| `TestResultAfterAStallAndAnEpochChangeCausesNoConnection` | Unknown. It opened two connections once, beside about 20 other networks on its two cores, and not in 40 traced runs. |

Under that load, the three tests of disk budgets and the test of lossy datagrams also exceeded their minute.
