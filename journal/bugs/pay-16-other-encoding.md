# PAY-16: an idle proxy paid a key that another host had paid in another encoding

**Found by** an independent test of the clients at 48128eb.

**How it showed.** 15 s after an earlier proxy had settled `"invoice-1"` in quotes, a running proxy paid `invoice-1` again.

**Cause.** The check for other encodings used the key index as of the proxy's last payment.

**Fix.** Each check refreshes the index. An age limit of a few seconds would only have narrowed the window. Concurrent requests share a refresh, and one that a call waits for starts 50 ms after the previous one instead of 250 ms.
That put a balance read before every payment, and a read that had begun in a stall waited 30 s for a paused gateway after the stall had ended. It now asks the stale gateways again every 1.5 s while it waits (`TestSilentGatewayDoesNotDelayAReadAfterAStall`).

**Cost.** A payment of the proxy waits up to 50 ms and one or two more requests before it is signed. If no gateway responds within the timeout, the response is 503 and nothing is sent, where it was 202.

**Test.** `TestRunningProxyFindsAKeyThatAnotherHostPaidInAnotherEncoding` in `internal/cli`.
