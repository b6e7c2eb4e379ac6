# Checking what a payer and a payee are promised

A model-written review of [payment keys](payment-keys.md), by a reviewer who wrote none of that code. All runs were on one shared machine of 32 cores,
so their durations are not measurements of speed.

## The promises

| Promise | Checked by | Result |
| --- | --- | --- |
| One key pays once and two keys never merge, on any hosts and disks | The fault test | Held |
| A final answer is true and never changes. Other content under a key is a conflict. | The fault test | Held |
| A rejection or a cancellation uses the key up, and `not_executed` means that no signing can execute | The fault test, commands | Held, except finding 5 |
| `settled` means that the payee has the money | The fault test | Held |
| Repeating `wallet send` with the flag that it prints is safe | Commands | Finding 4 |
| A batch pays each row once, an edited row is refused, and a finished file name is no success | Commands | Held |
| No row or column is silently dropped or misread | Earlier reproducers, 26 more files | Held |
| A payment costs at most its signed fee. The fee and the currency are shown first. | Commands, earlier reproducers | Held |
| A statement is complete for its period, or fails | Earlier reproducers, the fault test | Held |
| `wallet status` reports no payment that was not made to the wallet | Commands | Finding 3 |
| The upgrade loses nothing, no old key pays again, and an old wallet wakes and pays | Two upgrades | Held; its cost was finding 2 |
| A wallet that has reached one honest witness accepts no fork | Reading, a new test | Finding 1 |
| The public cannot read a stranger's balance | Reading only | No leak found; finding 6 |
| The browser pays a double tap once, and a tab shows only its own results | Reading, the tests of `web/` | Held |

## The fault test

[`TestProxiesPayEachKeyOnce`](../docs/internals/payment-keys.md#checking-it) runs 2 shards of 4 validators and 3 gateways, with a fee and epochs of 3 s, and three
proxies of one account. Each key goes to two proxies, at once or up to the whole run apart, and a third of the keys also to the third. A call repeats at its own proxy
until it is final or a conflict. Of the keys, 20% have one of two equal contents, 5% are overdrafts, 9% get other content in their second call, and 10% race with a
cancellation. Half of the payees are on the other shard. The faults are SIGKILL followed by the same disk, an empty one, or a backup of any age that was copied from a
running proxy. Each shard loses half of its stake for 3 s, which exceeds the proxies' timeout.

The checker reads the verified statements of the payer and of the 16 payees. It derives the one true final response of each key, and compares every field.

| Seed | Recent keys | Calls | Proxy faults | Epoch changes | Final responses | 409 | 202 | Failed connections | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 8,192 | 233,172 | 59 | 8 | 222,409 | 9,085 | 3,569 | 108,319 | 0 |
| 5 | 2,048 | 233,213 | 59 | 8 | 222,552 | 9,157 | 3,420 | 87,289 | 0 |
| 6 | 524,288 | 233,196 | 59 | 8 | 222,350 | 9,202 | 3,714 | 91,856 | 0 |

Each run has 100,000 keys, took 23 to 24 s, and follows the last fix. Seeds 1 to 3 passed with the same settings before finding 1 was fixed. No run failed.
The default size of 1,500 keys passed three times on 2 busy cores, in 17 to 23 s.

`make mutations` runs the default size with each of these bugs:

| Seeded bug | Reported as |
| --- | --- |
| The client signs its key count as the point although its index has the key | Two entries have one key |
| The proxy takes the reference for the key | The payer's entries are not one per key |
| Another amount counts as the same payment | A false response |
| The proxy answers 200 for `debited` | A false response |

The last was at first seeded in the light client. The devnet's own start-up check then failed, which showed nothing about this checker.
The test kills no validator or gateway, and has no lying gateway: the simulator and the tests of `client` have those.

The benchmark's history check was given two ledger bugs once, by hand: no check of the recent keys, and no check for a stale point. The tests in
`cmd/nalora-bench/keys_test.go` reported `EXACTLY-ONCE` and `FINALITY` as violated for both.

## Commands and upgrades

All 19 reproducers of the payment and client faults of version 1 pass. One case among them, the heading `Reference No.`, now passes only because its file name
is refused as finished, so that heading was paid separately. By hand: reruns, a file that was saved again with other columns, formats and references, lost state, next month's
payroll, and three hosts that were killed within one batch of 20,000 rows.

Version 1 wrote two networks, with a fee of 5, epochs of 4 s, 5,200 proxy keys of which 200 were in flight, two payrolls of one file name, and a payout that was killed halfway.
Their nodes were killed during a stall. After the changelog's steps, a proxy on an empty disk gave all 5,000 earlier results with the same ids, each payout row was paid once,
also from a backup of version 1, and wallets of version 1 woke, verified and paid.

| Upgrade | Payout rows | Keys in flight | Fees of `wallet upgrade` |
| --- | --- | --- | --- |
| At once, before the fix of finding 2 | 150,000 | Imported, and paid once when repeated | 16,583 |
| After 10 minutes, with the fix | 60,000 | Cancelled | 200, all for the proxy's keys |

Ten more upgrades followed a SIGKILL of all nodes of version 1 at a random time of a payout of 30,000 rows, to payees on both shards. Seven kills fell within the
payout. Every row was paid once, and no node logged an error. The logs do not show whether a kill left a block notarized and not final.

## Findings

1. **A fork was accepted although an honest witness had answered.** A source had to link its chain with the witness's later document, and could use hops. With a retired
   committee's keys it can sign a closing header that lists its false document and names a true successor. A witness of another shard proves only a document, so no evidence
   arose. The wallet saved the false document, whose end the fork had set in the future, and accepted its headers. Such a link is now strict, so that the documents' hashes bind it.
   That costs a strict chain, about 0.85 MB for 18 months, only when a gateway has proved a later epoch than the source's page.
2. **The upgrade was not free, as its documents said.** Imports are free up to the number of earlier entries, and a killed payout had 16,384 rows that were journaled and never executed.
   Rows that have expired unexecuted are no longer imported. An unexpired one can still execute, so it must be imported and still costs a fee; the changelog says so. Finishing
   those rows first would make their imports free, but an upgrade must not resume a payout that its user stopped.
3. **`wallet status` succeeded for a payee who got nothing.** Anyone can make a rejected overdraft or an import that names a payee of the same shard and any amount. The command printed
   that status, and exited with 0. A payee now finds only what has paid it.
4. **A pasted `--key` could be another key.** It was printed in Go's quoting, in which a shell expands `$5`. The repeat was then a second payment.
5. **The npm package called a paid transaction `not_executed`** if it had a nonce and another signing of it had executed. That is now limited to transactions of version 1.
6. The SDK's manual said that the payee does not receive the key's hash. It can read the debit by its id.

Not fixed, and found by reading except the last:

- Two state directories of version 1 that contradict each other cannot be reconciled. If they bound one key to two nonces, the first import decides and the second warns, so the
  key can read `not_executed` although the other nonce paid. If they bound two keys to one nonce and content, both keys keep that one result, without a warning.
- Equal files under two batch names, started at the same moment on two hosts, both pay. Their keys differ, and neither is yet on the ledger.
- A payout without its journal looks each used row up singly: 43 s for 92,000 imported rows at a load average near 80.

## Replaced tests

| Test | Verdict |
| --- | --- |
| Payout: power loss | Stricter: also empty and restored disks, and each fee counted once |
| Payout: insufficient balance | Stricter: includes fees |
| Payout: refused row | As strict: a row that moved to another key would be paid again from the empty disk |
| Payout: duplicates without a journal | As strict: it has another batch name, and `checks_test.go` covers the same name |
| `cli/pay_test.go`, `cli/proxy_test.go`, `spreadsheet_test.go` | As strict or stricter |
| `cli/wallet_test.go` | Had lost the repeat, the lookup and the `not_executed` of a chosen nonce. Restored. |
| `client/submit_test.go` | Had lost the expired transfer whose nonce another one uses. Restored. |
| `client/account_test.go`, `files_test.go`, `lightclient/result_test.go`, the proxy's tests | Only tests of deleted code are gone. The fault test covers what the key store's test did. |
| `web/test/devnet.js` | Stricter in three files. Had lost `exists` of an absent account. Restored. |
| The browser's evidence test, and the mock's closing hash | As strict. The mock now answers an open epoch at once, as the gateway does. |
| The chain's newer format and committed samples, the protocol version's quorum, the ledger's samples | As strict or stricter. The samples of version 1 are byte for byte the same. |
