# Directory: contacts push, everyone pulls, and each shard keeps its own history

## Problem

Every validator must know 16 committees and 400 addresses within a few hundred milliseconds of a boundary, because it drops
messages from unknown keys. It must also find them after sleeping through several complete turnovers. 500 processes have to
fit on one machine.

## Options (counts are computed, for 16 shards of 25)

| Option | Cost | Why not |
| --- | --- | --- |
| Gossip among all validators | 80,000 connections | Does not fit |
| Everyone polls every shard at its boundary | 6,000 TLS handshakes at the worst moment | Latency spike |
| Every node stores all shards' epoch changes | 29 MB per node for 548 epochs, 14 GB on one machine | Memory |
| **Two contacts per pair of shards push; a slow pull repairs; history stays in its shard** | 240 connections between shards | Chosen |

In the package's simulated network, with 50 ms per message and only one gateway per shard as a seed, 416 nodes knew all
addresses after 750 ms and 62,000 messages. After all 400 validators were replaced at once, 816 nodes agreed after 450 ms and
15,000 messages. A quiet network sends one request per node every 5 s, and no replies.

A fresh node of a network with 548 epochs would verify 8,220 certificates of other shards. Its own state already records a stake
document per shard, so it starts from those. The first version fetched only their node keys, which left a gateway without the
newest closing certificate that wallets ask a witness for: with one lying gateway, 91 of 100 wallets ended `unconfirmed`. It now fetches
the preceding document, whose hash it knows, and verifies the last change against that.

## What the tests found

- A pushed change that did not connect to the receiver's chain was ignored, and nothing was overdue by the clock, so the
  receiver never asked. Such a push now triggers a pull from its sender.
- The first guess for a failing test of a moved validator was that gateways learn its address only by polling. That was true, and
  they now get a push, but the cause was that the node did not republish its own route.

## Known limits

An address record's sequence is the clock at signing. A node that finds a newer record for its key replaces it once per process,
so two processes with one key cannot replace each other's for ever; the later one wins.

Other shards do not know a shard's candidates, so a new validator cannot open relay connections before the boundary. The relay
covers the handshake by keeping the former carrier subscribed (see `relay.md`).
