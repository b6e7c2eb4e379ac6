# Safe defaults of the wallets

## Keys

| Problem | Options | Choice |
| --- | --- | --- |
| A script's `wallet new` wrote a plaintext key. | A generated passphrase beside the file protects nothing. An operating system's keyring is absent on servers. | Refuse without a passphrase. `NALORA_ENCRYPT=false` is the one-line step for scripts. |
| The page stored its words, and an exportable key. | A password for every start was not built. Words under a non-extractable key can still be read by any script of the origin. | Encrypt them only until the backup check, and then erase them. Migration erases nothing, because those owners were never told. |

## Requests on the page

The page showed the newest credit as the request's payment. Matching the amount alone cannot tell two customers apart, so every request has a reference, a random one if need be.
The request is stored with the last sequence number that was checked, and every later entry is read, not only the 20 on the screen. A request made offline gets its block time later, from the
local time that has passed. Taking the time of the first balance after the outage, as before, missed a payment made during it. A pure lower bound failed the
opposite test: a credit from 0.1 s before the request paid it. The local clock now decides within 3 s above that bound.

## Checking a recipient

`GetAccount` needs the account's own token, so the check needed a new call. A Merkle proof per address would be an estimated 80 MB for 100,000 recipients, and would show their neighbors.
`FindAccounts` therefore returns one unproved byte each. A false one suppresses or adds a warning, and never changes a payment. 100,000 addresses on two shards took 62 ms in one run on a local devnet.

## Phones

`gobind` skips every method with a context, a `uint64` or an array. The logic of the WebAssembly module moved to `internal/sdk/appwallet`, whose results have only types that it supports, and
`mobile` redeclares those types instead of copying them. With requests and refunds, the compressed module grew from 1,160,328 to 1,202,840 bytes.
