# One frozen gateway blocked the resumption of a payout of version 1 for minutes

- **Found by** an independent test of payouts at df4fcc2. 48128eb has it too.
- **Cause:** each imported row's nonce was looked up. An unused one has no receipt, so each query waited for the frozen gateway, 256 at a time.
- **Fix:** a nonce that a verified balance shows as unused is not looked up. If it executes meanwhile, sending the row returns that result.
- **Remains:** a single lookup of an unused key, such as `wallet status --key`, still waits for every gateway, up to its timeout.
- **Test:** `TestLookupOfUnusedImportsDoesNotWaitForAFrozenGateway`.
