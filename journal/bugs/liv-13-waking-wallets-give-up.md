# LIV-13: some wallets of a crowd got no balance

**Found by** a run of `wake-crowd.toml` at 48128eb on a busy machine.

**How it showed.** On a quiet machine of 32 cores every wallet gets its balance, also before the fix. The fault repeats with one shard of that scenario, 10,000 wallets and five cores for everything,
if `GOMAXPROCS` lets 6,000 to 8,000 wallets run at once.

**What gave up.** The query's timeout of 30 s and the witnesses' timeout of 10 s, although the wallet had verified a chain or had a confirmation by then. A balance that had aged during the catch-up was returned as stale.

**Why a wallet takes more CPU time than at faa490a.** With enough CPU time it needs 3.3 ms and three connections. A starved wallet has no result after 3 s, and since version 3 it then searches for the gateway list
at three gateways. The trace counted about 30,000 such requests for 10,000 wallets. Its hedges of the account read, which faa490a has too, add about three requests. We measured 1.26 to 1.4 times the CPU time of faa490a, and not twice.

**Fix.** A read that fails after a slow catch-up starts again while that catch-up advances, up to four rounds, and keeps the chain and the confirmations. The search waits 9 s if a gateway has accepted the connection,
and 21 s while gateways respond.

| Wallets at once | Build | Without a balance | CPU ms per wallet |
| --- | --- | --- | --- |
| 4,096 | faa490a; 48128eb; f144ee96 | 0; 0; 0 | 6.6; 9.2; 8.4 |
| 6,144 | faa490a; 48128eb; the fix before the rule of 9 s, twice | 0; 37; 0 and 3 | 7.8; 9.8; 9.0 and 9.7 |
| 8,192 | faa490a; e29bc12; the fix before the rule of 9 s | 1; 1,273; 8 | 11.4 for the last |

Each figure is one run. In the last row, a traced run showed that the wallets' process exceeded its limit of 20,000 open files.

**Failed attempts.** Postponing hedges and searches by the measured delay of `runtime.Gosched` gained little, because that delay misses starvation by other processes. The round trip of the dial did not help either:
the connection opens quickly, and the handshake is slow.

**A second attempt.** On six cores, the unchanged scenario gave every wallet its balance at c1dbce5f. In traces with 8,192 wallets at once, most errors were `too many open files`, which ended a read at once. A read now retries that.
Hedges and searches also wait for the process's own run queue, which [LIV-6](liv-6-combined-faults.md#the-tail) needed. With one shard, 72 wallets had no balance at df4fcc2a, 771 with only the second change, and 7 at 8fe9febe, in one run each.
Those 7 were not traced. `TestReadOutlastsALackOfFileDescriptors` shows the first change.

At 0772a86b, all 10,000 wallets of the unchanged scenario got their balance in three runs on six busy cores, the last after 43 to 48 s. Every promise held.

**What remains.** A wallet that verifies nothing within 30 s still gives up, and 22,000 requests for the list remain. The effect of a wake-up on transfers' p99 is unchanged.

**Cost.** A read can last four times `QueryTimeout`, unless its context ends earlier. A client whose gateways accept connections and never respond finds the new list after 9 s instead of 3 s.

**Tests.** `TestWakeUpOutlastsItsTimeoutsWhileItsCatchUpAdvances` and `TestSlowWitnessesAndSlowGatewaysStartNoSearch`.
