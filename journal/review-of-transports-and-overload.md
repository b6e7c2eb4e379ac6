# Review of the phones' transports, the SYN filter and the backlog rule

It covers [the changes for the busiest shard](phones-on-the-busiest-shard.md), 4843f3db, 280892aa and 697ccf12. None loses data or gives a wrong answer.

## Fixed

The figures are a lane's simulated time until the dial that succeeds, in ms. A dead gateway drops all packets. They leave out an exchange's own fallback to HTTPS, which ends the first three cases after about 5.5 s or more.

| Case | Before d1270d93 | With it | 8ef539b1 |
| --- | --- | --- | --- |
| Blocked UDP, the second of two gateways is dead | 720 | 12,920 | 720 |
| Blocked UDP, the second and fourth of four | 720 | 12,920 | 1,160 |
| Blocked UDP, all but the first of four | 3,720 | 58,920 | 5,040 |
| No ticket, a round trip of 2 s (1.9 s in the last column), the first of four is dead | 500 | 8,000 | 500 |

- **Transports and gateways alternated in step,** so the live gateways got only datagrams. A gateway whose datagram is unanswered now gets the next dial.
- **The one stale dial that was kept was the dead gateway's.** Each dial now stays for 2 s. A longer unmeasured round trip beside a dead gateway still waits for the timeout to double.
  Both fixes send somewhat more SYNs under loss, and **the congestion experiment was not repeated.** The test of two open dials now allows younger ones.
- **A lost echo of the token delayed the credit by 1.6 to 2 s,** because the gateway's second request for the token postponed the poll. The echo is now repeated after a round trip and 200 ms.
- **The SYN filter of 128 sources takes 11,840 bytes** (`SO_MEMINFO`), and the kernel charges the old and the new one during a replacement. That exceeds the default of 20 KiB before Linux 6.9, so the limit is now 96. No such kernel was tested.

## Open

The backlog rule makes the next batch wait for the previous one's cost. In simulated time, with one slot and sources that flood batches of 4,096, 200 batches of 10 fared so:

| Gateway | One flooding source | Eight |
| --- | --- | --- |
| Idle, as in a stall | At most 1.4 ms | 4 ms |
| Four cores, never idle | 242 ms | 916 ms |
| One core, never idle | 972 ms | 1,462 ms, and 34 refused |

Charging in small turns would make one source's concurrent batches all time out. Small batches could use the queue of requests, but that needs the overload benchmark.

## Held

- **Trimmed certificates,** by reading. A closing header keeps its signatures. Chains, the archive, the off-site copy and peers read the chain and not a view, and a stall proof has no certificate.
  Two trimmed quorums still share a third of the stake. A light member that signed both may be missing from a client's copy.
- **SYN filter,** on loopback. While one address was refused, another connected in every attempt, and the filter ended 1.5 s after the refusals. Only accepted connections count, so a forged address limits no one.
  All users of a filtered address or /48 are dropped alike, including those of a proxy.
- **A fast clock** raises a wallet's wait behind a flood in the pool's model from 0.5 to 1.9 s, and in a slow shard from 1.2 to 2.3 s. That is within the tested 3 s, but beyond the clients' 1.5 s for a hedge.
- **`cancelFallback`,** by reading, acts only within 1.5 s and restarts no timeout. The window's regrowth keeps its test. 697ccf12 raised a test's hedge from 0.7 to 1.5 s, as it intends.
- **The benchmark's repeated payment,** by reading, keeps the row's scheduled time, and so understates no latency. The row counts as settled, and only `unverified_causes` shows that its payer saw a refusal. The refused transaction's ID is not recorded.
