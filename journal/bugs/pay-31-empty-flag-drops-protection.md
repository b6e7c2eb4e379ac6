# An empty flag turned off the protection that it requested

- **Found by:** an independent test of the clients at 48128eb.
- **Symptom:** an unset variable gave an unencrypted wallet, no recovery key, or a proxy that could pay. A proxy with a real delegation also relayed signed transactions.
- **Cause:** that of [the empty delegation](pay-30-empty-delegation.md). The route for signed transactions bypassed the account, which is what knows of the delegation.
- **Fix:** empty values are refused, and that route responds with 403.
- **Cost:** none beyond that of the empty delegation.
- **Tests:** `TestEveryFlagRefusesEmptyValue`, `TestProxyWithDelegationRefusesSignedTransactions`.
