# In an outage of the archive, a wallet that had paid before could not pay

**Found by** an independent test of the archive at 48128eb.

**How it showed.** `wallet send` with its intact state directory failed with "no gateway supplied keys 1 to 1".

**Cause.** The key of a process's last payment entered its index only at the next refresh, from a gateway. By then only the archive had it.

**Fix.** On closing, the index adds the keys of the client's own verified receipts that continue it. The next refresh still checks them against the account's hash chain.

**Not chosen.** A last refresh would cost each command two more requests.

**Second fix.** The key of another host or of a killed process still needed the archive after a minute. A gateway now keeps its newest keys, up to 1/32 of its budget, although they are archived.

**Left.** An older key that a host lacks still needs the archive. No complete fix exists: paying without the key could pay twice, and the keys of all time exceed any budget. `TestKnownIssueOldKeysNeedTheArchive` shows it.

**Tests.** `TestHostNeedsNoGatewayForTheKeyOfItsOwnLastPayment` and `TestNewestKeysStayBesideAColdStoreWhileThereIsRoom`.
