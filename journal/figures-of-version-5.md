# Figures of version 5's earlier builds

These were not measured again on the code of the release. Each names its commit. [Performance](../docs/performance.md) has the method.

## Large states

These are single runs of four four-core validators with 12.5 million accounts at 100,000 transfers/s, on one 32-core Zen 3 machine with the data on a tmpfs.

| Scenario and commit | Measure | Result |
| --- | --- | --- |
| `national-catch-up.toml`, ca518e4e | A validator votes after an absence of 10 s; of 60 s; with an empty disk | After 12.9; 12.7; 15.7 s |
| | p99 in each second | At most 0.8 s |
| | Peak memory of a validator; of a gateway | 4.7; 4.9 GiB, and 6.7 GiB for a validator that downloads a snapshot |
| `national-restart.toml`, two runs of b97d60be | All validators are killed for 1 s: the first certificate; the longest wait | 2.99 and 2.79 s; 8.2 and 6.3 s |
| `nalora audit` of such a run, 25d160de | Transfers per second | 419,000 |

With 20 million accounts in 1 GiB at 6,000/s, a one-core validator's p99 is at most 0.8 s in each of 200 seconds. The page cache was not limited.
A validator that has lost its data hashes the genesis state again. With 2.4 million accounts and one core, a quorum that needed it waited 2.7 to 3.1 s (`large-genesis.toml`, three runs of an earlier build).

## The archive

At the union's peak, one copy grows by 53 GB a day per shard with committees of 4, and by 83 GB with committees of 25.
`go test ./internal/storage/coldstore -run '^$' -bench Segment -cpu 1` generates such segments, and prints the bytes of each object.

## A lost region

With a round trip of 10 ms to the off-site gateway and 1,560 transfers/s per shard, 98.5% of the blocks were synced there within 62.5 ms of their proposal, and all within 250 ms (`peak-small.toml`, three runs at c96d986e).

`go test ./internal/cli -run TestLostRegionDrill -v -drill-accounts 12500000` follows the [procedure](../docs/operate/recovery.md#a-lost-region) with an archive on the local disk, and no time for people or new machines.
In one run of 161ad100 on 16 cores, payments settled again after 37 s. TIPS allows 15 minutes. The snapshot was seconds old, so the run includes almost no replay.

## Wallets

`go test ./lightclient -run '^$' -bench Wake -cpu 1 -tags purego` verifies 548 daily epochs of a committee of 25 with the portable code that phones run. On one Zen 5 core that takes 6 to 14 ms and 44 to 49 kB
if three members change every 30 epochs. It takes 92 to 245 ms and up to 1 MB if ten change in every epoch.

The wallet page downloads about 1.3 MB once. At 1.6 Mbit/s and a round trip of 150 ms, a module of 1.07 MB showed the first verified balance after 6.7 s, and within 1 s after a reload (`web/test/measure_load.js`).

## Payments

Each figure is from a devnet that shares its machine with the command. The journal has [further operations](earlier-figures.md#commands).

| Operation | Result | Commit |
| --- | --- | --- |
| Payments from one account, on 8 cores: through the proxy; through the SDK | 16,000 to 21,000/s; 24,000 to 43,000/s | ad05705 |
| A pain.001 of 100,000 transfers, on 2 cores: the command; its camt.053 | 6.8 to 11.0 s; 1.4 to 1.8 s | 09100793 |
| The same file through the proxy; through the npm package on an overloaded machine | 8.3 s; 147 s | 9191f81f, 38d914fc |
| Holds and captures on one Zen 5 core, against transfers (`BenchmarkHoldCapacity`) | 73,000 to 78,000/s, against 344,000 to 383,000 | 711f12f2 |
