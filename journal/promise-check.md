# The independent promise check

## Problem

The benchmark's history check and the simulator come from the authors of the product, and share their assumptions. The independent
check is model-written, as the product is, but separately and from the documents. Its recorder and checker are not in this repository.
They use the public packages and commands. Only the reader of vote logs, for diagnosis, uses `internal/`.

## Promises

Facts are those of the 54 recorded runs on `4b6e2bd`. Two rules failed, both in the run that repeats the seed of finding 8. The rule of 3 s allows
no extra time for large states or for several leaders that fail in a row, although the documents do.

| Promise | Checkable statement | Facts |
| --- | --- | --- |
| `FINALITY` | Each result from the SDK, the JSON API of any gateway or a lookup agrees with the ledger after SIGKILL of every node | 4,656,804 |
| | All gateways show one header per height, headers link to their parents, and closing headers name the next document | 778,429 |
| `EXACTLY-ONCE` | Each debit has one equal credit, and each credit one debit | 6,108,978 |
| | A nonce executes once, inside its window and never after it is void; what executes was sent, validly signed and unexpired | 2,088,445 each |
| | Fees, rejections and final balances equal a model; balances and bonds add up to the supply | 4,184,910; 54 |
| | `nalora pay` and `nalora proxy`, killed at random, pay each row and idempotency key once | 267,508 |
| | Equal payments of two clients that share a file allocator each execute once; without an allocator, `Pay` fails | 10,670 |
| `LIVENESS` | Certificates are at most 3 s apart while a quorum is running and connected, counted from process start. The longest gap was 1.8 s. | 109,620 |
| | Each valid transfer gets a final result; within 10 s if its shards have a quorum and a gateway (**590 failed**) | 1,746,163; 317,971 |
| | A transfer that a fault has delayed ends within 15 s of such service (**497 failed**) | 195,708 |
| | While one or two of three gateways reach no leader, they answer `PENDING`, and each transfer ends within 3 s. The slowest took 1.6 s. | 14; 24,432 |
| | After a partition between all shards since their first start, each transfer ends within 10 s. The slowest took 1.1 s. | 8,873 |
| | While carriers rotate for 90 s over source members of which 2 in 7 are dead, each transfer ends within 3 s. The slowest took 0.9 s. | 29,422 |
| `THRESHOLD` | Each certificate has more than 2/3 of the stake; no new block is certified in a period without a quorum | 114,013; 484 |
| `LIGHT-CLIENT` | An accepted balance equals the model at exactly its header, which is in the one history | 801,746 |
| | It is at most 10 s old or marked stale, and never older than what that client has verified | 400,873; 396,964 |
| `ISOLATION` | Between undisturbed shards, each transfer settles within 3 s. The slowest took 0.9 s. | 419,748 |
| Statements | Entries form a hash chain; periods, feeds and each gateway's statements are complete; each gateway finds each receipt | 4,233,259; 46,171; 54,748 |
| Privacy | Missing, forged, expired, narrow, foreign and revoked tokens get no account data, and valid ones do | 7,776 |
| Recovery | A restarted gateway answers no lower than a reachable validator was before it started | 656 |

A run also fails if a node exits by itself, is not ready 25 s after the last fault, or `nalora audit` fails.

## Method

- **Network.** `nalora genesis` creates 2 to 4 shards of 1, 3, 4, 5 or 7 validators and 3 gateways. Each node has its own network
  namespace, so a partition silently drops packets and TCP has to reconnect. The product's own fault rules leave connections open.
- **Clients.** Three SDK clients send 3 to 4,000 submissions/s, open-loop and skewed: transfers, overdrafts, retries, conflicts,
  expiries, bad signatures and nonce jumps. Wallets read balances, statements and feeds, also from the genesis and from stored checkpoints.
- **Faults**, drawn from a seed and overlapping, 835 in those runs: SIGKILL, SIGTERM, SIGSTOP and restart loops, of nodes, committees and all
  shards; cuts of nodes, single links, shards and clients; empty, old and `--restored` disks; flipped, truncated and deleted files; failing
  writes; twins; a gateway that alters, replays and withholds; stalls of 35 to 40 s followed by up to 100,000 transfers; epochs from 1 s, with
  faults at boundaries and key steps; key rotation; and turnover by the operators' commands. Most plans keep lost disks within the
  limits of `docs/operate/recovery.md`.
- **Targeted faults.** 35 times, a validator that the quorum needed lost its disk: 13 times with block sync, 15 with a state of 17 KB, which is a snapshot of one answer,
  and 7 with 10 MB. The longest gap in those runs was 1.4 s, and 1.9 s in two benchmark runs with added delays of 50 and 100 ms. 30 leaders were killed just after a write to
  their vote log, 25 of them in their own view; 16 of those views were not final 100 ms later. The longest gap was 1.1 s.
- **Checker.** It verifies certificates with `crypto/ed25519` and its own vote encoding, and replays statements against its own model. It uses
  the product's decoders. It caught each of 25 doctored records, with the expected rule.
- **Small thresholds.** A minute of load reaches no checkpoint or snapshot. So 11 of the 54 runs use a build with a checkpoint every 48
  blocks, a snapshot beyond 96 KiB of lag, and small segments and index files. One run of 150 s at 4,000/s uses the real thresholds.
- **Benchmark.** `nalora-bench run` ran `peak-small`, `stall-small` with each disk, `turnover-small`, `wake-small` and 22 other scenarios, with
  committees of 1 to 25, fees, traces of every kind and every fault type. A second checker, which caught 5 of 5 doctored histories, recomputed
  balances and latencies from their 1,540,449 rows. All 28 agree with that model. 27 exit with 0, and the other is finding 5. Under a fork by a retired quorum, 57 of 200
  wallets halted with evidence, and the rest verified their balance.

| Commit | Checked |
| --- | --- |
| `a1195fa` to `18169fa` | About 70 recorded runs and 27 benchmark runs, which gave the findings |
| `b3dd28d` | Everything: 34 recorded runs without a violation, and the 26 benchmark runs |
| `efc029b` | Everything again: 35 recorded runs without a violation, and the 26 benchmark runs |
| `bcc7b0d` | 16 recorded runs with lost disks, turnover and key steps. One gave finding 7. In another the audit reported a block that the check had damaged, as it should. |
| `590f1db` | Everything again: 35 recorded runs, one with finding 8, and the 26 benchmark runs |
| `1588ce5` | Three runs with turnover, without a violation. Its product code differs from `590f1db` only by the fix of finding 7. |
| `4b6e2bd` | Everything, with 17 new runs for the changes since `590f1db`: 52 recorded runs with new seeds and without a violation, the seeds of findings 6 and 8, and 28 benchmark runs. Seven short trials of the new plans passed before, and are not counted. `bca833a` has the same product code. |

## Findings

No run showed a fork, a wrong balance, a changed result, or a lost or repeated payment.

| | Finding | Outcome |
| --- | --- | --- |
| 1 | An expired transfer ended as `refused`, never final, if its nonce was used again before the SDK proved the expiry | Fixed in `493a005` |
| 2 | A restarted gateway served a state 4 s old, because it took a source that was still catching up for the tip | Fixed in `51a6f2c` |
| 3 | The report counted transfers from senders that could not pay the fee as infinitely slow | Fixed in `bf6f336` |
| 4 | When all validators lost `data/`, the shard stalled for good although its gateways had the chain. The documents promised otherwise. | **Partly fixed** in `2f99082`: validators sync from a gateway. The shard still stalls if a notarized block was on the wiped disks only, as in 7 of 28 wipes [below](#the-cause-of-finding-4). That is a documented limit. |
| 5 | 34% returned with empty disks as another 33% died. The shard waited for that 33%, since complete vote logs held under 1/3, and the benchmark reports `LIVENESS` violated. | By design, and documented. It occurs in every run of that scenario. |
| 6 | With each gateway cut from some validators, five transfers took 10.6 s although one gateway worked. A gateway that reaches no leader accepts transfers that it cannot deliver. | Fixed in `679b6a8`; see `undelivered-batches.md`. That plan passes with its failing seed and a new one, as do 8 cuts from all leaders. |
| 7 | A leaver that was killed just after its exit restarted with the role `member` and a missing key, although it could stop | Status output only. Fixed in `ea6ad51`. |
| 8 | With a shard isolated, one of its three gateways cut off and epochs of 1 s, clients got no result for up to 35 s while the shard certified | By design: a new epoch needs two witnesses, only one was left, and reads failed as `unconfirmed`. The same seed on `4b6e2bd` gives the same errors and waits of over 37 s. The check's rules are stricter than the documents, and were not changed. List more than three operators per shard for slack. |

### The cause of finding 4

Three runs, at 3, 400 and 2,000 submissions/s, killed a whole committee and moved every `data/` aside. About half of the kills were timed just after a vote, so
the share of stalls is not that of random crashes. Before each restart, the check compared the vote logs with the gateways' newest header.

| The vote logs held | Wipes | Outcome |
| --- | --- | --- |
| No certified block beyond the gateways' | 21 | The gateways had three more blocks within 2.2 s |
| A notarization of the next view, in one to four of the four logs | 7 | No block for 6 s, nor after another restart. Returning one validator's old `data/` resumed the shard each time. |

So the cause is confirmed. A leader extends the highest notarized block, and one vote log that holds its certificate is enough. No result changed in these runs.

## Wrong guesses

- The first rule for restarted gateways expected any height that had ever been committed. After a crash of the whole shard, only a node that
  is still down may hold the last block, so a gateway can answer one block lower. The rule now expects what a running validator has reported.
- A client seemed to need 17 s after a network outage. It was waiting for witnesses, as specified: other faults had removed most gateways, and the
  check's own proxy had no connection timeout. In three runs with that outage alone, results resumed within 2 s.
- Two paused validators died of SIGHUP at the moment that the shell which had started the run exited. Runs now have their own session ID.

## Replaced tests

| Test | Change | Judgement |
| --- | --- | --- |
| `TestRetryAfterIsHonored` | At most 8 requests instead of 7, and no gateway twice within its delay | Accepted. The count is looser by one, and 8 is what the documented rule gives. It fails in 3 of 3 runs if the delay is ignored or halved, or if every round visits every gateway. A delay 10% short fails 1 of 3 runs, in the old test on the old code too. |
| The simulator's check for malformed messages | It exempts sync messages that a Byzantine corrupter receives | Accepted. Malformed answers from honest nodes still fail 10 of 10 seeds. |
| `TestCatchUpProgressesWhenEveryAnswerIsLate` | 128 epochs instead of 2, since an answer spans 64 | Accepted. It fails if late answers are dropped. |
| `TestJoinerLogsWhyNoSourceHelps` | It corrupts every run of an answer | Accepted, with the same assertions. No test covered an invalid run before the last; `95951e4` adds one. |
| `TestReplacesSilentSourceMembers` | It follows the product's timeout from 1.5 s to 500 ms | Accepted. The deadline is stricter. It fails if the product waits three times or a fifth as long. |
| `TestWalletCommands` | One `invalid_token` instead of three, since equal errors are grouped | **Rejected.** It passed when the first such refusal ended a query. Since `bca833a` it requires three gateways' names, and fails then. |
| Snapshot tests of `chain` and `statesync` | They use the new requests, most with one part per answer; the relabelled part is now the older snapshot's first | Accepted. Of 11 mutations, the old and new tests catch the same 7. With the default answer size, only three tests fail, which need separate answers. |
| Fuzz targets for part requests, fetch messages and `Handle` | New message formats | Accepted. Each old seed has a successor, and there are more. |
| Fixtures of `client`, `gateway`, `relay`, `directory` and `web` | An explicit nonce allocator, and options that default to the old behaviour | Accepted. No assertion changed. Other edits only add cases. |

Of the four mutations that survived, one removed the check of a snapshot's documents root, for which `bca833a` adds a test. Two removed an fsync that saving the manifest
repeats. One ignored a chunk's error, and the restore still failed. `internal/simulation` has not changed since `590f1db`.

## Not checked

- Power loss, clock skew and Byzantine validators other than twins. SIGKILL keeps unsynced writes. The simulator found liveness bugs in
  `b3dd28d` and `efc029b` that this check had passed; see `simulator.md`.
- That serving wallets does not slow agreement. Wallets and validators shared five cores, and `wake-small` raised the p99 by factors of
  1.3, 1.6 and 1.4 in three earlier runs, and by 1.8 on `4b6e2bd`. That promise needs separate machines.
- Delay and loss in the recorded runs, whose kernel has no `netem`. The benchmark runs have region delays.
- Retention, TLS on gateways, and the WebAssembly client.
- The fixes of `node-review.md` and most of `client-review.md`, which need forged messages, colluding witnesses or a source member that withholds entries. Only their own tests cover them.
- Several leaders that crash in a row during their own turns, except by chance, and a needed validator's snapshot of more than 10 MB.

## The repeat after version 2's last fixes

This check was model-run, by a reviewer who wrote none of the product's code. It ran on `57dfb37`, and again with new seeds on `a51387f`, because the ledger's buffers and
the vote log's segments had changed meanwhile. `f4cae20`, which syncs the address cache's rename, came later and is not covered. The runs went one at a time on a shared machine
of 32 cores, at load averages of up to 41. No run was repeated.

**Method.** `nalora-bench run` ran six scenarios with `--set load.keyed_share=0.5 --set network.fee=1`. A separate script, which is not in this repository, recomputed `balances.csv` from
`history.csv`, and looked for an ID or a sender's nonce that settled twice, and for a transfer that was scheduled and debited within one period without a quorum. It takes those periods from the scenario's
schedule, and caught a duplicated row, a deleted row and a changed amount. A *wait* is the longest continuous part of a transfer's latency during which its shards had a quorum and, for a cross-shard transfer, were not isolated.

| Scenario | Commit | Seed | Transfers, all settled | Balances, all equal | Longest wait for the debit | For the final result | Longest certification gap |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `faults-small` | `57dfb37` | 9101 | 140,155 | 85,663 | 1.75 s | 2.22 s | 1.32 s |
| | `a51387f` | 9201 | 139,841 | 85,899 | 2.09 s | 2.34 s | 1.36 s |
| `stall-small` | `57dfb37` | 9103 | 119,874 | 81,309 | 0.63 s | 0.87 s | 0.28 s |
| | `a51387f` | 9203 | 119,728 | 81,097 | 0.65 s | 0.90 s | 0.28 s |
| `turnover-small` | `57dfb37` | 9104 | 139,905 | 85,952 | 0.55 s | 1.06 s | 0.37 s |
| | `a51387f` | 9204 | 139,525 | 85,706 | 0.37 s | 1.19 s | 0.26 s |
| `empty-disk` | `57dfb37` | 9105 | 117,262 | 109,602 | 0.55 s | 0.55 s | 0.48 s |
| | `a51387f` | 9205 | 116,686 | 108,852 | 0.55 s | 0.55 s | 0.46 s |
| `lie-small` | `57dfb37` | 9106 | 80,138 | 67,303 | 0.53 s | 4.02 s | 0.18 s |
| | `a51387f` | 9206 | 79,827 | 67,361 | 0.52 s | 2.08 s | 0.19 s |
| `wake-small` | `57dfb37` | 9107 | 78,924 | 66,854 | 0.25 s | 0.57 s | 0.24 s |
| | `a51387f` | 9207 | 79,726 | 67,387 | 0.23 s | 0.58 s | 0.17 s |

All 12 runs exited with 0, and the script found no violation. All 8,000 waking wallets verified their balances. The only error that a node logged was the twin's `duplicate_process`.

`TestProxiesPayEachKeyOnce` passed with 100,000 keys, 59 proxy faults and 11 epoch changes on each commit: seed 9102 with 233,397 calls, and seed 9202 with 233,319. A second script read both records. It found
no final response that changed, no ID under two keys, no result for other content, no false conflict and no settled overdraft.

**One test failed.** `web/test/package.js` ran once on `a51387f`, to review a replaced test. Its case "a payment that a slow clock signs is valid" got no `clockWarning`. The diagnosis is from reading only: `CheckClock` warns
only if the newest response of every gateway shows the offset, and the test's wallet reaches gateways before the clock is mocked. A gateway that is not asked again keeps an offset of 0. The warning changes no result,
and the assertion is older than `8d67270`. The expiry test that this commit replaced is as strict as before: it keeps every assertion, expires the payment by signing an earlier `valid_until`, and passed.

**Observations and limits.**

- With seed 9106, six cross-shard transfers took over 3 s. The slowest was scheduled 0.3 s after the gateways began to lie, and its credit was verified 3.9 s after its debit. That is within the documented allowance of 6 s for a lying gateway.
- 313 and 337 balance reads in `faults-small`, and 748 and 773 in `stall-small`, got no verified answer. That is expected of a stalled shard, but the output does not give their shards or times. No read failed in the other scenarios.
- The wake-up changed the same-shard p99 by factors of 0.97 and 1.52 in `wake-small`. Wallets shared the machine with validators, so this does not settle whether serving wallets slows agreement. `lie-small` has no facts for `ISOLATION`.
- Certificates' stake, agreement between nodes, certification gaps and the balances read under load rest on the benchmark's own check. Its loads had no invalid transfers. No run had power loss or Byzantine validators other than a twin.

The web test's failure was in the test: its wallet had compared the right clock with one gateway before the clock was set back. It now uses a wallet that has sent no request, with the same assertion, and passed 16 of 16 runs.

## The check of version 3

A model that wrote none of the product's code wrote a new recorder and checker from the requirements and the documents. They are not in this repository. The recorder uses the public
packages and the `nalora` command. The checker is a Python program that sees only the record. It caught each of 15 doctored records with the expected rule.

### Method

- **Network.** `nalora genesis` creates three shards of 7, 4 and 5 validators with 3 gateways each, a fee and an archive of two directories. Each node has its own network namespace, and a
  partition drops packets silently. Every process has a shifted clock, so that 00:00 UTC falls in the middle of the 120 s of load.
- **Clients.** Three SDK clients pay 400 times a second, open-loop and skewed, by key and by nonce, with concurrent repeats, conflicts, cancellations, overdrafts and repeats of old keys. New clients
  pay as phones do. Others read balances, statements and feeds. Two hosts run each `pay` batch at once, and are killed and wiped or restored.
- **Firms.** Four accounts are under 2 of 3 keys, and are offered more than their daily limit. Two of them pay through three proxies each on one operating key, which are killed, wiped and restored. The other two
  replace their keys under load. Each gets rival, repeated, altered and under-approved orders, changes of its limit, freezes and redemptions. The union issues money, and every resolution is submitted twice.
- **Faults**, seeded and overlapping, about 100 per run in two shards: SIGKILL of a minority, of a third, of the committee or of the whole shard, with current, empty, old, `--restored` and damaged disks; a second kill during
  recovery; SIGSTOP; partitions; isolation; damage to a running node; an absent or damaged copy of the archive. The third shard has no fault, and replaces 40% of its stake.
- **The final ledger** is read after a SIGKILL of every node, from each gateway alone. One of them has just lost its data.

| Profile | Differs by |
| --- | --- |
| `default` | The product's thresholds, epochs of 10 s and a disk budget of 128 MiB |
| `small` | A build with a day of 12 s, a checkpoint every 256 blocks and 2,048 resident accounts of 20,000. Epochs last 5 s, and the ledger remembers 4,096 keys. |
| `outage` | A budget of 20 MiB. One copy of the archive is absent for 75 s, so nodes reach the budget, and then the other copy is erased. |
| `large` | The product's thresholds, with 2.4 million accounts in one shard, which is therefore paged |

### Findings before the last fixes

There were 26 runs, from `fc5e6d4` to `3f31057`. None showed a fork, a wrong result or balance, a lost or repeated payment, a limit or a freeze that was exceeded, or a wrong supply.

| | Finding | Outcome |
| --- | --- | --- |
| 1 | A gateway read a damaged checkpoint, logged that it stops, and stayed alive without its event loop. The panic waited in a deferred call for tasks that end only with their context. Any panic on any node's loop did that, and printed nothing. | Fixed in `673072b` |
| 2 | All validators lost `data/` and took a snapshot from a gateway. They never got the header hashes, so no new gateway could verify the archive, and old statements depended on one disk. A node offered help with a gap only if it had the gap's next block, and with an archive a gap lacks only hashes. A retired validator could stop with the only copy for the same reason. | Fixed in `23735af` |
| 3 | During an outage of the archive, backfill and receipts filled a gateway's budget. It stopped following, and still deleted nothing when both copies were back: its window of recent blocks counts only the block log, which had stopped growing. | Fixed in `6a7902e`. On the kept disk the old build stays at 19.2 MiB, and the new one falls to 7.4 MiB. |
| 4 | With 2.4 million accounts in the genesis, a quorum that needs an empty disk resumed after 6.7 s and 10.4 s. Such a node builds the genesis state before it syncs, which is not the download that `LIVENESS` excepts. | **Not fixed.** It cost 2.5 to 4.4 µs per account, which would be under 1 s for a shard's 187,500. It is [1.1 µs since](paged-state.md#a-start-from-a-large-genesis). |
| 5 | A gateway exceeded a budget of 20 MiB by up to 0.9 MiB in three runs, for a few seconds. One was backfilling blocks after a snapshot, and one was rebuilding its log of payment keys. The backfill of blocks does not check the budget. | [Fixed](archive.md#writes-between-two-measurements) in `7bff5bb` |

The first 8 runs shared a disk and 32 cores with other jobs, at load averages of 137 to 221 and with fsyncs of up to 0.8 s. Seven of them missed a timing rule, with certification gaps of up to 11.5 s apart from finding 4,
and with waits of up to 9.7 s in the undisturbed shard. One gap of 9 s was examined: two members had lost their disks, and their first votes left over 3 s after their snapshots, probably behind a series of fsyncs. Those runs say nothing about the 3 s on a quiet machine, but they
suggest that a slow disk multiplies the time of such a recovery. The other 18 ran on tmpfs with a higher scheduling priority, and missed a timing rule only by finding 4.

Two changes to the checker followed its first runs. A transfer gets 5 s instead of 3 s from the SDK's call while a gateway is down, since the SDK may wait 2 s for that gateway. And the documented exit on a damaged checkpoint is no violation.

### Do the project's tests cover shared control?

Eleven bugs were seeded into the rules for quorums, limits and freezes, and each test ran once against each.

| Test | Caught | Missed |
| --- | --- | --- |
| The ledger's property test | 9 | An operating key that replaces its own key, and a change of keys that resets the day's count. Few of its runs got any account under a quorum, so a whole test had 1 to 5 rejections at the limit. |
| The same since `1e6dc76`, where most runs start with quorums | 11 | It has 77 to 113 such rejections. |
| The simulator, with 15 seeds that have firms | 7 | Those two, and both bugs of the day's boundary. Its clock never reaches midnight, and its firms never replace their keys. |

`TestExternalSharedControlWalkThrough` and `TestGeneratedClientPaysAndReadsStatement` pass.

### Earlier reproducers

| Reproducers | Result |
| --- | --- |
| 12 of 13 for payments, all 8 for operations, 3 of 4 for clients | Pass as written |
| A corrected row from another host | Its setup appends a row to a batch, which is now refused. The adapted script requires that a refused file pays nothing, and adds two cases that edit a paid row. It passes, and is as strict. |
| A port in `X-Forwarded-For` | Its control expects a default rate limit, which no longer exists. It passes unchanged otherwise with `client_requests_per_second` set. |
| The ceremony, the censored transfer, payouts under a retention, the clock warning, and the two comparisons of vector code | Pass with today's import paths and names, and the same assertions. Consensus has changed since seed 3635 failed, so `TestCeremonyTrials` is the stronger evidence. |
| The fork after two lost disks | Its setup fails, because a second process with one key is now refused. The repository's version lets those processes claim one instance. It passes, and finds the fork if a third may end a probe. |
| Header streams, silent connections, incomplete bodies, the proxy's timeouts, a faulty gateway, sparse nonces | Their faults are gone. With the faulty gateway, the honest p99 rose from 93 ms to at most 161 ms. |
| Idle feeds | 5,000 are served without a refusal. They still raise the gateway's CPU use from 0.30 to 0.67 cores. |
| Free overdrafts | The honest p99 rose from 73 ms to 213 ms under 83,000 rejections a second. At a fee of 0 these still fill the disk, as `nalora genesis` warns. |
| Account growth under 512 MiB | On `8abca4c` validators crashed in a loop. On `80491a5`, built without cgo, none exits, but other senders' p99 is up to 4.8 s. |
| The restart with 1,875,000 accounts | On `80491a5` and the shared disk the shard resumed in 1.1 s, but **`LIVENESS` failed** for 765 of 900,646 transfers. The longest wait for a result was 3.8 s. |

### The repeat after the last fixes

One command ran five recorded runs with new seeds and all reproducers on `14d445d`, at load averages of 86 to 151. No run was repeated. The table adds up the five runs, which had 533 faults
of nodes and the archive, 252 epoch changes and 322 freezes. The promises have the wording of the requirements.

| Promise | What was checked | Facts | Result |
| --- | --- | --- | --- |
| `FINALITY`: a transfer is saved once its shard certifies it with more than 2/3 of that epoch's committee stake. It is never reverted. | Each result of the SDK, each result of a proxy, and each verified receipt agrees with the final ledger | 354,357; 46,208; 494,738 | Held |
| `EXACTLY-ONCE`: a cross-shard transfer leaves the source once and is credited at the destination once. Nothing is lost or duplicated. | Each debit, also within a shard, has one equal credit, and each credit a debit | 383,210 | Held |
| `LIVENESS`: a shard with more than 2/3 of its stake online and connected certifies within 3 s. | Gaps between certificates, and each transfer's wait for its block, counted from process start | 27,001; 276,122 | **Violated in `large`** by finding 4: gaps of 4.0 and 4.9 s, and 1,253 transfers. In the other four runs the longest gap was 1.3 s, and the longest wait 1.6 s, or 3.6 s with a gateway down. |
| `THRESHOLD`: a shard without that stake refuses to certify and never lowers its threshold. | The stake of certificates, with `crypto/ed25519`, and periods without a quorum | 27,064; 119 | Held |
| `LIGHT-CLIENT`: a light client accepts a balance only with a proof that chains through signed stake documents to its last trusted epoch, and never accepts a conflicting history. | Each accepted balance equals the model at its header, which is in the one history | 40,524 | Held, with honest gateways only |
| `ISOLATION`: a stalled shard blocks no other shard. Serving wallets does not slow agreement. | A transfer within the undisturbed shard settles within 3 s, also during its turnover | 31,370 | The first sentence held, with at most 0.7 s. The second was not checked. |
| The ledger pays a name once, from any number of hosts and on any disk. | Payment keys and nonces, and the rows of `pay` | 420,583; 64,680 | Held |
| The limit covers the amounts and the fees of everything that the operating key signs, on all hosts together. | The day's sum after each entry, and the truth of each `daily_limit` | 96,197; 693 | Held |
| A frozen account receives money as before, and nothing leaves it, not even a fee. | Entries during a freeze | 3,883 | Held |
| An account's orders execute in the order of their nonce, and each number executes once. | Executed orders, which also had the quorum's approvals, and payments by the current operating key only | 1,490; 94,985 | Held |
| The supply is that of the genesis plus the union's issues minus its redemptions. | Executed resolutions, the sum of the balances, and `nalora audit` | 2,734; 5; 10 | Held |
| A gateway with an empty disk serves old history from the archive, and a node keeps to its budget. | Statements of gateways that lost or damaged their data, and sizes of data directories | 2,580; 6,318 | Held |
| Statements and feeds are complete. | Periods read under faults, and entries of feeds | 1,204; 103,970 | Held |

The longest wait for a verified result, while its shards had a quorum and two gateways, was 9.4 s against the checker's 10 s. It was not examined.

The reproducers gave the results above again, with these figures:

- **The restart with 1,875,000 accounts fails `LIVENESS` again**, also on tmpfs and with priority, for 2,299 of 900,646 transfers. The shard resumed in 0.9 s, but settled only 1,280, 6,682 and 12,288 of the offered 15,000 transfers in the first three
  seconds, and the longest wait was 4.3 s. A likely cause is that the restarted validators read each account's page from disk at its first use. It was [fixed later](paged-state.md#the-first-seconds-after-a-restart).
- Under account growth no validator exited, and other senders' p99 was up to 5.9 s.
- The honest p99 rose from 93 ms to 398 ms under the faulty gateway, and from 78 ms to 712 ms under free overdrafts. These two ran without priority on the loaded machine.

### Not checked

- Power loss, clock skew and Byzantine validators, including conflicting histories for `LIGHT-CLIENT`. Only the simulator and the benchmark cover them.
- That serving wallets does not slow agreement, delay and loss on links, TLS, S3 stores, encryption of the archive, the browser, and a retention.
- Committees of 25, and the union's rates.

## The check of stall reports and faster restarts

A model that wrote none of the code wrote another recorder, on the public packages and the `nalora` command, and a Python checker that sees only the record. Neither is in this repository. The checker caught 9 of 9 doctored records.

**Method.** Three runs of 120 s on `c610934`, with the seeds 7101 to 7103, shared 32 cores with other jobs at load averages of 15 to 29. Three shards had 7, 4 and 4 validators, 3 gateways and 40,656 accounts each, a fee and epochs of 5 s.
Two SDK clients sent 1,000 skewed payments a second, open-loop, by key and by nonce. The other client repeated, altered or cancelled a quarter of them at once. Each second had 100 new clients as phones, and 100 balance reads.
Two shards had 223 overlapping faults: SIGKILL of a minority, a third, the committee or the shard, with current, old and empty disks; SIGSTOP; killed gateways; and in each run a stall of 42 s with about 1,350 waiting phones.
The final ledger is each gateway's statements after a SIGKILL of every node. `nalora audit` of `7017dbc` accepted every chain, so the faster genesis gives the same hashes.

| Promise, as worded [above](#the-repeat-after-the-last-fixes) | What was checked | Facts | Result |
| --- | --- | --- | --- |
| `FINALITY` | Each result agrees with the final ledger; all gateways show one header per height | 485,147; 39,213 | Held |
| `EXACTLY-ONCE` | Each debit has one equal credit, across and within shards; balances add up to the supply | 128,825; 257,365; 3 | Held |
| The ledger pays a name once | Payment keys; nonces | 273,633; 119,720 | Held |
| `THRESHOLD` | Signatures and stake of certificates; periods without a quorum | 13,717; 64 | Held |
| `LIGHT-CLIENT` | A balance equals the model at its header; unless stale, it reflects all that its client has seen | 34,778; 31,507 | Held, with honest gateways |
| `LIVENESS` | Gaps between certificates; each transfer's wait for its block while all gateways run | 13,527; 483,411 | Held in 7102. **Failed** for one gap and 2,976 transfers in 7101 (up to 8.0 s), and for 17 transfers in 7103 (4.1 s). |
| `ISOLATION`, first sentence | A transfer within the undisturbed shard settles within 3 s | 107,944 | Held in 7102. **Failed** for 1,393 in 7101 (8.2 s) and 229 in 7103 (4.1 s). |

**The failures** follow the end of the stall, when one recorder process handles about 19,000 results and every waiting phone's catch-up. The evidence points to that process, but does not clear each transfer. In 7101 it logged a kill 4.3 s late,
and the gap of 4.2 s lies in that time without a quorum. For 7103 it also logged the gateways' clocks: around the stall's end the undisturbed shard's longest gap was 0.64 s, while the recorder read headers up to 3.0 s late.
A diagnostic run with the seed 7101 added a client in its own process, whose longest latency was 0.23 s against the recorder's 1.24 s. There one gateway could not restart, as its port was in use for an unknown reason, and 499 phones waited up to 3.06 s.
Waiting phones had their results 2.4 s and 6.8 s after the stall at the latest, and 14.4 s in 7101, whose shard was killed again meanwhile.

**A new client can read a balance that lacks a settled payment**, without the mark `stale` and within the documented 10 s. In 28 reads that payment had settled over 0.5 s before. Those examined came from a gateway that had just resumed from SIGSTOP, or followed a SIGKILL of the whole shard.
In a rehearsal on `7017dbc`, all three restarted gateways served the block before the last one that they had served, until the shard certified again. No block was lost, but the recorder took that for the final ledger, so it now requires a header from after the restart.
Rehearsals on 8 shared cores missed the 3 s too: waits of up to 4.2 s, and gaps of up to 5.2 s with 2.2 million accounts in a shard. They broke no other rule.

**Not checked:** Byzantine nodes and false stall reports, more than 12,288 held requests, partitions, power loss, TLS, the proxy, archives and disk budgets, turnover, committees of 25, and whether serving wallets slows agreement.

## The check of the smaller archive and the new relayers

This check is model-written, by a model that wrote none of the code since `2a1e118`. `nalora-bench run` recorded the clients. A separate script, which is not in this repository, read `history.csv` and
`balances.csv`, and caught 4 of 4 doctored records. It recomputes every balance, requires unique IDs and nonces and consecutive key numbers, and looks for results from a shard without a quorum.
Its *wait* is the longest time with a quorum before a debit or a credit, without the benchmark's allowances for backlogs and dead gateways.

Each shard had 7 validators, of which 3 never lead, and 3 gateways. There was a fee, and half of the transfers had payment keys. Other jobs shared the 12 cores, at load averages of 23 to 121.

| Scenario | Load and faults |
| --- | --- |
| Relayers | 3 shards at 4,000/s, 80% across shards. Kills with each kind of disk, pauses and cuts, mostly of non-leaders; a stall of 12 s; SIGKILL of a whole shard. |
| Turnover | The same load with some phones. Two shards each replace one leader and two non-leaders; a pause; an isolated shard. |
| Byzantine | 2 shards at 2,800/s. A leader and a non-leader with 33% and a gateway run every behavior; 28% of the other shard run three. |
| Archive | 2 shards at 9,000/s with budgets of 128 MiB. Empty and old disks, and SIGKILL of a whole shard. |

| Run | Commit | Seed | Busy CPU | Transfers, all settled | Longest wait | The benchmark's `LIVENESS` |
| --- | --- | --- | --- | --- | --- | --- |
| Relayers | `7b9eeb3` | 7701 | 72% | 281,209 | **3.08 s**, after the shard's SIGKILL | Held |
| Turnover | `7b9eeb3` | 7703 | 77% | 240,492 | 2.49 s | Held |
| Byzantine | `7b9eeb3` | 7704 | 76% | 293,949 | 1.55 s | Held |
| Archive | `7b9eeb3` | 7711 | 86% | 1,350,311 | **5.03 s** | **Violated** after the shard's SIGKILL |
| Archive | `2ab8e1f` | 7721 | 85% | 1,349,194 | **6.89 s** | **Violated** there, also by a gap of 3.4 s |
| Relayers | `2ab8e1f` | 7722 | 83% | 279,594 | **4.57 s** | **Violated** there. The script also found waits just over 3 s after the stall. |
| Turnover | `2ab8e1f` | 7723 | 86% | 239,886 | **3.26 s** | **Violated** for 2 credits. The median of their channel was then 1.35 s, and the cause is unknown. |
| Byzantine | `2ab8e1f` | 7724 | 80% | 294,022 | 1.29 s | Held |
| Archive, 1 shard at 4,500/s | `2ab8e1f` | 7725 | 44% | 674,249 | **23.5 s** | **Violated** by finding 2 |
| The same with 4 gateways | `2ab8e1f` | 7725 | 45% | 674,249 | 2.12 s | Held |
| Relayers, 2 shards at 3,000/s | `2ab8e1f` | 7726 | 52% | 210,114 | 1.53 s | Held |

`FINALITY`, `EXACTLY-ONCE`, `THRESHOLD`, `LIGHT-CLIENT`, the first sentence of `ISOLATION` and "the ledger pays a name once", as worded [above](#the-repeat-after-the-last-fixes), held in every run. No node exceeded its budget.
Certificates and the balances that were read under load rest on the benchmark's check alone.

The seed 7721 also violated `LIVENESS` on `2a1e118`, at 85% CPU. That shard resumed in 2.5 s against 3.4 s, and one pair of runs on shared cores cannot exclude a regression.
Of about 1,000 transfers that are repeated after the drain, 655 and 373 got no result within 10 s in the two large archive runs, and 267 on `2a1e118`. All got one in the runs with one shard.

| | Finding | Outcome |
| --- | --- | --- |
| 1 | An archived transfer with an altered recipient looked like another account with the same 3-byte prefix. The reader omitted the credit without an error, and so neither tried the intact copy nor repaired the first. It took 2 of 1,463 bit flips before compression. No flip in either object yielded a wrong receipt. | Fixed in `2ab8e1f`. Flips in an object of receipts hid an entry in 24 of 1,376 cases, as `Reader` documents, and none of those objects passed verification. |
| 2 | In a network of one shard with three gateways, one dead gateway stops a client's results at the next epoch boundary, until it returns. The shard keeps certifying. Short runs show the same without an archive, and on `2a1e118`. | **Not fixed.** It matches [finding 8](#findings): only one witness is left. A fourth gateway avoids it. |
| 3 | `TestPanicOnTheEventLoopDoesNotWaitForBackgroundWork` failed 5 of at most 400 runs, because the address cache was written while its directory was being removed | Fixed in `bfa0891`, with the same assertions |

| Changed test | Judgement |
| --- | --- |
| `client/single_stall_test.go` | Its exact counts allow one more request, for the third operator. Its time limits fell from 91 s to 2.2 s and from 28 s to 18 s. Accepted. |
| `TestBackfillOfBlocksWaitsForRoomInTheDiskBudget` | Was weaker: the snapshot's bytes counted during the wait, so the budget was no longer exactly one byte short. They are now reset before it. |
| `TestEveryKindOfEntryIsServedFromTheArchiveAlone` | Stricter: the same 18 links, and now all of the busy account's. |
| Tests of the pools, the heap, the relay's intervals, pacing and slow members | As strict or stricter |

**Not checked:** power loss, lying gateways, keys that are repeated from other hosts or with other content, committees of 25, and whether serving wallets slows agreement.
