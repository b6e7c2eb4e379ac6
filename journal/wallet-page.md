# Backups, amounts and history in the wallet page

## The backup

The page's key could not be exported, and clearing the site's data silently gave a new wallet. The options were compared on paper.

| Option | Why, or why not |
| --- | --- |
| **24 BIP-39 words that are the Ed25519 seed** | Every existing wallet file has such a seed, so it gets a backup without a key rotation. |
| 12 words and a derivation path | The derivation is one-way, so existing wallet files would have no words. |
| A downloaded wallet file | It is lost with the phone. |
| A 25th word for the shard | It has no checksum, and a wrong one shows an empty wallet. |

The words do not name the shard, so a restore reads the key's address on every shard. It asks for the address if it finds no account or several. The same search finds the shard of
a key from an earlier page, which stored none. A restore never deletes the key that it replaces.

The words are stored beside the key, so that they can be shown again. That gives up the unexportable key, whose protection was small: a script in the page could already sign any payment.

## Amounts

`1,000` is a thousand to some people and one to others. Refusing it annoys most payers, and always reading it as a thousand can pay a thousand times too much. It is accepted only if
the currency's decimals and the browser's language agree. A payment link counts minor units, and ends with the network's ID, so that a link that a messenger cut short is refused.

## History

The ledger's entries and the browser's intents overlap. They are matched by the hash of the payment key, because a pending intent does not know which signing executed.
A payment from another device reads "Sent" and not "Paid", because its entry proves the debit and not the credit.

## A wrong test

The test of an expired payment failed on two cores: the payment was paid. We suspected the new payment path of signing again with a later deadline. The cause was the test, which blocked
submissions with the browser driver's routes. Chromium sends intercepted requests when their document unloads. In a trial that only blocked, navigated away and read the payee's balance, 14 of 24
payments escaped. The old path retried so seldom that this had not shown. Those tests now block inside the document, and assert the same results.
