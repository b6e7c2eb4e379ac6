# In an outage of the archive, a wallet that had paid before could not pay

**Found by** an independent test of the archive at 48128eb.

**How it showed.** `wallet send` with its intact state directory failed with "no gateway supplied keys 1 to 1".

**Cause.** The key of a process's last payment entered its index only at the next refresh, from a gateway. By then only the archive had it.

**Fix.** On closing, the index adds the keys of the client's own verified receipts that continue it. The next refresh still checks them against the account's hash chain.

**Not chosen.** A last refresh would cost each command two more requests.

**Second fix.** The key of another host or of a killed process still needed the archive after a minute. A gateway now keeps its newest keys, up to 1/32 of its budget, although they are archived.

**Left.** An older key that a host lacks still needs the archive. `TestKnownIssueOldKeysNeedTheArchive` shows it. No complete fix exists:

1. A host without the keys must pay a new key, and must not pay a used one. So what it can reach in the outage has to decide exactly whether a key is in the account's set.
2. Keys are chosen by the payer, and have 128 bits. Two different sets need different states, because some key is in only one of them. So n keys need about n × (128 − log₂ n) bits.
3. The budgets of the validators and gateways are finite, and n is not. An accumulator does not help: its proof of absence is computed from the whole set.

A filter with false positives refuses only some new keys, but at a fixed size their share tends to 1. It would also be a gateway's unproved claim, and a false one pays twice. A larger share of the budget only moves the bound.

**Tests.** `TestHostNeedsNoGatewayForTheKeyOfItsOwnLastPayment` and `TestNewestKeysStayBesideAColdStoreWhileThereIsRoom`.
