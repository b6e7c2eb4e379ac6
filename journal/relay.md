# Relay: subscriptions by the destination's leaders

## Problem

Slices must reach the destination's next proposer within one network delay, for 240 channels, on machines
where a message costs 0.25 ms of CPU at each end. The starting design has fixed pairs that push, plus pulls
when a channel is silent or behind.

## Options (message counts are computed for 15 sources, 20 slices/s each, 9 leaders)

| Option | Messages per second into one shard | Why not |
| --- | --- | --- |
| Two source validators push to all 9 leaders | 5,400, or 600 per leader (15% of its core) | Cost |
| Fixed pairs push and forward to the next leader, plus pulls | 1,200, plus 60 polls | Two mechanisms. With 16 of 25 light validators dead, which is still under a third of the stake, most fixed pairs are dead and every credit waits for a poll. An idle channel looks the same as a dead one. |
| **Two online leaders subscribe; the source streams within a window** | 1,200, plus 75 renewals | Chosen |

Leaders already send heartbeats, so every validator knows which of them are online and can derive the
carriers without agreement. A subscription is both the push and the pull: a backlog is a stream that is far
behind, and the window is its flow control. Keep-alives separate idle from dead.

## The destination keeps its inbox frontier

With a self-contained range proof per slice, a slice is useless once the cursor has moved into it, and a
leader with three consecutive slices has to include three certificates. The source cannot know the
destination's speculative cursor, so both cases are the normal ones. Keeping the frontier of the credited
prefix (at most 64 hashes) in the destination's state makes the left half of the proof unnecessary. Slices
then trim and concatenate freely, and a live slice has an empty proof.

A plain hash chain over the outbox would be simpler still, but a backlog could then be cut only at heights
that have their own certificate, and those would all have to be kept.

## A race that shaped the inbox

A carrier that has executed view v offers the entries after v's cursor to the leader of v+1, which may not
have executed v yet. Dropping that offer as a gap would delay the credits by a whole view, so the leader
keeps the last four such slices unverified and retries them whenever its head moves.

## Failover: wrong on the first attempt

The first version moved to the next source member after 1.5 s of silence, a timeout sized for a TLS handshake
across the world, and derived its starting member from its node key. Killing validators 1 and 2 of 7 (28% of
the stake) in all four shards at 2,000 transfers/s gave a cross-shard p99 of 2,613 ms and a maximum of
4,337 ms, while same-shard p99 was 334 ms: two carriers often shared a member, and the next member was dead too.

Now silence never drops the member. After 500 ms the carrier also subscribes to the next four, and keeps
whichever answers first, so a slow handshake costs nothing but a spare stream for 2 s. Carriers start from
distinct members, and leaders keep two connections per source open.
The same run then gave a
cross-shard p99 of 738 ms and a maximum of 1,161 ms (one run each, on a busy machine).
