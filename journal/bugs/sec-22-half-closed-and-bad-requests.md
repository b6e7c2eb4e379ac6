# SEC-22, in part: Half-closed and bad requests lacked their response

**Found by** an independent test of the gateway at 48128eb.

| Request | Got | Cause | Fix |
| --- | --- | --- | --- |
| A single transfer whose client closes its direction | An empty response | `net/http` cancels a request at the end of the input | On cleartext HTTP/1 it waits for 3 s more, and then gets `PENDING`. An immediate `PENDING` would never end, since the repeat is cancelled too. |
| Too large, through nginx | Status 502 | The connection was reset while nginx still wrote | The gateway discards up to 4 MiB for up to 250 ms before it refuses |
| A unary message just over 2 MiB, with too many fields, or that does not decode | No refusal | Connect responds before any interceptor runs | The codec leaves its error in the message, for an interceptor |
| 4,097 credit queries | `MALFORMED` | All decoding errors were alike | An exceeded length is `TOO_LARGE` |

**Cost.** Behind a cleartext proxy, a single request whose client has disconnected holds its memory for up to 3 s more. A half-closed RPC is still cancelled, with an error.

**Tests.** `TestHalfClosedRequestGetsItsReceipt` and `TestBadRequestsGetTheirRefusals` replace the expected failures. Only the finder's script runs nginx.
