# The fleet at version 4

## Questions, written before the run

400 validators do not fit one 32-core machine, which settles 3,358 of their 25,000 transfers/s ([Where the time goes](where-the-time-goes.md)). No build of version 4 has run on separate machines.

1. Where does the main job's time go at full size: at the union's peak from firms and from phones, and at the network's limit?
2. What is that limit, and does the busiest shard, a gateway or the load set it? How far does concentrated cross-shard traffic lower it?
3. What does the loss of every shard's leader cost near the limit?
4. Do three failures at once still violate `LIVENESS`?

The smallest cluster that answers them has a one-core machine per validator, 48 four-core gateway machines and 16 eight-core load machines: 720 cores.

## The table

The commit is fc9d777, and the machines were Zen 4. Each column is **one run** of 25 or 30 s, and **no run passed every check**. The machines were noisy: their hosts took 9 to 14% of the mean validator's time,
and up to 68% of a load machine's. A starved load process sends late, which counts as latency, so the slowest 1% mostly measure those machines. Times are in ms, and *italics* are computed.

| | Peak, batching clients | Peak, phones | 300,000/s | 450,000/s |
| --- | --- | --- | --- | --- |
| Scenario, and gateways per shard | `realistic-full`, 3 | `phones-full` without its wake-up, 12 | `realistic-full`, 3 | `realistic-full`, 3 |
| **1. Result and limit** | | | | |
| Settled per second | 24,764 | 20,504 of 25,000 | 292,220 | 381,829 |
| Limit of the validators' cores | *3,700,000* | *3,700,000* | *3,700,000 (13×)* | *3,700,000 (10×)* |
| Shards with p99 within 1 s and 2 s | 14 of 16 | 0 | 10 | 4 |
| The load's longest delay | 714 | 111,927 | 7,105 | 35,348 |
| Same shard, p50; the limit is *36* | 197 (5.5×) | 307 | 230 | 422 |
| Across shards, p50; the limit is *182* | 495 (2.7×) | 629 | 669 | 984 |
| **2a. Same shard:** p50 / p90 / p99 / last of the settled transfers | | | | |
| Scheduled to proposed | 99 / 181 / 485 / 1,218 | 187 / 1,304 / 27,782 / 48,987 | 87 / 849 / 5,901 / 7,877 | 160 / 9,702 / 34,081 / 39,388 |
| Proposed to final | 57 / 80 / 119 / 193 | 57 / 81 / 126 / 292 | 88 / 192 / 342 / 514 | 121 / 305 / 460 / 687 |
| Final to verified | 34 / 87 / 496 / 895 | 54 / 318 / 4,490 / 94,991 | 45 / 214 / 2,331 / 7,607 | 70 / 388 / 2,631 / 8,072 |
| Total | 197 / 331 / 906 / 2,005 | 307 / 1,839 / 32,123 / 123,828 | 230 / 1,537 / 7,546 / 10,562 | 422 / 10,448 / 35,430 / 40,002 |
| **2b. Across shards,** after the first two phases | | | | |
| Debit final to credit proposed | 158 / 243 / 329 / 637 | 155 / 243 / 379 / 1,006 | 238 / 375 / 631 / 1,080 | 262 / 457 / 806 / 1,942 |
| Credit proposed to final | 57 / 79 / 119 / 193 | 57 / 81 / 129 / 292 | 80 / 156 / 303 / 514 | 88 / 248 / 425 / 687 |
| Final to verified | 103 / 167 / 608 / 1,344 | 140 / 353 / 4,652 / 77,581 | 115 / 318 / 2,601 / 7,939 | 131 / 509 / 3,523 / 8,273 |
| Total | 495 / 667 / 1,259 / 2,450 | 629 / 2,123 / 30,609 / 120,029 | 669 / 2,198 / 8,147 / 11,060 | 984 / 10,851 / 35,988 / 40,282 |
| **2c. From a proposal until it is committed by:** p50 / p99 of the blocks | | | | |
| Half of the validators | 66 / 118 | 65 / 119 | 82 / 231 | 85 / 346 |
| 90% of them | 76 / 261 | 77 / 257 | 109 / 1,596 | 128 / 6,208 |
| The last one | 147 / 2,626 | 135 / 1,047 | 943 / 8,799 | 911 / 13,718 |
| **3. A validator's machine,** % of the load period | All shards | All shards | Busiest shard | Busiest shard |
| Computing | 13 | 13 | 38 | 42 |
| Sending and receiving, in the node | 2 | 3 | 3 | 4 |
| Outside the node: mostly the kernel and the tunnel that carries its packets | **19** | **18** | **21** | **23** |
| Disk: CPU time, and waiting | 2 and 3 | 2 and 2 | 4 and 0 | 4 and 0 |
| Taken by the host | 13 | 14 | 11 | 11 |
| Idle: waiting for a timer, a proposal or a certificate | 47 | 47 | 22 | 16 |
| Packets per second | 1,409 | 1,366 | 1,588 | 1,726 |
| The mean gateway machine: node / outside it / host / idle | 9 / 7 / 18 / 65 | 29 / 13 / 18 / 40 | 19 / 9 / 18 / 55 | 19 / 9 / 14 / 58 |

The throughput limit is the computed floor of today's formats on Zen 4, 2.3 µs per transfer with a third crossing, for the busiest shard, which sends 11.7% of all transfers. The latency limits are those of
[Where the time goes](where-the-time-goes.md#the-limits). Shares come from `/proc/stat`, and cover the whole load period after 3 s, since the load is steady. Three or four validators' profiles divide the node's part. Clocks were
set before each run, over round trips of 2 to 3 ms.

### Why the last were last

- **Validators: slower machines.** At the peak, the 10% that trailed most lost 49% of their time to their hosts, and the others 9%. The quorum does not wait for them.
  But they do not recover cheaply: 9, 32 and 48 validators downloaded snapshots at 300,000, 450,000 and 600,000/s, without any fault.
- **Transfers: the load's machines, and slow gateways.** At 300,000/s, 98% of the slowest 1% came from shard 9. Two load machines lost 59 and 66%, and two of that shard's gateways 40 and 53%, while its validators were 46% idle.
  The records cannot separate the two causes.

## Answers

**1. At the peak a validator waits, and what it does is mostly fixed cost.** Its machine spends 37% of a core on 1,563 transfers/s, whose own work takes about *1%*. It receives 262 messages a second, keeps 527 connections open, and
each packet costs about *0.13 ms* outside the node. Of those messages 118 are consensus, 57 batches, 44 relay, 24 health reports and 16 notices. A leader sends up to 9.7 MB/s of proposals.

**2. The busiest shard saturates at about 45,000 transfers and 12,000 credits a second,** which is a network rate of about *385,000/s*. At 600,000/s it did 42,000 and 16,000. Its validators' processes then use only half of the core.
With 90% crossing and a Zipf exponent of 1.5, that shard did 35,000 and 29,000 at a network rate of 150,000/s, with a p99 of 1,340 ms.

**3. Fourteen shards had no gap above 1 s, one had 1.6 s, and one certified nothing for 6.8 s.** We killed the validator with 20% of each shard at 300,000/s. It was not always the leader, as we had assumed. The last shard ran at about 40% of its capacity,
and eleven terms in a row failed. Our first guess was that executing a backlog made honest leaders miss their timeouts, and that agreeing on the order before executing would end it. **That was wrong.** The kill made every quorum need the validator with 15%,
which had half of a core and had trailed since the load began. The gap was its catch-up. A prototype of that redesign left the gap as it was (measured with `scenarios/slow-needed-member.toml`).

**4. Yes.** In `combined-full.toml` the stalled shard resumed after 4.8 s, in which four terms timed out, and two other shards had gaps of 3.2 and 3.3 s. The Byzantine shard's longest was 2.3 s, and all 160 validators were replaced.
The clients' figures are void. Two load processes missed the start, and the others fell 136 s behind, probably because the stalled shard's phones took all of a process's connections. 172,892 of the 175,000 wallets that
ran verified a balance, and 2,050 of the rest reported a stale one.

## Safety

`FINALITY` and `THRESHOLD` held in all eight runs. `EXACTLY-ONCE` failed its check in all, because some load machine had not read its final balances in time. In three runs, balances also differed from the history's sum: late load
processes were still paying while the others read them. We checked that for the combined run, where every accepted balance equals the history at its own block, and each of the 240 channels' outboxes equals its inbox. At 450,000/s every accepted balance
equals the history at its block too. For the phones' run it is an inference. In that run and the combined one, clients recorded balances under headers more than 10 s old, probably because their process stood still between the check and the record.

## What the method lacked

- Replace noisy machines before measuring, above all the load's, and record each machine's stolen time in the report.
- A late or lost load process should void only its own rows, and no process may pay while another reads final balances.
- One shard's waiting phones must not delay another shard's in the load process.

The eight runs cost 306 core-hours.
