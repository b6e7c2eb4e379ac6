# Handshakes, inbound queues and the directory: an allowance per source

## Problem

600 silent TCP connections held all 256 handshake slots for 2 s each, so a restarted validator could not connect. The event loop had one queue per topic, which one peer could
fill. In the directory, one unknown peer could keep the referral list and the reverse poll.

## Handshakes

| Option | Verdict |
| --- | --- |
| More slots, or a shorter timeout | The attacker opens more connections. |
| Slots per address | 1,000 addresses take them all. |
| Priority for the addresses of known peers | Gateways have no address record, and NAT changes the others. |
| **No slot before the ClientHello; a signed ticket in it selects the allowance** | Chosen. A forged ticket costs one signature check, and is useless at any other node. |

A test network of validators on loopback, with 1,000 connections per validator from 1,000 addresses, reopened when closed. Time from a restart to readiness, on a shared machine:

| Connections | Allowance for unknown peers | Without them | With them | Validator cores |
| --- | --- | --- | --- | --- |
| Silent | | 136, 136 ms | 147, 135 ms | 0.17 |
| A whole ClientHello, then silent | 500/s | 135, 169 ms | 205, 342 ms | 0.70 |
| The same | 100/s, burst of 100 | 107, 110 ms | 185, 156 ms | 0.32 |
| The same | **100/s, burst of 16** | 271, 110, 275, 132 ms | 139, 135, 126, 139 ms | 0.29 to 0.32 |

The limit of 500/s had assumed 0.25 ms per key exchange. It cost about 1 ms here. A refused stranger is held until its timeout, since it would otherwise reconnect at once.
The price is that, during such a flood, an honest node that nobody knows yet needs several attempts. A flood of bare connections at the kernel's full rate still needs a firewall.

## Inbound queues

Round-robin by messages would give a peer whose messages cost 4 ms forty times the share of one whose messages cost 0.1 ms. So queues are served by deficit round-robin on handler time.
Urgent topics used to go first without limit, which would have left one batch per iteration. On a virtual clock, 100 ms of batches now finish within 210 ms during a flood of votes.

Shares are per queue, so many flooding validators of other shards still dilute a gateway's share. Reading and decrypting are not charged.

## Directory

Unknown peers count as one source, because a list per key would let one host take any share. Records are now verified one at a time: a batch that fails is searched for
its invalid items, so a message of forged records cost hundreds of checks. A validator could also make the whole network forward 20 changes of its address a second.

For a gateway whose seeds are gone, the first version added a follower to every poll. The test of a quiet network caught that: 1,096 messages against a limit of 616.
Every third poll now goes to a follower instead of a neighbour.
