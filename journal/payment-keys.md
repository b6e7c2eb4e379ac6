# Payment keys

## The problem

At 1753165 a payment's identity was a nonce from a counter on the payer's disk. Scripts against a devnet showed what follows from that:

- Two proxies on one account answered `settled` for 12 keys, and the payee got 8 payments. Both counters returned the same nonces, and equal
  content under one nonce counted as one payment.
- One key paid twice on a standby, on a fresh disk and after a restore, because the binding of key to nonce was on the lost disk.
- An expiry was reported as a final `not_executed`, although the documented reaction was to sign the same nonce again.
- 262,144 refused requests moved the counter beyond the ledger's window, and locked the account out.

The documentation warned about each. No change to the client can fix them: two hosts that share only a signing key cannot agree on a counter.

## Where the keys are remembered

| Option | Verdict |
| --- | --- |
| Derive the nonce from a hash of the key | Not built. Nonces are a sliding window of 262,144, so hashes would void each other, and an unbounded set of nonces is the next option. |
| Validators keep every key on disk, behind a filter | Not built. A random Pebble put costs 7.7 µs, about as much as a whole transfer, so it would halve a shard. The state, and with it every snapshot, would grow by 2 GB a day per shard at the union's peak. |
| Gateways answer "is this key used?" | Not built. One lying gateway would cause a second payment. |
| Validators keep a bounded set of recent keys, and the payer signs how far it has checked the older ones | Chosen. [recent-keys.md](recent-keys.md) has the validators' cost, and [key-history.md](key-history.md) the payer's. |

## Keyed transactions have no nonce

The first sketch kept the nonce beside the key, and let the client retry on a collision. With two active proxies nearly every nonce would collide,
or each proxy would need a random range, and sparse nonces double a validator's CPU. But the key and the point already stop every replay: a
transaction's own key is later than its point, so it is either still recent, or forgotten and the point is stale. The nonce is not needed.

Programs read `nonce` from results and look payments up by it, and payees' receipts have that field. Three ways to fill it:

| Option | Verdict |
| --- | --- |
| 0 | Breaks those programs. |
| The highest used nonce plus 1 | Takes nonces that an offline signer of the same account has already chosen. |
| 10^12 plus the key's number | Chosen. It is unique, fits a double and a spreadsheet cell, and the receipt needs no separate field for the key's number. It costs 3 bytes per receipt. |

## Point 0 is always true

A repeat of a paid key first needed a lookup, one request and one proof each. But signing with point 0 claims nothing, cannot execute once the key
is used, and is answered with the receipt in the ordinary batches. So a repeat takes the same path as a new payment, and settlement has one path.

## Generated keys

A random key cannot be in the history, so a phone needs only the account's key count. The first interface generated the key without I/O and read the
count at signing. That is wrong: the key may be shown, and paid from another host, before the count is read, and the point would then cover it.
`GenerateKey` takes the count first. `TestGatewaysThatHideAReceiptCannotMakeAKeyPayAgain` has that order of events.

## Expiry

The client used to prove an expiry from the sender's state. That proves only that one signing is dead, and it was reported as the payment's result.
The proof is gone, with its retry loop. An expiry is `refused`, and only a cancellation is final. Signing again needs no proof, since it is always safe.

## The nonce allocators are removed

Keeping them would have kept documented programs compiling, and kept their faults: a restored counter still merges equal payments. A compile
error leads the programmer to the changelog, where the change is to delete the reservation and pass the record's ID. `Payment.Nonce` stays, for
payments that were pending at the upgrade and for offline signers.

## Keys from before the upgrade

| Option | Verdict |
| --- | --- |
| Keep reading the old database | An empty disk pays again. |
| Cancel every old key | A paid key would be answered with `not_executed`, and the firm would pay under a new one. |
| Record key and nonce | If another payment took the nonce, a lookup by key would report that payment as this one. |
| Record key, nonce and content | Chosen. It needs no lookup at import, so it runs at the speed of payments. |

An import that paid the fee would charge a firm for its whole history a second time, and a free one would be free storage. So an import is free while
the account has fewer keys than entries without a key, each of which was paid for.

## Speed

`BenchmarkOneAccountPayments`, six alternating runs on two 8-core machines. The p99 of two active proxies was 1.21, 0.93, 1.00, 0.95, 1.03 and 1.10 times
that of one: they share no counter, so nothing collides. The SDK's documented pattern had been a file sync per nonce, at 530 payments/s. It is now concurrent
calls of `Pay`, at 23,661 to 43,296/s, against 15,749 to 21,063/s through a proxy.
