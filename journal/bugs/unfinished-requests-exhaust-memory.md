# Handshakes and headers exhausted a node's memory

**Found by** an independent test of the resource limits at 5ad260fc, with nodes under a limit of 1 GiB. 48128eb has all four faults. Each needs one address, and no key.

| Input | Cause | Fix | Test |
| --- | --- | --- | --- |
| 4,000 ClientHellos of 61 KB at the peer port | Each was parsed and held while it waited for its ticket check | A handshake may read 6 KiB, and have 8 ALPN names | `TestOversizedClientHelloGetsNoKeyExchange` |
| The same at the API | A handshake was charged only CPU time | Input outside of a handler is leased from a pool that sources share, beyond 1 KiB and an ordinary ClientHello. That may have 16 ALPN names. | `TestClientHelloWithTooManyProtocolsIsRefused`, `TestIncompleteHeadersOfOneSourceAreBounded` |
| 4,000 unfinished headers of 3,700 fields | net/http builds a map of 300 KB from each, before any budget | The same pool. A complete header may have 100 fields. | The latter, and `TestRequestWithTooManyFieldsIsRefused` |
| HTTP/2 requests that net/http refuses by itself, with a stream window of 0 | Its own handler blocks on the response, and no code of ours runs | [Streams are counted in the frames](../http2-stream-meter.md) | `TestBlockedStreamsDoNotExhaustAServer` |

**Cost.** Two more uncontended locks per read and per request. A request with over 100 header fields gets 431.
