# Requests, refunds, webhooks and proofs without a ledger change

A trial as a shop paid one order twice, underpaid another, and refunded 140 of a sale of 50. The fixes had to hold across hosts that share only a wallet file.

## One mechanism: numbered keys

The ledger executes one transaction per payment key. A series of keys, each signed only after the results of all earlier ones were verified, is therefore a log with compare-and-append,
which all hosts share. A conflict costs no fee and returns the winner's receipt, so the loser continues at once. Requests use the series for attempts, and refunds for the running total.

| Option | Why not |
| --- | --- |
| The refund ID as the key | It deduplicates, but two hosts with different IDs both pass the limit. |
| Sum the refunds in a statement first | The same race, and it reads the whole history. |
| A limit in the ledger | It needs a record per credit, and a plain transfer bypasses it anyway. |
| A request's hash without a salt | Reissuing an order would pay once, but a second coffee at the same price would be reported as paid. |
| The request's key chosen by the payee | The payee could probe or use up the payer's own keys. |

A rejected refund stays rejected, while a rejected request is tried again by the next scan. A back office acts on a final result, and a late duplicate must not then pay. A person who
scans again means it.

## The link

A query string in the style of BIP 21 is readable, but its `&` breaks in a shell, and its escapes are decoded twice in a proxy's path. Base32 needs no escapes and fits the alphanumeric
mode of a QR code, at 5.5 bits per 5. Since it shows no amount, the command and the proxy demand the amount from the caller.

The request carries a verified block time, so that the payee's search starts there whatever its clock says. The account's entry count would serve too, but shows customers the shop's volume.

## What the signature cannot show

An account's hash covers its key and its balance together, so no proof shows a stranger the current key. A payer can verify only the first key, from which the address derives.
Accepting any key would let anybody alter a request and sign it again. The first version asked the payer's consent for every other key, which would have trained the customers of each firm
that has rotated to give it. So a gateway now states whether the key is current. A lying gateway gains little, because the money still reaches the address that the payer sees. A leaf
that commits to the key separately would replace that statement with a proof.

## Webhooks

The ledger is already an ordered, durable queue, so the only state is a cursor. Starting at the newest entry would be the friendlier default, but then a lost state directory would skip
payments silently. Starting at the first one only repeats them. Batches would raise the rate, but their boundaries, and so their IDs, would differ after a restart.

## Proofs

One receipt suffices: a certified credit names the sender, and implies the debit. A chain from the genesis verifies offline, but retired keys could forge it. Asking a gateway for the
receipt again would fail once it is deleted. Every account read proves that a given header is an ancestor, even for an absent account, so the verifier reads a random address.

## Net positions

Joining each credit with its debit needs a table of everything in flight, and leaves a payment of a stalled shard with one side. A credit cannot fail, so the export derives it from the debit,
and only marks it as in flight. Each block's derived payments are checked against its local credits and outbox entries, so that a new kind of transfer fails the export instead of
missing from it. Formatting a payment's two rows takes 3.5 µs, half of it for the addresses.

## The floor of 50 ms

Once a block took about 10 ms, a payment, a paid request and a refund through the proxy all took 50 ms, and the command was as fast despite its start. Each call awaits a refresh of the key
index, and those were at least 50 ms apart. At 10 ms an account makes at most 100 such reads a second. `BenchmarkCheckout` on 2 shared cores, alternating, with each run's median:

| Through the proxy | 50 ms | 10 ms |
| --- | --- | --- |
| A payment after the previous one | 50.6, 51.0, 50.9 ms | 18.9, 10.4, 17.2 ms |
| Paying a request | 50.2, 57.6, 50.3 ms | 40.1, 23.1, 39.8 ms |
| A refund | 50.7, 47.3, 50.6 ms | 18.6, 11.1, 15.9 ms |
| 64 callers of 20 payments | 2.29, 2.30, 2.53 s | 2.08, 1.90, 1.95 s |

Why a request gains less is not known. It is measured just after the 64 callers.
