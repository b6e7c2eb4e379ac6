# PAY-34: one unanswered request to a signer blocked the account

**Found by** an independent test of the clients at 48128eb.

**How it showed.** After a signer had ignored one request for a read token, no payment or balance of the account returned.

**Cause.** The key index asked for the token without a deadline, under a mutex for which other callers waited regardless of their contexts.

**Fix.** A token's signature and each repeated signing time out after 60 s. The wait for another caller's token ends with the context, and a cached token needs no wait. A command's `--timeout` also bounds its first request to the SSH agent.

**Cost.** None.

**Test.** `TestUnansweredSignatureRequestFailsOnlyOneCall` in `client`.

**In `pay` and `proxy`.** An independent test at 3628e0fc found that their `--timeout` did not bound that first request. It does now (`TestCommandsSignThroughAgent`).
