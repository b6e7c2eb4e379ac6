# Keys in an SSH agent, and the proxy's OpenAPI file

Every process that paid held a plaintext key, and only prose described the proxy. An agent's Ed25519 signature is a plain RFC 8032 signature,
so signing through the SSH agent protocol needed no change to the ledger.

All figures come from a 32-core machine that ran other work, with a load average near 25. Ranges span three runs, which alternated
except in `BenchmarkRecordRequest`.

## The cost of an agent

`BenchmarkAgentPayments` gives the payments per second of one proxy.

| Location of the key | Round robin (062d1a5, one run) | Hedged (d689f42) |
| --- | --- | --- |
| Wallet file | 22,795 | 18,975 to 34,364 |
| Go keyring agent | 11,669 | 12,614 to 15,819 |
| One OpenSSH agent | 1,269 | 1,379 to 1,434 |
| Four OpenSSH agents | 4,392 | 4,795 to 5,217 |

OpenSSH signs on one core, which is why `--agent` can be repeated. The columns were measured at different times, so they show only that hedging
has no large cost.

| `nalora pay` on two local shards (d689f42) | Wallet file | One OpenSSH agent |
| --- | --- | --- |
| 10 rows | 0.17 to 0.38 s | 0.18 to 0.27 s |
| 5,000 rows | 0.26 to 0.43 s | 3.31 to 3.40 s |

## An agent that hangs

The first signer (062d1a5) used the agents in turn, and tried the next after an error. That covered a stopped agent, but one that accepted requests
without responding held its share of the payments for the one-minute timeout. A shorter timeout would fail an agent that asks its user to confirm.

The signer now uses `failover.Plan`, as requests to gateways do. After 1 s it also asks another agent, and the slower one enters backoff. With one
of two agents hung, 50 concurrent signatures took 1.04 s. In return, several agents that ask for confirmation can each ask for the same signature.

## Metrics and the request log

In `BenchmarkRecordRequest`, metrics cost 0.18 to 0.21 µs per request, and 3.3 to 3.9 µs together with the log. In a whole proxy the noise was
larger than that: 23,949 to 28,781 payments/s without the log, and 27,949 to 32,695 with it.

## The OpenAPI file

The file is written by hand, because a generated server would replace the proxy's strict parsing of bodies and keys. Tests compare the file
with the route table and the response types, and a generated client calls every operation through a validator. The published schemas permit
unknown fields, so that a new field breaks no client, but the validator forbids them. OpenAPI 3.0 has no schema for the lines of a stream, so the
feed's body is not validated.
