# Datagrams for returning wallets

**Problem.** A phone's payment cost a gateway about 1 ms and three round trips, and a waiting phone 32 KB. After a stall that outlasted its epoch, 13,303 of 19,986 phones got no result, because each result started
two handshakes with witnesses.

## Transports

A prototype in the gateway of fc9d777, with a light generator at 700/s on a shared machine, in three series:

| Option | µs per transfer | Round trips | KB while waiting |
| --- | --- | --- | --- |
| TLS 1.3 with a hybrid key exchange | 1,004, 699, 901 | 3 | 32 |
| Resumed | 912, 578, 844 | 3 | |
| QUIC with 0-RTT | 1,215, 690, 850 | 1 | 53 |
| A TLS edge in front of the gateway, both together | 1,002, 776, 954 | 3 | |
| A ticket over `net/http` | 394, 276, 228 | 2 | 26 |
| Hybrid HPKE over UDP | 373, 279, 303 | 1 | |
| **A ticket over UDP** | 169, 106, 137 | 1 | 0.9 to 1.2 |

Public-key operations are only a third of TLS's cost, and the connection is most of the rest. Cheap datagrams alone did not cure the stall: with a fixed rate limit, 100,000 phones took 48 s, without it 13 s, and with witnesses
that were asked during the stall 4 to 8 s.

## Decisions

| Question | Choice | Rejected, and why |
| --- | --- | --- |
| Validating an address | A stateless token for one exchange | An address in the ticket: a phone's has usually changed, and its former holder could amplify for a week. Stored replies: a replay would hold kilobytes. |
| Keys of a renewed ticket | New ones | RFC 8915's fixed keys: a stolen master key would expose the past 30 days instead of 7. |
| Master keys | Independent | The RFC's ratchet: one theft would expose all later keys. |
| Where a grant is issued | Any POST | A GET of a witness's hash, which would give every wallet its witnesses' tickets for nothing. A misconfigured cache would give the same keys to all. |
| Falling back to HTTPS | The existing hedge | A timer of its own |
| A flood from one ticket holder | Results pay for datagrams | Only the kernel's drops: see below |

## Result

These are the first version's figures. [Admitting datagrams](datagram-admission.md) has what followed.

A quiet 32-core machine, 25 validators, one-core gateways, 1,560 payments/s from the SDK with a round trip of 80 ms, alternately. The CPU time includes following the chain. 35822259 was measured before its last rebase.

| Phones | Gateways | µs per payment | p50 in ms |
| --- | --- | --- | --- |
| fc9d777 | 3 | 1,058, 1,015, 1,012 | 299, 300, 299 |
| 35822259, returning, after the first contacts of the first 0.3 s | 1 | 350, 340, 347 | 101, 100, 101 |
| 35822259, browsers | 3 | 1,447, 1,452, 1,453 | 270, 270, 270 |
| 35822259, first contacts that also read the fee and their keys | 3 | 2,061, 2,100, 2,093 | 669, 625, 669 |

**The goal of a fifth is missed: it is a third.** Browsers became dearer although their path is unchanged, so about 0.2 cores per gateway go to the higher block rate of the new agreement.
In a profile of c092c01c at 292 µs, verifying blocks took 0.68 s and the event loop 0.45 s, against 0.86 s for reading and sending all datagrams.
On a shared machine that made fewer blocks, a returning phone cost 154 µs in one run. A waiting transfer takes 1,980 bytes with its entry of the pool, a credit 1,237 and a watch 699.

## Floods

Single runs on a shared machine, with a one-core gateway and a flood of 5 s from 64 ports of one other address.

| Flood, datagrams per second | Honest payments per second | Their p50 and p99 in ms |
| --- | --- | --- |
| Forged tickets, 173,000 | 800 | 2, 8 |
| One ticket holder's forged transfers, 217,000, with only the kernel's drops | 800 | 530, 614: all fell back to HTTPS |
| The same at 182,000, where results pay for datagrams | 1,560 | 21, 534 |
| One replayed datagram, 210,000 | 1,560 | 40, 662 |

The rule is suspended while the shard makes no blocks, because a mobile network then has no results. A flood in a stall, or from thousands of addresses' tickets, still sends phones to HTTPS.

## Misses

Single runs of c092c01c. The host of the 32-core machine withheld much of its CPU time during them.

| Case | Result |
| --- | --- |
| `stall-phones.toml` with three gateways, epochs of 30 s and the default mix of phones | All 34,890 settled. The last came at least 9 s after the quorum's return, and 3,757 checks of `LIVENESS` failed. It was 25 s before. We did not separate the kinds of phones. |
| 100,000 returning phones wait for 100 s at three one-core gateways | No result: the run hit its time limit while the machine waited 1,957 core-seconds for its host. Each phone needs two handshakes for its witnesses' tickets, about 2 ms of the gateways' time. |
| One of three gateways has a fifth of a core, at 2,000/s | A p99 of 1,018 ms. A phone that pays once cannot have learned to avoid it. |
| Ten times the 400/s that a tenth of a core serves (`phones-overload.toml`, a shared machine) | 56 to 350 settle per second, 164 on average |

In the last case HTTPS took 43% of the gateway's time and datagrams 24%, because every unanswered phone tries a handshake. And the kernel's queue of 3,600 datagrams is first in, first out, so at this speed
a request is seconds old when it is read. The next steps are to discard requests by their kernel timestamp, and to reply to an excess one with a delay, so that its phone does not take an overload for blocked UDP.

## What stays

Detached connections are gone. Watches over HTTPS and the delay before witnesses stay, because a browser has nothing else: without them a withheld result costs it 20 s, and its witnesses get all handshakes at once.
The decisions about hedges are still in two places, for single transfers and for batches. Only an exchange's repetitions are a state machine without I/O.
