# PAY-19: one gateway made a wallet confirm an unrecorded key

**Found by** an independent test of the clients at 48128eb.

**How it showed.** With one gateway that skipped the check of the token, `wallet balance` and `wallet restore --address` succeeded for a key that the account does not have.

**Cause.** Only gateways compared the token's key with the account.

**Fix.** The light client compares it with the verified account, also under a stale header, and treats a mismatch as that gateway's error.

**Cost.** None.

**Test.** `TestGatewayCannotConfirmAnUnrecordedKey` in `lightclient`.
