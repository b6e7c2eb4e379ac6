# Figures of earlier builds

This was the performance page until the fleet ran version 5. It has the methods and the worse runs of figures that the manual no longer states.

## Method

Load is open-loop and skewed, and latency runs from the scheduled send time to the client's own verification of the receipt. Every validator verifies every signature and executes every
transfer, with TLS and fsync on. The machines are shared AMD EPYC virtual machines whose speeds differ by up to a factor of 2, so only figures from the same machines can be compared. A cell lists each run.
[Results on separate machines](earlier-fleet-figures.md) covers the whole network. After the roofline, figures that name no commit and involve neither payment keys, phones nor floods are of 1753165.

## Throughput and latency

Each of a shard's 25 validators has its own one-core machine, whose traffic passes through a tunnel on the same core. Three gateways per shard have four cores each, and the load has 16 to 24.
The scenario is `realistic-shard.toml`, run on [several machines](../docs/operate/benchmarking.md#several-machines). Runs at saturation last 12 to 15 s, including the slower first second, and the rows of one group of machines ran alternately.
Group A includes processors without AVX-512.

| Machines | Case | Commit | Offered per second | Settled per second | Largest validator, MiB |
| --- | --- | --- | --- | --- | --- |
| A | **One shard**† | 30ef665 | 170,000 | **61,595; 67,880; 49,607** | 398; 374; 309 |
| A | Version 1 with `shard-capacity.toml`, without fees, keys or client TLS† | 1753165 | 170,000 | 43,597; 46,521; 47,973 | 262; 257; 283 |
| B | **One shard**† | 804c573 | 150,000 | **102,370; 112,256; 115,981** | |
| C | One shard† | 697aa6e, [patched](saturation.md) | 130,000 | 109,596; 112,899; 92,622 | 569; 560; 343 |
| C | **Two shards together**, with twice the accounts and a third of the transfers crossing | The same | 190,000 | **170,692†; 154,561†; 163,741** | 671; 623; 621 |

By the medians, a shard settles 1.32 times what version 1 does, in 1.43 times the memory. The next rows are single runs of 30ef665 on machines A. They precede the leader's [wait for full blocks](../docs/internals/timing.md#the-normal-path), which gained
about 10% under slow leaders.

| Case | Result |
| --- | --- |
| 25,000/s for 15 s | p99 of 297 ms, under a leader whose machine had no idle time |
| 100,000/s for 60 s† | 42,490/s settled, and 28,000/s in the worst 2 s. The leaders were slower than their quorum for most of the run. |
| The first four leaders are killed at 46,000/s | No gap above 279 ms. The p99 of the whole run was 1,584 ms, from a backlog that had formed before the fault. |

† The run ended before the backlog had drained or all final balances were read, so the [promise check](../docs/operate/benchmarking.md#what-is-checked) could not pass. All other runs passed.

## One machine

```sh
go run ./cmd/nalora-bench run scenarios/realistic-shard.toml --set load.rate=125000 --set duration=10s --output output/capacity
```

The machine has 32 Zen 3 cores, without AVX-512. Each validator has its own cores, and three gateways and the load generator share the rest. The build is 87cefef, and the cases ran alternately with three seeds.
Runs last 10 s with 25 validators and 6 s with four, including the slower first second. Runs of one build can differ by 40% on such a machine.

| Case | Offered per second | Settled per second | A validator, µs per transfer | Largest validator, MiB |
| --- | --- | --- | --- | --- |
| **25 validators**† | 125,000 | **83,057; 90,865; 70,474** | 11.6; 10.8; 12.6 | 376; 410; 339 |
| Version 1 (1753165) with `shard-capacity.toml`† | 125,000 | 56,526; 66,773; 66,473 | 16.8; 14.3; 14.2 | 252; 274; 268 |
| 4 validators† | 150,000 | 104,512; 108,209; 112,541 | 9.3; 9.0; 8.7 | 346; 331; 332 |
| 4 validators with four cores each | 290,000 | 251,988; 247,419; 250,558 | 10.5; 10.9; 10.7 | 368; 371; 393 |

By the medians, a shard settles 1.25 times what version 1 does, in 1.4 times the memory. Four cores give 2.3 times the rate of one. The gateways' event loops and the load generator are then the limits.

On another 32-core AMD EPYC machine, 4edd273 settles 94,398, 95,102 and 94,392 of 170,000 offered per second, and its largest validator takes 358 to 490 MiB. At 80,000/s its p99 is 311, 407 and 412 ms. Every promise held in those runs.

Version 4 writes each block twice, its votes wait for both copies, and a gateway's window follows the shard's rate. The other figures on this page predate that.
These runs alternated on one 32-core AMD EPYC virtual machine with one disk, which ran nothing else but shared its host.
They used the command above, and `load.rate=25000` for 8 s. Every transfer settled.

| Build | Settled per second of 125,000 | p99 of that backlog, s | p50 at 25,000/s, ms | p99 at 25,000/s, ms |
| --- | --- | --- | --- | --- |
| Version 3 (48128eb) | 80,383; 87,423; 91,438 | 7.4; 6.8; 5.3 | 63; 58; 59 | 157; 107; 107 |
| Version 4 (21a1239) | 82,542; 77,905; 79,759 | 9.8; 6.3; 12.0 | 67; 71; 68 | 123; 123; 114 |

By the medians, version 4 settles 9% less. The same comparison with d20c3e4 gave 13%.

Version 5 settles 22% more than version 4. These runs alternated on 32 Zen 3 cores, with `load.rate=170000` for 6 s†, one client for all firms, and the data on a tmpfs.

| Build | Settled per second | A validator, µs per transfer |
| --- | --- | --- |
| Version 4 (fc9d777) | 57,108; 86,719; 83,911 | 15.2; 10.9; 11.3 |
| Version 5 (6b12ebce) | 102,727; 100,952; 106,383 | 9.0; 8.7; 8.4 |

Alone on that machine, without TLS, gateways or other members (`BenchmarkCapacity`), that build settles 209,000 to 213,000/s on one core, 575,000 to 614,000 on four, and 748,000 to 831,000 on eight.

In `large-firm.toml`, whose two shards of 25 validators share the cores, one firm sends 60,000 transfers/s with 90% across shards at a cross-shard p99 of 395 ms. One firm receives as much at 910 ms.
Each is one run of 8 s at a2b37be.

Seven validators that were offered 130,000/s for 26 s† settled 76,000/s after the first second, and 89% of that in the worst 2 s. Their nodes wrote about 320 MiB/s to one disk. With 13 or 14 validators on that disk,
the rate fell by a quarter to a half after 14 s, [probably at the disk's limit](one-machine.md#long-overload).

## Against CometBFT

On one 32-core Zen 3 machine, a shard of commit 5d80371 keeps its p99 within 1 s at 80,000 transfers/s, and a tuned CometBFT 0.40.1 at 14,000. The ratio of 5.7 misses the target of 8.
The two ran alternately for 10 s per rate, and Nalora held every promise. [The comparison](../benchmarks/cometbft/README.md) has the commands, and lists the work that CometBFT's application leaves out.

| System | Offered per second | Settled per second | p99, ms |
| --- | --- | --- | --- |
| Nalora, `realistic-shard.toml` | **80,000** | 77,918; 76,809; 77,289 | 606; 629; 522 |
| | 90,000 | 78,881; 78,410; 77,453 | 1,433; 1,548; 1,619 |
| | 100,000 | 85,161; 90,071; 79,481 | 1,885; 1,248; 2,488 |
| CometBFT | 12,000 | 10,922; 12,012; 12,024 | 2,771 in the machine's first run; 646; 634 |
| | **14,000** | 14,138; 13,952; 14,030 | 747; 717; 748 |
| | 16,000 | 15,511; 15,683; 15,931 | 1,355; 959; 964 |
| | 18,000 | 16,707; 17,293; 17,211 | 2,041; 1,551; 1,537 |

## Roofline

This is the time of a validator's whole machine per transfer that its shard settles, from `perf record -a` on every validator during one run of f0fa579 per column.

| Part | One shard at 94,250/s, µs | Two shards at 68,082/s each, µs |
| --- | --- | --- |
| Execution, receipts and the Merkle tree | 2.4 | 2.5 |
| Signatures of transfers | 1.4 | 1.4 |
| Decoding and hashing batches | 0.7 | 0.7 |
| Decoding and verifying slices | 0 | 0.3 |
| Logs, commits and checkpoints | 0.7 | 1.2 |
| TLS and sockets | 0.8 | 1.3 |
| The tunnel and kernel threads | 1.4 | 1.9 |
| Feeds, and sync of trailing validators | 0.1 | 0.7 |
| Consensus, garbage collection and the rest | 0.9 | 1.3 |
| Idle | 2.3 | 3.3 |

Without idle time the average of those machines would allow 120,000/s in one shard, and 88,000/s with a third crossing. A shard runs at the speed of its leader or of its slowest necessary voter, so the faster machines wait.

## Ten times the accounts

In these runs the quorum of four validators depends on one that has just started. They ran on an idle machine with 32 AMD EPYC cores, three times each, and did not read the final balances.
Times count from the start of the process.

| Fault | Cores per validator | The shard resumes after | `LIVENESS` |
| --- | --- | --- | --- |
| Two validators restart after 48 s, with 1,875,000 accounts and 15,000 transfers/s | 1 | 0.58, 0.64 and 0.82 s | Held. The longest waits were 1.9, 2.1 and 2.2 s. |
| One validator is down and another loses its data, with 2.4 million accounts in the genesis and 400 transfers/s | 1 | 2.66, 2.74 and 3.11 s | **Violated in one run** |
| The same, with a slightly slower build of the genesis state | 4 | 2.01, 2.01 and 2.29 s | Held |

`scenarios/large-restart.toml` and `scenarios/large-genesis.toml` describe them. The second fault's time is almost all the hashing of the genesis state, and grows with its accounts.

With 12.5 million accounts at 100,000 transfers/s, these are single runs on an idle machine with 32 AMD EPYC cores without AVX-512. Each node has four cores, and its data on a tmpfs.

| Scenario and commit | Measure | Result |
| --- | --- | --- |
| `national-catch-up.toml`, ca518e4e | A certificate has the vote of a validator that was away for 10 s; for 60 s; that lost its disk | After 12.9; 12.7; 15.7 s |
| | p99 in each second | At most 0.8 s |
| | Peak memory of a validator; of a gateway | 4.7; 4.9 GiB, and 6.7 GiB for a validator that downloads a snapshot |
| | Peak disk, of a budget of 8 GiB | 5.6; 5.7 GiB |
| `national-restart.toml`, ca518e4e | All validators are killed for 1 s: the first certificate; the longest wait | **3.0 s; 7.2 s** |
| `nalora audit` of such a run, 25d160de | Start-up; then transfers per second | 3.8 s; 419,000 |

With uniform traffic, a saturated one-core validator on that machine settles 63 and 81% as much on 12.5 million accounts as on 187,500, in two pairs of runs. With 20 million accounts in 1 GiB at 6,000/s, its p99 is
at most 0.8 s in each of 200 seconds. The page cache was not limited.

The next table has single runs of 3f31057 with four validators and one gateway, built without cgo, under `ulimit -d`. The runs at 512 MiB and with 25 million accounts are of slightly earlier commits, whose soft limit was 80%.
Other work kept the machine at a load average of 100 to 240, so their memory is meaningful and their rates are low. No node exited.

| Load | Memory limit | A validator's peak memory | Result |
| --- | --- | --- | --- |
| One account offers 40,000 new accounts a second for 300 s | 1 GiB | 618 MiB, sampled | 1.9 million accounts. From 1.2 million on, it opens 2,200 to 5,700 a second, and another client's p99 is 2.5 to 7.8 s. |
| The same for 70 s | 512 MiB | 367 MiB, sampled | 0.8 million accounts |
| 25 million accounts, and 3,120 transfers/s to random ones | 1 GiB | 678 MiB | A validator with an empty disk installs a snapshot after 173 s, within 512 MiB, and has recovered after 207 s. |
| 25 million accounts, and one account offers 40,000 new ones a second for 165 s | 1 GiB | 728 MiB | It opens 1,800 to 4,900 a second, and another client's p99 is 2.4 to 10.6 s. The gateway takes 783 MiB. |

So a flood of new accounts cannot exhaust a node's memory, but it slows a shard whose accounts do not fit. Only the fee limits such a flood. Those runs had a fixed [window](../docs/internals/gateway.md#overload).
With one that follows the shard's rate, another client's longest wait beside the flood at 512 MiB is 0.9 s instead of 2.9 s (single runs, with all processes on four cores).

## The archive

These runs have two directories as the copies of the [archive](../docs/operate/archive.md), on machines with 32 AMD EPYC cores. The first row is one run of 5a05126 on an otherwise idle machine, with all files on one virtual disk.
The next four are single runs of about f2a7e66 with two gateways. Their files were on a tmpfs, and all their processes shared four cores of a busy machine.

| Measurement | Result |
| --- | --- |
| `scenarios/disk-budget.toml`: 40,000/s for 600 s within 512 MiB | Every promise held, and all 23,993,944 transfers settled. The p99 was 115 ms. A validator stores at most 230 MiB, and a gateway 298 MiB. At 7bff5bb, on a machine whose load average rose to 92, the p99 was 11.8 s and a gateway stored 489 MiB. |
| 8,000/s for 230 s within 384 MiB. One copy is slow for 30 s and full for 20 s, four objects are truncated or deleted, and three nodes are killed. | Every promise held, the p99 was 760 ms, a node stored at most 257 MiB, and the two copies ended equal. |
| A gateway with an empty disk afterwards | A client verifies an archived statement of 1,097,367 entries in 11.6, 13.7 and 14.2 s. |
| `nalora audit` of that run from the genesis | 1,839,745 transactions in 12 s |
| 4,000/s for 130 s within 160 MiB. One copy is full for 70 s, and two nodes rejoin by snapshot. | The gateways refused transfers for 45 s, with the alert, which the benchmark counts against `LIVENESS` and `ISOLATION`. A node stored at most 139 MiB, all transfers settled, and the audit passed. |
| One copy at 1,560/s per shard, a third of them across 16 shards, without references | **53 GB a day** per shard with committees of 4, and **83 GB** with committees of 25. The target is 30. Version 4 stored 38 and 48, with [a third of the slices](self-clocking.md#result). |

The last row and the next table are from generated segments: `go test ./internal/storage/coldstore -run '^$' -bench Segment -cpu 1` prints the bytes of each object. The table is of version 4.

| Object | Field | Bytes per transfer |
| --- | --- | --- |
| Blocks | Signatures of transactions | 64 |
| | Keys, and addresses | 22 and 26 |
| | Payment keys, and the IDs of credits | 8 and 11 |
| | Amounts, nonces, times and positions | 11 |
| | Headers and batch IDs | 7 |
| | The headers and proofs of slices | 33 |
| | The signatures of slices, with committees of 4 or 25 | 15 or 87 |
| Receipts | The previous hash of each account's first receipt | 39 |
| | Links to transfers, and other integers | 12 |
| | Nodes of the receipt trees | 12 |
| | Index | 16 |
| Summaries | | 6 |
| All | The target allows 222. | 282 or 354 |

At saturation, on the same busy machine, every node verifies the blocks in 0.3 to 1 µs per transfer. A gateway verifies the receipts in about 4 µs, and one gateway builds both objects in about 12 µs.
The archive's cost in capacity has not been measured on quiet machines
with this format. It was 12% with an [earlier one](archive.md#cycles), which took about twice the CPU time on a validator.

## A lost region

At c96d986e, on 16 busy cores, `peak-small.toml` ran for 20 s at the union's 1,560 transfers/s per shard, with fees, keys and references, and a round trip of 10 ms to the off-site gateway. Each of three runs alternated with one of the parent commit.

| | Without the off-site gateway | With it |
| --- | --- | --- |
| From a block's proposal until it is synced off-site, by `nalora_gateway_offsite_delay_seconds` | | Of 9,386 syncs, 98.5% within 62.5 ms, all but one within 125 ms, and that within 250 ms |
| Cross-shard p50, in ms | 271, 280 and 284 | 285, 278 and 283 |
| Cross-shard p99, in ms | 380, 396 and 389 | 399, 378 and 403 |

Longer round trips were not measured. One should add half of itself to the first row, and all of itself to the others.

`go test ./internal/cli -run TestLostRegionDrill -v -drill-accounts 12500000` follows the [procedure](../docs/operate/recovery.md#a-lost-region) with 4 validators, an archive on the local disk, and no time for people or new machines. In one run of 7634a63f, with all 14 nodes on a quiet machine of 32 cores,
payments settled again after 46 s, of which the restore took 41 s. TIPS allows 15 minutes. The snapshot was seconds old, so the run includes almost no replay, and only a short history of header hashes.

## Wallets

```sh
go test ./lightclient -run '^$' -bench Wake -cpu 1    # add -tags purego for the portable code that phones run
go test -v -tags external -run Wakes ./web            # headless Chromium
```

The cost of verifying 548 daily epochs of a committee of 25 on one Zen 5 core. Bytes count the chain only.

| Stakes, and members replaced | Mode | Bytes | With AVX-512, ms | Portable code, ms |
| --- | --- | --- | --- | --- |
| Equal, 3 every 30 epochs | Hops | 49,436 | 0.9, 0.8, 1.0 | 8.7, 13.9, 8.3 |
| | Strict | 849,037 | 12, 12, 16 | 132, 143, 144; 216 once on an overloaded machine |
| Skewed, 3 every 30 epochs | Hops | 44,382 | 0.9, 0.7, 0.9 | 6.4, 8.3, 8.4 |
| | Strict | 568,071 | 7.8, 8.3, 10.4 | 79, 78, 94 |
| Equal, 10 in every epoch | Either | 1,040,000 | 14 to 19 | 183 to 245 |
| Skewed, 10 in every epoch | Hops | 621,000 | 8 to 11 | 92 to 114 |

In Chromium on loopback, on two cores of a loaded shared machine, the time from navigation to a verified balance after those epochs was 694 and 1,566 ms with hops, and 1,088 and 2,346 ms in strict mode.

The wallet page's module has about 1.16 MB, compressed with `xz`, and had 1.07 MB in the runs below. `node test/measure_load.js PAGE_URL`, in `web/`, loads the page of a devnet with daily epochs through a proxy that limits the
rate and delays every packet and TCP handshake. The proxy models neither TLS nor TCP's slow start, and the processor is a server's, so a phone takes somewhat longer.

| Link | First verified balance, s | After a reload, s |
| --- | --- | --- |
| 1.6 Mbit/s, round trip of 150 ms | 6.72, 6.75, 6.75 | 0.76, 0.92, 0.65 |
| 400 kbit/s, round trip of 150 ms | 23.6 | 0.86 |

The first visit downloads 1.13 MB, and a reload 7 KB. Through the same proxy with a round trip of 3 s and 5% loss, 20 of 20 payments got their verified result, half of them across
shards. The median took 3.4 s from the confirmation, and the slowest 9.4 s.

## Phones

Each phone is a new client with its own TLS connection and a post-quantum key exchange. Half of the transfers have a payment key.

```sh
go run ./cmd/nalora-bench run scenarios/phones-small.toml --output output/phones
```

On a shared 32-core Zen 5 machine with a load average of 36 to 53, two runs settled all 2,000 transfers per second and held every promise. The phones' p99 was 292 and 233 ms within a shard,
and 655 and 590 ms across shards. The twelve gateways used 1.9 and 1.7 ms of CPU time per transfer, because each one follows its whole chain and serves only 150 phones per second.

A busy gateway is cheaper per transfer. The table shows `gateway_cpu_us_per_transfer` in ms for the changes up to 5d80371, on 32-core AMD EPYC virtual machines that ran several benchmarks at once, with these settings:

```sh
--set network.gateways_per_shard=1 --set network.gateway_cores=1 --set 'network.stakes=[1]' --set network.accounts=20000 \
--set load.firm_sender_share=0 --set load.balance_read_rate=0 --set duration=12s
```

| Transfers | Further settings | Gateways' ms per transfer | Target |
| --- | --- | --- | --- |
| Same shard | `network.shards=1`, `load.cross_shard_share=0`, `load.rate=700` | 0.77, 0.80, 0.81, 0.83, 0.87 | 0.6, missed |
| Cross shard, both gateways together | `network.shards=2`, `load.cross_shard_share=1`, `load.rate=1200` | 0.92, 0.94 | 0.8, missed |

More than half of a same-shard transfer's time is its TLS handshake.

To measure overload, the same-shard run had four gateways that shared one core, and no limit on the load process's open phones. Three times the capacity keeps about 56% of it, so the target of 90% is missed.
The rest of the core refuses the connections of phones that retry. In the runs marked †, the machine waited for its host's processors.

| Offered per second | Settled per second, in each run |
| --- | --- |
| 1,100 | 1,082 |
| 1,500 | 971 |
| 3,000 | 350†, 547, 548†, 565†, 607, 624, 627†, 662, 766 |

With `load.phone_round_trip=3s` and `load.phone_loss=0.05`, all 953 phones of a run on two shards got their verified results, in 9.2 s at the median and 19.2 s at most.
[Running a gateway](../docs/operate/gateway.md#how-many-gateways-phones-need) has the figures from one-core machines, and the [journal](phones.md) has the profile.

## Gateway API

```sh
go test ./internal/gateway -run '^$' -bench Endpoints
```

One request at a time over loopback, against a gateway that holds 2 million receipts. Ranges span three runs.

| Request | Time |
| --- | --- |
| `GetStatus` | 0.3 to 0.5 ms |
| `GetAccount`, `GetReceipt` and `GetNonceReceipt`, for accounts with 2 and with 1 million entries | 0.5 to 1.7 ms |
| `GetAccount` of an account with 100,000 gaps in its nonces | 2.8 to 3.2 ms |
| `Submit` of one retry, and of 4,096 retries from scattered blocks | 1 to 4 ms, and 444 to 494 ms |
| 4,096 past credits | 160 to 186 ms |
| A statement of 1 million entries, verified by the SDK | 1.85 to 1.96 s |

With 2 shards of 4 validators at 6,000 transfers/s, killing one of three gateways leaves the same-shard p99 at 111 to 138 ms.
Pausing one raises it to about 600 ms.

## Payments from one account

```sh
go test ./internal/cli -run '^$' -bench OneAccountPayments -benchtime 1x
```

A devnet of 2 shards, the proxies and the load share one 8-core machine. Every payment has a new key, and a third cross shards. The rate is that of
4,000 concurrent calls, and the p99 that of 5,000 payments/s. Three alternating runs on each of two machines, at commit ad05705.

| Through | Payments/s | p99, ms |
| --- | --- | --- |
| One proxy | 15,749, 15,914, 16,250; 18,359, 19,906, 21,063 | 181, 271, 424; 184, 172, 166 |
| Two proxies, both active | 14,578, 16,835, 11,401; 18,600, 19,571, 18,956 | 219, 253, 422; 176, 178, 182 |
| Concurrent `Account.Pay` | 32,225, 30,484, 23,661; 39,289, 43,296, 42,136 | 175, 176, 306; 167, 164, 144 |

## Recovering payment keys

```sh
GOMAXPROCS=10 go test ./internal/gateway -run '^$' -bench KeyRecovery -benchtime 1x -count 3 -timeout 30m
go test ./internal/sdk/keyindex -run '^$' -bench . -keys 310000000
```

A new client reads and verifies the 10 million keys of its account from a gateway, over loopback without TLS.

| Its disk | Time until it can sign |
| --- | --- |
| Empty | 4.1, 3.6 and 3.9 s, which is 2.4 to 2.8 million keys/s, or about 320 Mbit/s |
| 100,000 keys behind | 43, 50 and 55 ms |
| Current | 11, 12 and 15 ms |

Looking up an unused key takes 10 µs at first and 0.65 µs in a busy process. With 310 million keys it takes 28 and 14 µs, the index opens in 4 ms,
and building it needs a heap of 43 MiB.

### Floods and feeds

```sh
go test ./internal/gateway -run '^$' -bench 'Flood|IdleFeeds' -benchtime 1x
```

1,000 addresses flood a gateway with 4 cores, without TLS. Its honest clients are a connected firm with 500 transfers/s, 100 phones/s with addresses of their own, and 400 phones/s behind one
carrier's address. Figures are p99 in ms for the changes up to 5d80371, on 16 cores of an AMD EPYC virtual machine whose other 16 ran another benchmark. Each row is the worse of one or two runs.

| Flood | Firm without it | Firm | Phones | Carrier | First 5 s: phones, carrier |
| --- | --- | --- | --- | --- | --- |
| Silent connections | 106 | 108 | 109 | 107 | 103, 105 |
| Incomplete requests | 103 | 105 | 106 | 106 | 341, 334 |
| New connections | 107 | 75 | 76 | 73 | 183, 136 |
| Balance reads | 107 | 69 | 67 | 65 | 394, 78 |
| Bad signatures | 110 | 116 | 109 | 109 | 235, 113 |
| Header streams | 107 | 72 | 69 | 69 | 217, 90 |
| Busy feeds | 107 | 141 | 118 | 115 | 560, 146 |
| Long polls | 108 | 65 | 64 | 62 | 246, 102 |
| All | 105 | 106 | 105 | 103 | 146, 130 |

After its first 5 s, no flood doubles p99. During them several do, because the flood's addresses are as new as a phone's, and the gateway accepts connections in order of arrival.
Why some floods lower p99 is not known.

A restarted validator on one core, from its start until its first vote counts, while 1,000 addresses flood every peer port. Medians of five restarts, in ms:

| Flood | Without it | With it | Slowest restart |
| --- | --- | --- | --- |
| 5,000 silent connections | 61 | 69 | 76 |
| 1,000 incomplete handshakes | 76 | 162 | 318 |
| Up to 10,000 handshakes/s with forged tickets | 38 | 162 | 233 |

A one-core gateway with 10,000 idle feeds, each on its own connection, uses 0.098 cores at c1dbce5f, against 0.012 without them, and about 45 KiB per feed. An entry follows its transfer's result within 48 ms.

## Commands

The default devnet's 28 nodes and the command share 3 cores. One run each, unless a cell lists several.

| Command | Time |
| --- | --- |
| `nalora devnet --exit` | 1.04, 1.13, 1.06 s |
| Most commands on small inputs | 14 to 54 ms |
| `nalora pay` of 100,000 rows, killed after 3 s and run again, then a statement and a payee's feed to reconcile it | 12.1, 11.6, 12.9 s in all |
| `nalora pay` of 1 row from an account with 1 million entries | 0.37 s |
| `nalora pay` of 1 million rows | 72 s, in 890 MB |
| `nalora statement` of 1 million entries to a CSV file | 4.85, 5.19, 4.44 s, in 46 MB |
| `nalora proxy`: a balance, and a statement of 1 million entries | 7 to 9 ms, and 5.6 s |
| `nalora audit` of 1 million transfers | 5.1 s |
| `nalora genesis` with 3 million accounts | 12.9 s |

At 09100793, on 2 cores that also ran a devnet of 2 shards with one validator each, a pain.001 of 100,000 transfers took 6.8 and 8.3 s from a new account, and 9.5 to 11.0 s
in four runs after 100,000 or 200,000 earlier payments. Its camt.053 took 1.4 to 1.8 s. At 9191f81f the proxy took 8.3 s, and at 38d914fc the npm package 147 s on an overloaded machine, in one run each.

At 711f12f2, one validator on one Zen 5 core executed 73,000 to 78,000 [holds and captures](authorizations.md#a-second-attempt-at-a-third) a second, against 344,000 to 383,000 transfers
(`BenchmarkHoldCapacity` and `BenchmarkCapacity`, three runs). That misses the goal of a third.

On a devnet of 2 shards and 32 shared cores, `nalora pay` pays 100,000 rows, half of them cross-shard, in 3.7, 4.2 and 4.3 s. The same command with an empty
`--state` then confirms them in 2.8, 2.7 and 2.6 s. Rows that version 1 paid are confirmed with one request each, which is slower.

## Requests, refunds, webhooks and exports

`go test ./internal/cli -run '^$' -bench Checkout -benchtime 1x -checkout-history N` at 2f37807d. A devnet of 2 shards, the command and the proxies share 2 cores. Each cell has the range of
three runs' medians. N is the number of credits that the shop has received since its oldest request.

| Operation | Command, N = 0 | Command, N = 200,000 | Proxy, N = 0 | Proxy, N = 200,000 |
| --- | --- | --- | --- | --- |
| Create a request | 31–35 ms | 33–41 ms | 0.2–0.3 ms | 0.3 ms |
| Pay it across shards | 42–58 ms | 56–67 ms | As a plain payment | As a plain payment |
| Status of a new request | 33–52 ms | 33–49 ms | 1.1–1.8 ms | 0.9–1.3 ms |
| Status of the oldest request | 31–52 ms | 0.5–0.8 s | 1.1–3.8 ms | 0.10–0.14 s, and 0.6–1.1 s at first |
| Refund | 45–94 ms | 49–61 ms | As a plain payment | As a plain payment |
| Export a proof | 32–72 ms | 37–43 ms | 1.2–2.6 ms | 0.9–1.5 ms |
| Verify a proof | 32–58 ms | 41–45 ms | | |
| `audit`, and with `--export` | 0.16–0.21 s, 0.17–0.20 s | 1.6–2.0 s, 2.2–2.7 s | | |

Webhooks deliver a backlog of 200,330 entries to a local endpoint in 37 to 41 s. Twenty concurrent refunds of one payment take 1.0 to 2.2 s, because each needs a block of its own.
