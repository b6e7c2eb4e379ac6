# Changed checks of the benchmark in version 5

A reading of `internal/verification/benchmark/check`, `cmd/nalora-bench` and `scenarios/` from fc9d777 to bd2e5d6, by a model that did not write the changes. The verdicts are model-labelled.

| File | Change | Verdict |
| --- | --- | --- |
| `check.go`, `liveness.go`, `isolation.go` | A wait is undecided, not violated, if the row's own load process explains its excess. | The run still fails, and names the process. A load process that the SDK itself saturates can so turn a violation into an undecided fact, but not into a pass. |
| `exactly_once.go` | An unread balance is undecided. | The run still fails. |
| `exactly_once.go`, `ledger.go` | A final balance is compared with the history at its own block. | As strict together with `light_client.go`, which bounds that block's age, and with the channels' counts. |
| `exactly_once.go` | A credit is due only 3 s after its debit. | That row is undecided anyway. |
| `light_client.go` | An old header is undecided if its reader was paused for the excess. | The run still fails. |
| `liveness.go` | A first contact gets a fourth round trip, for the fee. | It is a new kind of client. The others keep three, although a returning phone needs one. |
| `queue.go` | The backlog counts a row from when it was sent. | A late load no longer enlarges the allowance before it has sent anything. |
| `threshold.go`, `stall-phones.toml` | A name and a comment | No change. By default its phones now have the mix of kinds, and its firms their own clients. |
| `check_test.go` | Each seeded fault also runs beside faulty load processes. "missing balance" moved to `load_faults_test.go`. | Stricter |
| `known_issues_test.go` | An undecided promise also counts as the issue's presence. | Stricter: a fix must now decide the promise. |
| `run_test.go` | None, but `ignoreUndecided` accepted every undecided fact. | **Weaker, and repaired.** With the new causes, an unread balance or a paused load would have passed every scenario test. `ignoreExplainedWaits` accepts only the two causes that existed before. |

A second reading, by another model, compared `ignoreExplainedWaits` with the promise's exceptions. **It excused more than they do.** One cause stood for a faulty gateway, a backlog and a phone's losses, so any scenario test accepted a wait beyond 3 s
that a backlog explained, and no exception covers a backlog. It also accepted a debit without a verified credit, which another check then failed anyway. The failover now has a cause of its own, and `ignoreFailovers` accepts only that: the promise is a shard's,
and a client needs time to leave a gateway that the test itself made faulty. Every test passed with it.

With a lost load process, the balances of the accounts that its rows name hold only within a range, and money that is lost within it goes unseen. The report counts those as `inexact_facts`.

## From 9a2fd93f to ff312ba2

| Check | Verdict of a second reader |
| --- | --- |
| The phones' load repeats a payment once after `fee_above_limit` (98896928) | **Weaker.** That refusal no longer leaves a transfer unsettled. It applies only to a first contact whose call outlasted the maximum age of a header, as the SDK documents. The record counts the refusal, and the latency includes both payments. |
| `readReport` in `run_test.go` | Stricter: it no longer replaces `1e999` before it parses the report. |
