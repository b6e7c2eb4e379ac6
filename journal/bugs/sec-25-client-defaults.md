# SEC-25: defaults of the clients exposed secrets

**Found by** the list of the promises and limits of 48128eb.

| Default | Fix | Test |
| --- | --- | --- |
| The proxy's token was in the state directory, which the manual calls a cache | It is created beside the wallet file. An existing one stays in use, because its callers read it. | `TestProxyCreatesNoTokenInItsStateDirectory` |
| Wallet files were unencrypted | At a terminal, a new wallet asks for a passphrase. A program has nobody to ask, so it must pass `--passphrase-file`. | `TestNewWalletAsksForAPassphraseAtATerminal` |
| Read tokens could travel over plain HTTP | The SDK opens a plain connection only to a loopback or private address | `TestPlainHTTPReachesOnlyPrivateAddresses` |
| The npm package sent read tokens to any `http` URL | `fetch` hides the address, so the URL's host must be a private address, or a name that public DNS does not serve | `TestPlainHTTPURLMustHaveAPrivateHost` |

**A wallet file that a script creates stays plain** (`TestKnownIssueScriptedWalletIsUnencrypted`). Encryption needs a secret, and without a terminal the command has none.

- A generated passphrase beside the file protects nothing. Anywhere else, a backup of the wallet file alone would lose the account.
- A refusal without `--passphrase-file` or `--encrypt=false` protects no key by itself. It stops every script that follows the released guides, and the setup of most of the bugs' reproducers.

**The page's key stays in the browser's profile,** for the same reason: the browser stores a wrapping key there too. Deleting the words after the backup would not help, because the profile also has the signing key, and a script
of the origin can use that to rotate the account's key. Only a passphrase or a passkey at each start would, which the page does not have.
