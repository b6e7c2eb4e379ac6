# Witnesses without a handshake

**Problem.** A waking wallet cost the gateways 3.6 to 5.4 ms, against a goal of 2. It opened three TLS connections, and two of them brought only public facts: a witness's closing hash, and whether a second operator has a newer header.

| Option | Verdict |
| --- | --- |
| An HPKE first contact | The client needs each gateway's public key. In the gateway list that key must stay secret for 18 months. Under the certificate it needs a second round trip, and a hybrid key fills a datagram. |
| One signed closing hash per epoch | It has no nonce, so it cannot state that an epoch is open, or that there is no newer list or header. |
| One signature per query | A spoofed datagram would cost an RSA signature. |
| **A signed hash tree of statements with their queries' nonces, under the TLS key** | Chosen. It needs no new key and no new trust. The wallet still chooses its witnesses, and asks as many. |

The second operator's statement replaces its read only if it names a lower header than the first read, or the same. That gateway could always have responded with such a header, so the check is as strong as before.

An attestation brings no ticket. A wallet that is fewer than 7 epochs behind therefore still shakes hands, so that its next epoch change and its watches need no connection.

## Costs

- Without UDP, or at a gateway behind a proxy, a witness is asked 400 ms later. That is part of the 1.5 or 5 s in which a slow honest witness must be heard.
- The certificate's key signs a second kind of message. Its prefix is that of TLS 1.3, with another context string.
- Anyone can have a gateway send three times their bytes to another address, for a quarter of its CPU time. At half of that time, a flood raised the p99 of payments to 1,089 ms. At a quarter it is 21 ms.

## Result

`wake-shard.toml`, in gateway CPU time per wallet. The load's wallets use datagrams now, so a wallet without UDP still costs what it did.

| Machine | Before | After |
| --- | --- | --- |
| 16 shared Zen 5 cores, one run each | 2.1 ms | 0.97 ms |
| The benchmark machine, quiet, one run | | 1.41 ms |
| The same on a disturbed host, alternating runs of fc9d777 and 667204a4 | 4.79, 5.22 and 3.31 ms | **2.95, 2.46 and 2.11 ms** |

The goal of 2 ms is met only on a quiet machine. In the disturbed runs the p99 of payments rose by 3, 51 and 64%, against a goal of 10%. `wake-crowd.toml` held every promise in four runs, at 2.0 to 2.4 ms.
