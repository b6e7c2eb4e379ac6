# In an outage of the archive, a wallet that had paid before could not pay

**Found by** an independent test of the archive at 48128eb.

**How it showed.** `wallet send` with its intact state directory failed with "no gateway supplied keys 1 to 1".

**Cause.** The key of a process's last payment entered its index only at the next refresh, from a gateway. By then only the archive had it.

**Fix.** On closing, the index adds the keys of the client's own verified receipts that continue it. The next refresh still checks them against the account's hash chain.

**Not chosen.** A last refresh would cost each command two more requests.

**Left.** A key that the index lacks still needs the archive: that of another host, of a killed process, or a generated one, for which no index is opened. Paying without it could pay twice.

**Test.** `TestHostNeedsNoGatewayForTheKeyOfItsOwnLastPayment`.
