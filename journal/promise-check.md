# The independent promise check

## Problem

The benchmark's history check and the simulator come from the authors of the product, and share their assumptions. The independent
check is model-written, as the product is, but separately and from the documents. Its recorder and checker are not in this repository.
They use the public packages and commands, and nothing of `internal/`.

## Promises

Facts are those of the 35 recorded runs on `590f1db`. One rule failed, in one run: see finding 8.

| Promise | Checkable statement | Facts |
| --- | --- | --- |
| `FINALITY` | Each result from the SDK, the JSON API of any gateway or a lookup agrees with the ledger after SIGKILL of every node | 3,275,901 |
| | All gateways show one header per height, headers link to their parents, and closing headers name the next document | 445,323 |
| `EXACTLY-ONCE` | Each debit has one equal credit, and each credit one debit | 4,304,112 |
| | A nonce executes once, inside its window and never after it is void; what executes was sent, validly signed and unexpired | 1,471,277 each |
| | Fees, rejections and final balances equal a model; balances and bonds add up to the supply | 2,947,778; 35 |
| | `nalora pay` and `nalora proxy`, killed at random, pay each row and idempotency key once | 159,416 |
| `LIVENESS` | Certificates are at most 3 s apart while a quorum is running and connected, counted from process start. The longest gap was 2.4 s. | 62,082 |
| | Each valid transfer gets a final result; within 10 s if its shards have a quorum and a gateway (**612 failed**) | 1,265,332; 174,909 |
| `THRESHOLD` | Each certificate has more than 2/3 of the stake; no new block is certified in a period without a quorum | 65,293; 479 |
| `LIGHT-CLIENT` | An accepted balance equals the model at exactly its header, which is in the one history | 469,766 |
| | It is at most 10 s old or marked stale, and never older than what that client has verified | 234,883; 232,465 |
| `ISOLATION` | Between undisturbed shards, each transfer settles within 3 s. The slowest took 1.2 s. | 264,733 |
| Statements | Entries form a hash chain; periods, feeds and each gateway's statements are complete; each gateway finds each receipt | 2,967,199; 29,180; 45,354 |
| Privacy | Missing, forged, expired, narrow, foreign and revoked tokens get no account data, and valid ones do | 5,040 |
| Recovery | A restarted gateway answers no lower than a reachable validator was before it started | 484 |

A run also fails if a node exits by itself, is not ready 25 s after the last fault, or `nalora audit` fails.

## Method

- **Network.** `nalora genesis` creates 2 to 4 shards of 1, 3, 4, 5 or 7 validators and 3 gateways. Each node has its own network
  namespace, so a partition silently drops packets and TCP has to reconnect. The product's own fault rules leave connections open.
- **Clients.** Three SDK clients send 3 to 4,000 submissions/s, open-loop and skewed: transfers, overdrafts, retries, conflicts,
  expiries, bad signatures and nonce jumps. Wallets read balances, statements and feeds, also from the genesis and from stored checkpoints.
- **Faults**, drawn from a seed and overlapping, 726 in those runs: SIGKILL, SIGTERM, SIGSTOP and restart loops, of nodes, committees and all
  shards; cuts of nodes, single links, shards and clients; empty, old and `--restored` disks; flipped, truncated and deleted files; failing
  writes; twins; a gateway that alters, replays and withholds; stalls of 35 to 40 s followed by up to 100,000 transfers; epochs from 1 s, with
  faults at boundaries and key steps; key rotation; and turnover by the operators' commands. Most plans keep lost disks within the
  limits of `docs/operate/recovery.md`.
- **Checker.** It verifies certificates with `crypto/ed25519` and its own vote encoding, and replays statements against its own model. It uses
  the product's decoders. It caught each of 22 doctored records, with the expected rule.
- **Small thresholds.** A minute of load reaches no checkpoint or snapshot. So 8 of the 35 runs use a build with a checkpoint every 48
  blocks, a snapshot beyond 96 KiB of lag, and small segments and index files. One run of 150 s at 4,000/s uses the real thresholds.
- **Benchmark.** `nalora-bench run` ran `peak-small`, `stall-small` with each disk, `turnover-small`, `wake-small` and 20 new scenarios, with
  committees of 1 to 25, fees, traces of every kind and every fault type. A second checker, which caught 5 of 5 doctored histories, recomputed
  balances and latencies from their 1,525,554 rows. All 26 agree with that model. 25 exit with 0, and the other is finding 5. Under a fork by a retired quorum, 58 of 200
  wallets halted with evidence, and the rest verified their balance.

| Commit | Checked |
| --- | --- |
| `a1195fa` to `18169fa` | About 70 recorded runs and 27 benchmark runs, which gave the findings |
| `b3dd28d` | Everything: 34 recorded runs without a violation, and the 26 benchmark runs |
| `efc029b` | Everything again: 35 recorded runs without a violation, and the 26 benchmark runs |
| `bcc7b0d` | 16 recorded runs with lost disks, turnover and key steps. One gave finding 7. In another the audit reported a block that the check had damaged, as it should. |
| `590f1db` | Everything again, as above, with finding 8 |
| `1588ce5` | Three runs with turnover, without a violation. Its product code differs from `590f1db` only by the fix of finding 7. |

## Findings

No run showed a fork, a wrong balance, a changed result, or a lost or repeated payment.

| | Finding | Outcome |
| --- | --- | --- |
| 1 | An expired transfer ended as `refused`, never final, if its nonce was used again before the SDK proved the expiry | Fixed in `493a005` |
| 2 | A restarted gateway served a state 4 s old, because it took a source that was still catching up for the tip | Fixed in `51a6f2c` |
| 3 | The report counted transfers from senders that could not pay the fee as infinitely slow | Fixed in `bf6f336` |
| 4 | When all validators lost `data/`, the shard stalled for good although its gateways had the chain. The documents promised otherwise. | **Partly fixed** in `2f99082`: validators sync from a gateway. 2 of 6 runs since then still stalled, probably because a notarized block was on the wiped disks only. It is now a documented limit. |
| 5 | 34% returned with empty disks as another 33% died. The shard waited for that 33%, since complete vote logs held under 1/3, and the benchmark reports `LIVENESS` violated. | By design, and documented. It occurs in every run of that scenario. |
| 6 | With each gateway cut from some validators, five transfers took 10.6 s although one gateway worked. A gateway that reaches no leader accepts transfers that it cannot deliver. | **Open.** Seen in 1 of 5 runs of that plan. Certification was not affected. |
| 7 | A leaver that was killed just after its exit restarted with the role `member` and a missing key, although it could stop | Status output only. Fixed in `ea6ad51`. |
| 8 | With a shard isolated, one of its three gateways cut off and epochs of 1 s, clients got no result for up to 35 s while the shard certified | By design: a new epoch needs two witnesses, only one was left, and reads failed as `unconfirmed`. The check's rule is stricter than the documents, and was not changed. List more than three operators per shard for slack. |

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

## Not checked

- Power loss, clock skew and Byzantine validators other than twins. SIGKILL keeps unsynced writes. The simulator found liveness bugs in
  `b3dd28d` and `efc029b` that this check had passed; see `simulator.md`.
- That serving wallets does not slow agreement. Wallets and validators shared five cores, and `wake-small` raised the p99 by factors of
  1.3, 1.6 and 1.4 in three runs. That promise needs separate machines.
- Delay and loss in the recorded runs, whose kernel has no `netem`. The benchmark runs have region delays.
- Retention, TLS on gateways, and the WebAssembly client.
