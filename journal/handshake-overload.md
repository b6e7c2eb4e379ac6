# Refusing handshakes, and what else a connection costs

## Problem

Four targets were missed: a [phone's CPU time](phones.md), 90% of the capacity at three times the load, [floods](admission.md) that at most double p99, and the [wake-up](wake-up.md) with TLS.
Only the floods' steady state and the onset of silent connections meet theirs now.

## Method

One build had a temporary switch for each change. It ran on three 32-core AMD EPYC virtual machines, with two benchmarks at a time on 16 cores each. Equal settings differed by up to 15% in CPU time, and by more
when the machine waited for its host (†). So the last series ran the two sides of each pair at the same time. Kernel work for incoming packets is charged to the sender on loopback, so none of this predicts separate machines.

## Overload

Four gateways share one core, and settle 1,082 phones a second when 1,100 are offered. The table is for 3,000 a second over 12 s, with the load process's limit on open phones lifted. Four gateways on separate machines
had kept 72% before these changes, and were not measured again.

| Build | Settled per second |
| --- | --- |
| Before | 203†, 263, 298, 333† |
| No handshake for a client that has left | 187†, 303†, and 302 with the backoff below |
| Refusal at once, and the backoff | 519†, 612, 621† |
| Refusal at once, and no handshake for a client that has left | 174†, 431†, 638, 648, 705 |
| All three, with a phone's backoff that quadruples instead of doubling | 350†, 547, 548†, 565†, 607, 624, 627†, 662, 766 |

- **The queue was the fault.** Each admitted handshake had waited almost a second, and a phone opens another connection after 0.45 s. A refusal in the accept loop keeps the wait at 300 ms, and doubles the result.
- **We expected most from skipping clients that have left.** One early pair at 3,600/s had 462 against 286, and the later runs showed nothing. It stays for a gateway that resumes after a pause: 2,000 abandoned
  connections cost it 260, 310 and 390 ms of CPU time, against 700, 1,050 and 1,110.
- **The faster backoff won three of four simultaneous pairs**: 548 to 431†, 350 to 174†, 662 to 638, and 607 to 648. It matters when the clients' machine is short of CPU time too.
- **Refusing whenever the expected wait exceeded 300 ms broke the wake-up.** It settled more, 731 and with the backoff 860 of 3,600, but 4 to 10% of 5,000 wallets failed and the rest used 37 to 51% more CPU time. A wallet treated
  a closed handshake as a dead gateway, tried all others at once, and gave up. Now only a timeout starts the refusals, and a wallet waits 0.5 s and keeps trying. Every wallet then verified its balance, in every run.
  Four pairs had a wallets' p99 of 6.1†, 4.5†, 8.2† and 5.4† s, against 7.8, 4.9, 7.2 and 4.2 s before, so the wake-up neither gains nor loses.
- **A target of 150 ms settled 650, and a first backoff of 1 s settled 803**, against those 731 and 860.
- **A test found that an overloaded carrier starved new addresses.** A backlog of 375 handshakes spread over 1,024 earned sources always looked fresh, and a phone with its own address waited 800 ms. An overloaded client's sources are no longer earned.

The remaining loss is probably the refusals themselves. By the backoff's schedule a phone makes almost four attempts in such a run, so the core refuses about 10,000 connections a second, each with six system calls and a reset.
90% would need under 10 µs for each. A socket filter could drop them in the kernel, but the phone would then get no refusal. We did not build it.

A later attempt on an [oversubscribed machine](phones-in-a-stall.md#the-machine) was inconclusive. The four gateways settled 795 of 800 offered per second, and 303 of 2,400. Accepting and closing took about 30% of their profile.
With concurrent refusals counted once they settled 201. With no hedge for 3 s after a refusal they settled 325, and with a first backoff of 8 s as well 302. The load was 2 to 6 s behind its schedule in those four runs,
and the machine's speed differed by a factor of almost two between them. Only the first change was kept, because it shortens the wait after a brief overload.

## Floods

p99 in ms of firm / phones / carrier. Without a flood it was 100 to 110 in all these runs, where earlier builds had 52 to 72, and a flood that keeps the gateway busy lowers it to about 65. We did not find the cause.
Against that higher baseline, long polls and busy feeds were within a factor of 2 before any change.

| Flood | Change | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Silent connections, first 5 s | Eight listening sockets | 107 / 1,126 / 1,140 | 106 / 106 / 106; 109 / 110 / 107; 106 / 103 / 105 | Yes |
| Incomplete requests, first 5 s | The same | 105 / 344 / 316; 68 / 358 / 343 | 108 / 341 / 334; 108 / 259 / 255 | |
| Long polls | 2,048 streams instead of 16,384 | 151 / 110 / 102; 98 / 91 / 79 | 70 / 64 / 64; 64 / 63 / 63; 65 / 64 / 62 | Yes |
| Long polls | `GOGC=400` | | 64 / 63 / 63 | No: up to 1.5 GiB more heap |
| Long polls | Stream messages limited to an eighth of the cores | | 127 / 120 / 107 | No |
| Busy feeds | The same, a quarter and an eighth | 117 / 118 / 113; 113 / 99 / 100 | 69 / 68 / 67; 67 / 67 / 65 | No |
| Busy feeds | `GOGC=400`; one slot for pages; a quantum of 0.7 ms | | 116 / 98 / 91; 106 / 101 / 101; 122 / 110 / 109 | No |

We had blamed the collector for both floods. It explains the long polls, but busy feeds simply fill the cores. Limiting stream messages cures that, and by the cost estimates it would also hold a one-core gateway
to 25 busy feeds at full rate, or a statement to a quarter of its speed, while the core is idle. Waiting phones use `/v1/credits`, which has no heartbeats and keeps its old limit. So a stranger can still hold 16,000 goroutines there, with a connection for each.

## CPU time

| Part of the profile | A gateway, per phone | A waking wallet, committee of 25 |
| --- | --- | --- |
| TLS handshakes, with their allocation and system calls | 56% | 38%, for three |
| of it X25519, ML-KEM and P-256 | 12%, 12%, 8% | 7%, 10%, 10% |
| Verifying the chain and the header | | 18% |
| Handlers and admission | 9% | |
| Following the chain | 9% | |
| Accepting or dialing, and closing | 10% | 6% |
| The benchmark's delayed connections, with their system calls | | 9% |
| Background garbage collection | 3% | 5% |

Nothing that we tried lowered either figure.

| Attempt | Without | With |
| --- | --- | --- |
| Growing the goroutine's stack once before the handshake, gateway µs per phone | 875, 845, 802, 795 | 882, 853, 808, 795 |
| Profile-guided compilation, the same | 825, 869, 767 | 842, 896, 777 |
| Profile-guided compilation, ms per wallet | 6.93, 7.43 | 7.06, 7.59 |
| `GOGC` of 300 or 400 in the wallet process, the same | 7.47, 7.58, 6.93, 7.43 | 7.52, 7.04, 6.86, 7.15 |
| Eight sockets and the reset below, gateway µs per phone | 811, 803 | 811, 804 |

0.6 ms needs a quarter less, and so a faster handshake than `crypto/tls` has. That package accepts no other implementation of a key exchange, and ignores a client's order of groups, so the SDK cannot prefer the cheaper P-256 hybrid and keep X25519 as a fallback.

## Packets

Packets cost a small machine more than they cost loopback, so these three changes stay although they gained no CPU time here. The counts are from a capture in a private network namespace, with an MTU of 65,536.

| Change | Connection | Before | After |
| --- | --- | --- | --- |
| A reset instead of a TLS alert, once the client has closed | A witness's | 11 to 12 | 10 to 11 |
| The same, and corking a large response | The one with the balance and the chain | 20 to 23 | 15 |
| A small RPC's body in the packet of its headers | The same | 15 | 14 |

At an MTU of 1,500 corking saves little, because the chain fills its packets anyway.

## Transfers during a wake-up

5,000 wallets, three one-core gateways, a committee of four and 600 phones a second. With the wallets on 16 addresses of their own, transfers' p99 rose by 9, 10, 12 and 18%, and by 17 and 43%†. On the phones' address it rose by a factor of 3.6 to 4.7,
before and after these changes, because a gateway cannot tell a wallet's handshake from a phone's. An admission quantum of 0.7 ms instead of 2 ms gave 11 and 13%, so it stays at 2 ms.
