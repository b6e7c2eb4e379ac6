# One settlement in the browser

## Problem

The WebAssembly module had its own transport and payment flow, to stay at 1.3 MB. Its nonces were a counter in memory. With payment keys,
that flow would have had to repeat the key index, the points, the fee limit and the rules for signing again.

The page had two faults of its own. It kept one pending payment per account, so a second tab overwrote the first one's and both showed
whichever result came last. And a payment settles faster than a double tap, so disabling the button during it prevented nothing.

## Size

Stripped, `gzip -9`. The first and third to fifth rows are small probe programs that link the named code.

| Build | Size, MB | Compressed, MB |
| --- | --- | --- |
| Package `client` with `http.Transport` | 17.7 | 4.11 |
| **Package `client` over the host's `fetch`**, the whole module | 14.2 | 3.27 |
| The old module and Connect's client | 11.9 | 2.88 |
| The old module, protobuf, and only an import of Connect | 10.4 | 2.62 |
| The old module and protobuf | 8.2 | 2.05 |
| The old module | 4.7 | 1.30 |

We expected that replacing `http.Transport` would remove most of the growth. It removes under a third: protobuf costs 0.75 MB, and merely importing
Connect 0.57 MB more. A hand-written Connect protocol would save about 0.8 MB, and a second, JSON-speaking client under a narrow interface
perhaps 1.5 MB. Each is a second implementation that every new method must join, which is how the module fell behind. We kept one client and
pay 2 MB, once per release: 3 s at 5 Mbit/s. Only `client/transport_js.go` differs from the SDK.

In Chromium on loopback, navigation to a verified balance after 548 epochs took 712, 787 and 781 ms with the old module, and 891, 953 and
1,095 ms with this one. The two ran in turn, on a shared machine with a load average above 100.

## What had to be added

- **Node.js would not exit.** The SDK follows epochs on a timer, and Go's timers are Node's. The loader unreferences them, and each call holds
  a timer of its own while it runs.
- **Version 0.1 promised a final result for a stored payment.** It proved that an expired one had left its nonce unused. That is no longer final,
  so `submitPayment` cancels an expired payment, which costs the fee.
- **Version 0.1 chose nonces for its caller.** The SDK takes equal content under one nonce for one payment. For a stored payment of 0.1 that would
  report two tabs' equal payments as settled, so there the transaction ID must match.

## The page

The form is cleared as soon as a payment is signed, so a second tap finds nothing to send, at any speed. Deriving the key from the content was
never an option: it merges two equal payments. Each pending payment has its own storage entry and Web Lock. A page that loads adopts
only entries whose lock is free. Waiting for the lock instead would hand a payment to another tab whenever its own tab reloads.

[Stored intents](wallet-intents.md) later replaced the locks.

[A later change](wallet-module.md) kept the one client, and cut the module to 1.07 MB.
