# A payment failed at once while every gateway was an epoch behind the client

- **Found by** a lead from a test of rollbacks.
- **Cause:** the read of the fee failed with `ErrRetired`, and only an unreachable gateway counted as an outage.
- **Fix:** `IsOutage` includes gateways that are behind the client, so the payment waits for them until its context ends.
- **Cost:** a wallet that has verified an abandoned branch reports that at its timeout, and not at once.
- **Test:** `TestPaymentOutlastsGatewaysThatAreAnEpochBehind`.
