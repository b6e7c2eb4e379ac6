# SEC-10, in part: A start from the genesis, an audit and the recomputation of receipts ignored the memory limit

**Found by** reading, at 48128eb.

**How it showed.** With 1.37 million accounts, an audit under `ulimit -d` of 640 MiB ran out of memory. So did a validator with 1.5 million accounts in its genesis.

**Cause.** Only the chain's own state could leave accounts on disk, and an audit did not read the limit.

**Fix.** A second state writes an indexed checkpoint of its own once it exceeds its share of the limit, and evicts as the first does. An audit frees the state with which it opened a chain, and
audits only as many shards at a time as fit. A state that must be built whole is refused before it is read, with the missing amount.

**Measured** in single runs. That audit passes in 69 s with a peak of 233 MiB. A gateway under 768 MiB recomputes the receipts of 1.16 million accounts in 49 s with a peak of
266 MiB, instead of 14 s and 539 MiB.

**Cost.** A second state that pages is several times slower. While one exists under a low limit, the chain's own state keeps half as many accounts.

**Limits.** The estimate has a margin: 1.5 million genesis accounts are refused at 704 MiB, where they used to start, and start at 768 MiB. A node whose genesis does not fit cannot start, even to download a snapshot. An audit that is killed leaves its directory in `$TMPDIR`.

**Tests.** `second_state_test.go` in `internal/core/chain`.

The crash of a syncing gateway under `ulimit -d` of 470 MiB had [another cause](thread-stacks-exhaust-the-data-limit.md).
