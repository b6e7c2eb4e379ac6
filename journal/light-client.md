# Light client: hops, witnesses and retired committees

## Problem

A wallet that slept for 548 daily epochs must verify a balance with at most 100 KB and 25 ms (hops) or 1 MB and 160 ms (strict). The peer
needs 2.6 MB and about 330 ms link by link. Separately, a firm's client must cross an epoch boundary on a shard 290 ms away without missing a
900 ms p99.

## Strict against hops

`BenchmarkWake`: decode and verify, committee of 25, keys stepped every 32 epochs, chains made by the production ledger with certificates
that every member signed. Three runs each on one core of a shared Zen 5 machine. The library column was measured before vectorized
verification landed and the IFMA column after it, with a load average of 44; they were not run alternately.

| Stakes, members replaced | Mode | Steps | Bytes | Library, ms | IFMA, ms |
| --- | --- | --- | --- | --- | --- |
| skewed, 3 every 30 epochs | hops | 20 | 44,382 | 4.5 to 4.7 | 0.9 to 1.2 |
| | strict | 548 | 568,071 | 75 to 89 | 11 to 15 |
| equal, 3 every 30 epochs | hops | 18 | 49,436 | 5.4 to 6.5 | 1.0 to 1.7 |
| | strict | 548 | 849,037 | 139 to **181** | 15 to 23 |
| skewed, 10 every epoch | hops | 332 | 620,927 | 81 to 84 | 12 to 16 |
| | strict | 548 | 758,667 | 116 to 130 | 12 to 16 |
| equal, 10 every epoch | hops | 548 | 1,039,671 | 171 to 183 | 18 to 28 |
| | strict | 548 | 1,039,682 | 174 to 190 | 18 to 27 |

Phones run the library path. There, strict mode with equal stakes missed 160 ms in one run of three. Its 9,300 signatures have only a few hundred
distinct keys, so the portable verifier now adds up the scalars of each key, as the vectorized one does. With the `purego` tag, which also
turns off the assembly of SHA-2 and of the library, and a load average above 40, three alternating pairs went from 229, 227 and 228 ms to 135,
135 and 216 ms. Three later runs took 132, 143 and 144 ms. Hops are the default; strict stays as an option.

What makes strict mode fit, by arithmetic rather than by separate runs: a member that did not change costs 1 byte instead of 33 (about 440 KB
over 548 links), and certificates are trimmed to a minimal quorum (17 of 25 signatures with equal stakes, 9 with the skewed ones: 280 to 560 KB, and
as many verifications). Key steps, not turnover, set the number of hops: 548/32 is 17. Certificates with fewer signers make hops shorter.

## Witnesses confirm the closing header, not the document

The starting design, and the first API draft, had witnesses agree on a stake document. That leaves a hole: the design accepts a closing header of
any age relative to `ends_at`, so a retired quorum can sign a *fresh* closing header with false accounts that names the *true* next document.
Witnesses would agree. Agreeing on the closing header's hash covers the document and the state, in 32 bytes.

The same quorum can also backdate a receipt into its own epoch, for a wallet that never learned that the epoch ended. Receipts have no freshness
rule, since a stalled shard's last header is still final. So once the clock is 3 s past `ends_at`, witnesses must say that the epoch is still open.
The price is about 2 s per stale read on a shard that is stalled across a boundary (3.5 s for the whole command, measured once).

## Epoch changes without a round trip

Catching up on demand costs one round trip to the far shard, 290 ms on top of about 450. Instead the client requests the next link and the witnesses' hashes
1 s before the boundary, and gateways hold those requests until the epoch closes. In the virtual-time test the added latency is 0.

Catch-ups are per gateway, not per shard. With one per shard, a gateway that claims epoch 2^60 would block the honest ones.

## What failed

- **Three gateways and two witnesses leave no slack.** One dead gateway stops a client at the next boundary. Gateways of other shards already follow
  every shard's epochs, so they stand in.
- **Those stand-ins were asked once, before the boundary.** They did not know the answer yet, and the client then waited 20 s for a withholding
  gateway. The `lie` fault found it. Witnesses are now asked again once the chain proves that the epoch closed: the same run settles everything, with a same-shard p99 of 0.5 s.
- **A fork's header raised the minimum height** before its history proof was checked, so honest gateways then looked behind. A unit test found it; the checks were reordered.
- **A balance was checked for age before the catch-up, not after.** A wallet that was starved of CPU accepted a header 11.8 s old. The history
  check found it.
- **A false witness cost 3 s in every epoch**, while the client waited for its chain. Not waiting at all would accept a fork against an honest
  dissenter. It now waits once per gateway and examines later dissent in the background. That one wait remains, and shows as a 3 s p99 in short runs with a lying gateway.
  We kept it: a shorter wait would let fast liars outrun a slow honest witness, which weakens the trust assumption.

## WebAssembly

| Build | Size | Compressed |
| --- | --- | --- |
| Package `client` (net/http, Connect, protobuf) | 17.4 MB | 4.1 MB |
| Package `lightclient`, with the host's `fetch` and the JSON API | 4.6 MB | 1.3 MB |

The second costs about 230 lines that repeat the SDK's transport and payment flow, but no verification rule. In headless Chromium, on loopback, from navigation to a verified
balance after 548 epochs (skewed stakes; three runs under load): 0.46 to 0.51 s with hops, of which 0.11 to 0.14 s is the wake-up, and 1.0 to 1.3 s in strict mode.

`go install` runs no build step, so the compressed module is committed. Compiling it when the devnet starts would need a toolchain and the sources next to
a release binary. The browser tests run the committed file, so they fail when a format change makes it incompatible.

The module now contains package `client` after all: [One settlement in the browser](browser-sdk.md). The witness rule was
replaced too: [Witnesses prove what they know](witness-rule.md).
