# PAY-11: a pending payment raised its own fee limit

**Found by** an independent test of the clients at 48128eb.

**How it showed.** A proxy's request without `max_fee` ended with 202 under the fee 5. The fee rose during an outage, and the proxy signed the payment again with the limit 5,000.

**Cause.** A payment that was signed from the stored signing state took any `fee_above_limit` for a sign that the stored fee was old. It could not tell that from a later rise, and ignored its caller's context. A client that signed from the stored state never read the tariff, so this held for all its payments. A first read of the fee that an outage delayed had the same effect.

**Fix.** `findDefaultFeeLimit` is the one source of a default limit. It takes the verified fee only if that epoch had begun when the call started, and otherwise at most the fee that was known then. A signing with a new limit or expiry runs under the caller's context. After a client's first result, its state is that receipt's fee, until the epoch ends.
The stored fee has the end of its epoch, and is no limit after that. Otherwise a first payment could cost an earlier, higher fee, if the fee rose again while it was pending.

**Cost.** A payment whose first read of the fee waits across an epoch boundary can be refused once. A new client's first payment in an epoch takes one more request, unless it has a `MaxFee`, as the page's have.

**Test.** `TestPendingPaymentKeepsItsDefaultFeeLimit`, `TestStoredFeeIsNoLimitAfterALowerOneWasPaid` and `TestFeeThatRisesInAnOutageIsNoDefaultLimit` in `client`.
The reproducer was adapted to block only submissions, because a proxy now signs nothing while no gateway responds.
`TestStoredFeeOfAnEarlierEpochIsNoLimit` covers the stored fee.

**After an independent test of the fix.** The proxy checked the key before it called `Pay`, so a rise during that check counted as earlier than the call. `Account.StartCall` now records the start where a request arrives: in the proxy, the npm package and the commands (`TestProxyKeepsTheFeeLimitOfTheRequestsArrival`).

**An unchanged fee after an outage.** A client whose last fee was of an earlier epoch signed the limit 0 if an outage outlasted the epoch of its call. It now accepts the fee if that equals the last one that it knew
(`TestUnchangedFeeIsTheDefaultLimitAfterAnOutage`). Gateways prove only the current fee, so it also accepts one that fell before the call and returned to exactly that value during it.

**The adapted reproducer** pauses the validators for the signing, then kills them with the gateways, and restarts the gateways an epoch later. Its check is unchanged.

**Open:** that fee which falls and returns (`TestKnownIssueFeeReturnsDuringOutage`). The tariff's leaf has only the fee and the currency, so the client gets the same proofs as for a fee that never changed. Refusing both would
fail every payment that outlasts such an outage. A fix needs a proof of an earlier epoch's fee, which gateways do not store. The payment costs at most a fee that the client has seen, and `MaxFee` avoids it.
