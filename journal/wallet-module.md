# A wallet's module without a second client

## Problem

[One settlement in the browser](browser-sdk.md) accepted a module of 3.3 MB, on the guess that it is downloaded once per release. The server sent no cache headers, so it was
downloaded at every load. At 1.6 Mbit/s and 150 ms the first balance took 18.9, 19.1 and 19.1 s, and a reload 18.7, 18.9 and 18.5 s. The target was 1.3 MB, 8 s and 1.5 s.

## What each step gained

Each row includes the steps above it. Sizes are of the stripped module.

| Step | `gzip -9`, MB | `xz`, MB |
| --- | --- | --- |
| Before | 3.28 | |
| No `net/http`, `crypto/tls`, Connect, protobuf runtime, TOML or node configuration | 1.71 | |
| No inlining | 1.60 | 1.12 |
| The host's `JSON.parse` and 90 lines of reflection in place of `encoding/json` | 1.50 | 1.06 |
| Inlining again for signatures and hashes | 1.50 | 1.06 |
| Added meanwhile: the history, and the single-request payment path | 1.56 | 1.09 |
| The linker drops the batching lanes, behind the constant `canBatch` | 1.52 | 1.07 |

The earlier entry rejected a hand-written protocol because every new method must join it. The messages are now generated from the same schema, by protobuf-go-lite, so only the
framing and one line per RPC are written by hand, and a missing one fails the build. Payments and verification are the SDK's own code.

With `gzip` the module misses 1.3 MB, which version 1 met with a much smaller client. Code generation is not the way there: the runtime alone is 0.30 MB of code, and
the data section, which holds Go's function and type tables, was 0.75 of the 1.71 MB.

| Option | Result |
| --- | --- |
| `wasm-opt -Oz` | 8% less before compression, 0.5% less after it, and 77 s per build. Rejected. |
| Brotli | 1.15 MB where `xz` gave 1.12 MB. It needs a `Content-Encoding` header, which each host of the package would have to configure. |
| **`xz` with a decoder in the script** | The decoder has 20 KB before compression, works on any static host and in Node.js, and runs while the download does. |
| Removing the key index's files and `net/url` | Not built. All their code is under 30 KB compressed, and each would need a second implementation. |
| Removing line tables after linking, or bounds checks | Not built. The first depends on the linker's internals, and the second is unsafe on untrusted input. |

## Loading

The module's name holds its hash, and the HTML preloads it. The balance and the fee are read in one round trip, without a preflight. Alternating with the runs above, the first
balance took 6.72, 6.75 and 6.75 s, of which 5.6 s is the transfer itself. A reload took 0.76, 0.92 and 0.65 s.

A round trip of 3 s showed one more fixed timeout: a stream of entries had 4 s for its first message, including the connection. That timeout now doubles after each failed round.
