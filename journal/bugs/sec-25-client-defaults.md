# SEC-25: defaults of the clients exposed secrets

**Found by** the list of the promises and limits of 48128eb.

| Default | Fix | Test |
| --- | --- | --- |
| The proxy's token was in the state directory, which the manual calls a cache | It is created beside the wallet file. An existing one stays in use, because its callers read it. | `TestProxyCreatesNoTokenInItsStateDirectory` |
| Wallet files were unencrypted | At a terminal, a new wallet asks for a passphrase. A program has nobody to ask, so it must pass `--passphrase-file`. | `TestNewWalletAsksForAPassphraseAtATerminal` |
| Read tokens could travel over plain HTTP | The SDK opens a plain connection only to a loopback or private address | `TestPlainHTTPReachesOnlyPrivateAddresses` |

**Remains.** The page stores its key and words unencrypted, and the npm package leaves plain HTTP to its host.
