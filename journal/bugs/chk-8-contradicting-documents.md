# CHK-8: the documents contradicted each other in 29 places

**Found by** an independent listing of the promises of 48128eb.

**Cause.** Facts were stated in several places, and a change rewrote only one of them.

**Fix.** Each pair was compared with the code, and the wrong or overstated side was rewritten. No behaviour changed.

| Subject | Now |
| --- | --- |
| Clocks | Within 0.5 s of UTC, which gives the 1 s between members that the bound needs |
| `--restored` | For a backup or snapshot, and not for a validator's own newest disk |
| Deleting `data/`, a gateway's replaceable data, the cost of damage, the disk budget, memory, replay at a restart, readiness in a stall, stake changes, proposal size | Each short statement names its exception, or links to it |
| Privacy, upgrades | The README's limits name the archive's operator, public existence, and the stop of all nodes |
| One order, a wrong clock, older wallets | The changelog no longer overstates them |
| The state directory | Its table has the old proxy token, the journals' part in the duplicate search, and version 1's keys |
| 8,192 or 32,768 payments, nonce allocation | The SDK's comments were outdated |
| Expiry, `not_executed` in payouts, a repeated key, a feed's silence, a finished batch on another host | Each says what is proved, and for how long |
| The results file, `/healthz`, `nalora status`, `--valid-for`, requests per transfer | The help texts and the table follow the code |

Earlier fixes had already ended three: two processes with one key (REC-17's text), and views in JSON and the audit of running nodes (REC-18).

**Test.** `TestReferenceMatchesCommands` holds the command reference to the help texts. No test can compare prose.
