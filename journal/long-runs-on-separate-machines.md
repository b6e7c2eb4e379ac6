# Restarts in turn, long runs and outages on separate machines

Three runs on separate machines had no valid result: [the rolling restart and the ten minutes](national-shard-on-separate-machines.md), and [the three failures at once](fleet-of-version-5.md#the-three-failures-at-once).

## Restarts in turn

`national-restarts.toml` restarts a node every 3 s, so up to five were out. Its run also had a p99 of 10 s in the first second, before any restart.
`national-restarts-in-turn.toml` leaves 10 s. A wait for `/readyz` would need a channel between hosts, and would leave the run's length open. A stagger that is too short only makes the run harder.

`national-shard.toml` with 2% phones ran twice on one 32-core machine, with one SIGTERM at a time. The second machine lacked AVX-512. Times are in seconds from the process's start.

| Restart | Chain open | Voting, or serving | In a certificate | Clients' worst p99 of a second |
| --- | --- | --- | --- | --- |
| A validator, first run | 10.0 | 14.7 | 16.8 | 851 ms |
| A gateway, first run | 1.8 | 8.6 | | 312 ms, against about 240 |
| A validator, second run | 2.3 | 5.5 | 7.1 | 643 ms, and 567 ms before the signal |
| The leader, second run | 1.7 | 5.4 | 7.6 | 217 ms |

- Hashing the pages takes 4 to 6 core-seconds in each profile of 4 or 5 s, and is the largest item. [That design](restart-of-a-large-shard.md) has no cheap gain left, so nothing changed.
- The opening of 10 s did not recur, and is unexplained. Its profile covers only the first 4 s.
- The earlier 17 s counted until a certificate, which takes only the fastest votes. Those 25 validators voted after 2.1 to 9.8 s, except three whose machines lost over 40% of their time.
- A restarted gateway refuses transfers until it has caught up. Our guess that it holds them meanwhile was wrong.

## A shared archive

`--archive` gives a host's nodes any `[archive]` table. With two SeaweedFS servers on loopback, a transfer took 149 bytes of blocks and 66 of receipts in each. Every node downloads both copies
before it deletes, so 25 validators at 117,000/s would read 450 MB/s from each store. The run in turn therefore gives the archive only to the gateways.

**On separate machines the archive does not sustain 100,000/s.** One run held its p99 for 395 s, until the gateways reached a budget of 16 GiB. At 431 s the uploads of receipts had reached height 9,083, and those of blocks 10,204, of about 11,900.
That suggests 74,000 and 84,000 transfers/s. Our estimate of 140,000/s had counted only CPU time.

A segment lasts 0.65 s at that rate. One goroutine per series builds it, uploads it, reads it back, and downloads an older one for its release, all in turn. Once the archive trails, the standby nodes upload the same objects too,
which probably explains why each store held 24 to 27 GB. Building the next segment ahead, and releasing beside the upload, would keep the order of the objects. [Both were built later](archive-pipeline.md), and [the ten minutes then held](national-shard-on-separate-machines.md#the-ninth-series).

## The three failures at once

- **Lost records.** The partition of that build gave 19 processes most of the phones, and their machines seem to have run out of memory. c56d7b68 had already changed that. A process with 2 million pending rows, or 100,000 waiting phones, needs
  5 to 7 s from SIGTERM to its record on a busy machine. It sent no status meanwhile, so its host could kill it after 30 s. It now does, for up to 2 minutes.
- **`fee_above_limit`** is the SDK's documented rule. A first contact knows no fee. If an epoch ends while it can read none, its limit is 0, so that it accepts no fee that was decided after its call.
  An outage of 18 s with 40% first contacts left 88 of 587 payments refused. Such a phone now repeats its payment once, as the SDK tells its payer to, and all 587 settled. The report still counts the refusals.
  Passing the fee as `MaxFee` would have spared the first contact its read.
- **The start.** The nodes were ready long before the load. Only 3 of the 187 violations began in the first 10 s. With a setup of 60 s an epoch ends exactly at the start, so every phone first reads the fee.

## Rehearsals on one machine

None gives a verdict on time. No load process lost its record in any.

| Run | Result |
| --- | --- |
| `national-faults`, shard 0 beside light ones, at idle priority | Starved |
| The same with shards 0 and 1, on 16 cores that were 15% idle | The region resumed after 4.5 s: about 2 s to open, and 1.3 to 1.9 s to probe. 39 refusals for the fee, before their repetition. |
| `combined-full` on four shards, with `party_shards` of 0 and of 0 and 1, both at once on 32 cores | Saturated, with gaps of 23 s. Nine reads recorded a header of over 10 s. The SDK checks the age last, and the checker allows no pause of a wallet process, so we suspect such pauses. |
| `combined-full` on two shards, on 16 cores | The stall resumed after 1.3 s, and all 20 validators were replaced. From 177 s on the machine's load average rose above 500, with a gap of 4.2 s and 10 violations of `LIVENESS`. |

Light shards exclude `history_epochs`, so `combined-full.toml` cannot run beside them.
