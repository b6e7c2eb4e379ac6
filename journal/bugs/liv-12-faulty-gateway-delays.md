# LIV-12: one faulty gateway delays a phone, a transfer or a feed

**Found by** reading the documents' own limits. **It is open.** Only the phone's delay was examined, and only on paper.

**Cause.** A phone has one connection in a stall. Until its stall proof expires, a gateway that withholds the result looks like one whose shard is still stalled.

| Option | Why not |
| --- | --- |
| A second held request, at another operator | It doubles the handshakes and held connections. At the planned rate a stall of 90 s then needs 18,000 per gateway, of 14,336. |
| Proofs that expire within 3 s | A full gateway would write over 7,000 reports a second, at about 100 µs each. Every backlog of over 3 s would also make all phones hedge, which is the collapse of [LIV-1](liv-1-phones-after-a-stall.md). |

The fix of LIV-1 lengthens this delay after a stall that outlasts its epoch. **Test.** `TestKnownIssueFaultyGatewayDelaysPhone`.
