# Idle feeds

## Problem

Each feed got a proof every second, at about 110 µs, so 10,000 idle feeds took 1.1 cores. The aim of 0.05 cores allows 5 µs per feed and second, which is less than one write to a socket. So
most seconds must be silent, and silence is also how a frozen or withholding gateway looks. The SDK also retried a stalled shard and a refused feed without telling its caller.

## Options

The rejected ones were rejected on paper.

| Option | Verdict |
| --- | --- |
| A cheaper heartbeat, or one per connection | A write per second and connection is already above the aim. |
| A fixed long interval | Every feed would notice a frozen gateway late, also on a gateway with ten feeds. |
| **A fixed total rate of proofs, and each proof announces the next** | Chosen. Up to 100 feeds per core nothing changes. Clients that do not ask keep their proof each second. |

A lying gateway could announce 55 s to gain time. So the SDK accepts at most twice the interval of the previous gateway, and otherwise moves on. A stall needs no polling: one timer wakes all feeds.
The SDK's HTTP/2 pings, one per 5 s, were estimated at twice the whole aim, so a feed has its own HTTP/1.1 connection.

## Result

One run each, on a shared machine. In `BenchmarkIdleFeeds`, a one-core gateway used 0.012 cores without feeds, and 0.048 with 10,000 feeds on 10,000 connections, over 61 s. An entry followed its transfer's result within 47 ms.
With the SDK and 250 transfers/s, it used 0.12 cores with 0, 2,000 and 6,000 feeds, and 0.19 in the 6 s after the last 4,000 of 10,000 had opened. It then held 517 MiB, about 45 KiB per feed.

The price is that a feed on such a gateway takes up to 58 s to leave it if it freezes.
