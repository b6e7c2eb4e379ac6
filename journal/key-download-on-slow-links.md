# Downloading an account's keys over a slow link

**Problem.** With 200,000 keys (3.2 MB) and 2 Mbit/s, a new host could not pay. It requested three pages of 1 MiB, took the low rate for a slow gateway, and asked the other two as well.
Nine pages shared the link, each outlasted the gateway's write timeout of 10 s, and each retry did the same.

| Option | Result |
| --- | --- |
| Smaller fixed pages | Not built: three attempts still share the link, and round trips limit a fast one. |
| Cancel a hedge that adds no throughput | Not built: only the last key exposes a lying gateway, and the honest one would start again. |
| **Size pages by their latency, and pause every attempt but the one expected to finish first** | Chosen |

A first page of 4,096 keys made a mock link of 256 kbit/s carry 45,360 keys for 30,000, because the first attempt has no measured rate until that page arrives. It is now 2,048.

`wallet send --key` from an empty state directory, with 200,000 keys, alternately against one network of three gateways on three cores of a busy machine:

| Link | Client of fc9d777 | Client of 4be7d254 |
| --- | --- | --- |
| 2 Mbit/s, where the keys alone need 12.8 s | Fails after 33.1 s and 8.3 MB, three times | 14.1, 13.3 and 14.1 s, with 3.3 to 3.5 MB |
| Loopback | 0.33, 0.13 and 0.30 s | 0.14, 0.11 and 0.12 s |

Without `--key`, the same payment downloads 4,297 bytes.

Unverified keys are not stored, so a download must fit one command's `--timeout`.

A random key needs no download, but a stored key count that other hosts had made stale caused one. The commands now read the count before they generate a key.

**A faulty gateway could renew the pauses.** By serving three pages at once and holding the fourth, it kept appearing to be the fastest. In the mock network, 60,000 keys that take 15 s
on the link took 79 s, and the delay grows with the number of pages. Six runs of the first fix took 30 to 33 s, which hid its tail:

| An attempt yields | Downloads | Median, s | Longest, s |
| --- | --- | --- | --- |
| For at most its own estimate, in total | 42 | 30 | 54 |
| For at most its own estimate, to each other attempt, so that two honest ones still take turns | 192 | 28 | 43 |
| **To each, for at most that and four times the other's first estimate** | 192 | 21 | 35 |

The tail probably came from estimates that were measured while attempts shared the link.
