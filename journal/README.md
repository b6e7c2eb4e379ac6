# Journal

Each entry records one design decision: the problem, the options that were tried with their numbers, and what failed. An entry describes the code of its time, and a later one may
replace it. The [documentation](../README.md#documentation) describes the present.

[bugs/](bugs) has one file for each bug: how it showed, its cause, its fix and its test.

## Agreement

- [Four choices that came before the first measurement](foundations.md)
- [Consensus: routing, leaders and timeouts](consensus.md)
- [One leader per term](terms.md)
- [Tests after the change from rotation to terms](terms-tests.md)
- [Crash trials, empty disks and Byzantine behaviors with one leader per term](fault-runs-with-terms.md)
- [The four gaps of the combined run](combined-run-gaps.md)
- [A quorum that needs a slow honest member](slow-quorum.md)
- [Review of the replaced fault tests](replaced-tests.md)
- [Three seconds with faulty leaders and gateways](byzantine-liveness.md)
- [The flood after a long stall, and the block limit](block-limit.md)
- [Block time that has run ahead](block-time.md)
- [Proposals without headers, and batches sent ahead](headerless-proposals.md)
- [Dissemination: batches ahead of proposals, or full blocks](dissemination.md)
- [A gateway that reaches no leader](undelivered-batches.md)
- [Validators that trail the quorum](trailing-validators.md)
- [Votes clock the leader, and the leader clocks the gateways](self-clocking.md)
- [Slow members](slow-members.md)
- [The goals of version 5's agreement](agreement-goals.md)
- [Overload that looks like a faulty leader](load-allowance.md)
- [A fence beside a crashed member](fence-beside-a-crashed-member.md)
- [Review of the stored vote, early execution and activation](stored-vote-review.md)
- [Staking rules that the design left open](staking.md)
- [Relay: subscriptions by the destination's leaders](relay.md)
- [Directory: contacts push, everyone pulls, and each shard keeps its own history](directory.md)

## Recovery

- [Read errors, and receipts that outlive their block](read-errors.md)
- [The recovery model: sequential losses, and terms](recovery-model.md)
- [Review of the recovery code](recovery-review.md)
- [The recovery drill](recovery-drill.md)
- [The restart ceremony](restart-ceremony.md)
- [A restart counter instead of clocks](restart-counter.md)
- [Orders that every shard has forgotten](forgotten-orders.md)
- [Review of the forgotten restart orders](review-of-forgotten-orders.md)
- [Stored notarizations, and forks that a ceremony has resolved](stored-notarizations.md)
- [A second process with a validator's keys](duplicate-process.md)
- [Witnesses of a cold start, and forks](witnesses.md)
- [Blocks in the vote log](voted-blocks.md)
- [Repair by record](repair.md)
- [Storing evolving consensus keys](signer-keys.md)
- [State sync](state-sync.md)
- [Sync, relay and block fetching: one state per source, one retry component](sync-sources.md)
- [Health from reported votes, and one list of conditions](health.md)
- [Activating a version without a stop](rolling-upgrades.md)
- [Following the upgrade and recovery guides](following-the-guides.md)

## Speed and storage

- [The baseline](baseline.md)
- [Capacity of one shard, and block pacing](capacity.md)
- [Execution speed](execution.md)
- [The account store at 12.5 million accounts](account-store.md)
- [Catching up and restarting at that size](catch-up.md)
- [Restarting a node of that size under load](restart-of-a-large-shard.md)
- [A subtree for the link leaves](link-subtree.md)
- [The cost of a block](block-cost.md)
- [A validator's intake: hints, packed batches and fewer messages](intake.md)
- [Signature verification with AVX-512 IFMA, and with AVX2](signature-verification.md)
- [Cheaper signature sums: FMA products and running sums](signature-sums.md)
- [Fixed costs: pacing by write latency](fixed-costs.md)
- [Threads on one core: two spare processors, and timer slack](event-loop.md)
- [One write per block](one-write-per-block.md)
- [The data path from the socket to the disk](data-path.md)
- [Slow leaders and trailing nodes at saturation](saturation.md)
- [The busiest shard among sixteen](busiest-shard.md)
- [Saturation on one machine, and validators that are far behind](one-machine.md)
- [Where the time goes](where-the-time-goes.md)
- [The fleet at version 4](fleet-of-version-4.md)
- [One shard of version 5 on separate machines](one-shard-on-separate-machines.md)
- [The national peak's busiest shard on separate machines](national-shard-on-separate-machines.md)
- [Phones on the busiest shard](phones-on-the-busiest-shard.md)
- [The fleet at version 5](fleet-of-version-5.md)
- [The national peak on the code of the release](national-peak-of-version-5.md)
- [Figures of version 5's earlier builds](figures-of-version-5.md)
- [Restarts in turn, long runs and outages on separate machines](long-runs-on-separate-machines.md)
- [Figures of earlier builds](earlier-figures.md), and [on separate machines](earlier-fleet-figures.md)
- [Telling the product from the machine](benchmark-method.md)
- [The cost of the load](load-cost.md)
- [The national peak's busiest shard](national-shard.md)
- [A saturated shard at version 5](saturated-shard-of-version-5.md)
- [Early execution, larger checks and lookups off the loop](pipelined-execution.md)
- [A saturated validator's time, by component](validator-cost-by-component.md)
- [The data path's goals, as measured](data-path-goals.md)
- [Another pass over the cost of a transfer](transfer-cost.md)
- [Throughput of versions 1 and 2 on one machine](earlier-figures.md)
- [What version 2 costs per transfer](version-2-cost.md)
- [What the fixes of version 4 cost](costs-of-version-4.md)
- [Chain storage: flat files instead of Pebble](chain-storage.md)
- [The archive and the disk budget](archive.md)
- [An archive that keeps up with 100,000 transfers a second](archive-pipeline.md)
- [Surviving the loss of a region](lost-region.md)
- [Memory of a large state, and the cost of a checkpoint](state-memory.md)
- [Reading idle accounts from the checkpoint](paged-state.md)
- [Peer links: no heartbeats, instances in place of deduplication](peer-links.md)
- [Fewer packets](packets.md)
- [The leader's fixed costs on a small machine](leader-cost.md)
- [What broke on separate machines](fleet.md)

## Gateways and phones

- [The cost of a phone's transfer](phones.md)
- [Phones in a long stall](phones-in-a-stall.md)
- [Datagrams for returning wallets](datagrams.md)
- [Admitting datagrams: cost, overload and floods](datagram-admission.md)
- [Many firms' clients, retries and overload at one gateway](many-firms.md)
- [Admission by the gateway's own saturation](admission.md)
- [Refusing handshakes, and what else a connection costs](handshake-overload.md)
- [Idle feeds](idle-feeds.md)
- [A gateway's cost per transfer](gateway-cost.md)
- [Gateway index: sorted runs over a receipt log](gateway-index.md)
- [Gateway overload: keep the backlog where it can be fair](gateway-overload.md)
- [What a gateway may say without history or disk space](gateway-absence.md)
- [The order of a backlog](backlog-order.md)
- [Gateways after a region's return](gateways-after-a-regions-return.md)
- [Sharing a gateway's HTTP server between sources](http-fair-share.md)
- [Charging HTTP/2 streams before they get a goroutine](http2-stream-meter.md)
- [Handshakes, inbound queues and the directory: an allowance per source](peer-admission.md)
- [The cost of a wake-up](wake-up.md)
- [Witnesses without a handshake](attestations.md)
- [Keeping phones off TLS when gateways are slow](handshakes-under-overload.md)
- [Ten times the capacity over HTTPS](https-overload.md)
- [The goals for phones and firms, as measured](phones-goals.md)

## Wallets and payments

- [Light client: hops, witnesses and retired committees](light-client.md)
- [Witnesses prove what they know](witness-rule.md)
- [Gateway discovery from a list that the union signs](gateway-discovery.md)
- [Balances that proofs do not disclose](privacy.md)
- [One state machine for the client](client-state-machine.md)
- [SDK: batching, failover and stalls](sdk-retries.md)
- [Payment keys](payment-keys.md)
- [The recent payment keys of a shard](recent-keys.md)
- [An account's key history](key-history.md)
- [A key has one spelling on every route](proxy-keys.md)
- [Keys in an SSH agent, and the proxy's OpenAPI file](custody.md)
- [Paying a file at most once](payouts.md)
- [Reading payout files, and writing statements](payout-files.md)
- [Payouts under payment keys](payout-keys.md)
- [A batch commits to its rows](payout-batches.md)
- [One reading of a payout file](payout-readings.md)
- [The control total of a payout](payout-totals.md)
- [ISO 20022 files](iso20022-files.md)
- [One settlement in the browser](browser-sdk.md)
- [The wallet page stores an intent, not a signed payment](wallet-intents.md)
- [A wallet's module without a second client](wallet-module.md)
- [Backups, amounts and history in the wallet page](wallet-page.md)
- [The network page](network-page.md)

## Checks

- [What continuous integration runs, and what it costs](continuous-integration.md)
- [Running the checks concurrently](concurrent-checks.md)
- [The simulator](simulator.md)
- [Review of the core's checks that changed for version 5](changed-checks-of-version-5.md)
- [Fault runs of version 4 on three cores](fault-runs-of-version-4.md)
- [Finding rare liveness faults from near misses](near-misses.md)
- [Generating 548 epochs of history](history.md)
- [What the benchmark observes, and how it checks it](history-check.md)
- [Liveness checks that follow transfers](liveness-checks.md)
- [The independent promise check](promise-check.md)
- [The promise check of version 5](promise-check-of-version-5.md)
- [Checking what a payer and a payee are promised](payment-check.md)
- [Changed checks of the ledger in version 5](changed-ledger-checks-of-version-5.md)
- [Changed checks of the benchmark in version 5](changed-benchmark-checks-of-version-5.md)
- [Review of what a node accepts from its peers](node-review.md)
- [Review of the clients and the gateway API](client-review.md)
- [Review of tickets, signature sums and the bound on streams](review-of-tickets-and-signatures.md)
- [Review of the ticket protocol against RFC 8915](review-against-rfc-8915.md)
- [Review of the state machine, `Exchange` and the datagram reader](review-of-the-state-machine-and-exchange.md)
- [Review of the clients' checks that changed for version 5](changed-client-checks-of-version-5.md)
- [Safe defaults of the wallets](wallet-defaults.md)
- [A repeated command must not pay twice](repeated-commands.md)
- [Downloading an account's keys over a slow link](key-download-on-slow-links.md)
- [Faulty members that make honest ones move bytes](bulk-data-under-faults.md)
- [Review: can one party spend another's share?](share-review.md)
- [Names with one meaning, and mechanisms that stay separate](names.md)
- [Running many local networks without collisions or orphans](devnet.md)
- [Requests, refunds, webhooks and proofs without a ledger change](requests-and-refunds.md)
- [Authorizations: holds, mandates and hash locks](authorizations.md), and [their review](authorizations-review.md)
- [Review of the restore, the off-site gateway and the catch-up](review-of-restore-and-catch-up.md)
- [Review of the restart counter](review-of-restart-counter.md)
- [Flaky tests of version 5](flaky-tests-of-version-5.md)
- [Review of attestations, the waiting table, the data path and freezes](attestation-and-data-path-review.md)
- [Review of unverified pages, announced credits and the load allowance](review-of-lazy-hashing-pulls-and-the-load-allowance.md)
- [Review of the phones' transports, the SYN filter and the backlog rule](review-of-transports-and-overload.md)
- [Review of the reserve after a restart, the relay's pacing and the heap reserve](review-of-the-reserve-pacing-and-heap.md)
