# SEC-18: A fork outran a slow witness, and gateway lists outlive their keys

**Found by** reading, in [witness-rule.md](../witness-rule.md), and shown by two expected failures.

**The slow witness.** A client cannot tell a slow gateway from a frozen one. Any finite wait lets a slower honest witness be overruled, and an infinite one lets one gateway stop every
wallet. So no complete fix exists. The wait is now 5 s where the risk is: the checkpoint's committee has no bond left. A page before the last is not trusted while a witness is silent,
so the longer wait is spent once. A wait of 10 s was rejected, because each new wallet would take that long for as long as one gateway is frozen.

A client that is on time waits less, and that is safe within the fault model: its committee has not retired, and it accepts that committee's headers without any witness.

**Cost.** With a frozen or unreachable gateway among its witnesses, a new wallet or one that slept for 64 epochs waits 5 s instead of 1.5 s. A refused connection costs nothing.

**Test.** `TestSlowWitnessRefutesAForkOfAnUnbondedCommittee`. `TestKnownIssueForkOutrunsSlowWitness` now has a round trip of 6 s.

**Lists, in part.** Anyone could post a list by retired union keys to the honest gateways, which then moved every wallet. A gateway now refuses a list that does not descend from the union in
its shard's registry, unless the list only hands over to that union (`TestRetiredUnionKeysCanOnlyHandOver`). The cost is that a union which changes its keys and its gateways after the
resolution needs two lists, and that a gateway which missed the handover takes only the list after it.

**Lists: witnesses.** One dishonest gateway could still give such a list to a wallet that had not seen the handover, and a high sequence number then excluded the true list for good. A wallet now asks two other operators before it
adopts a list. A list that lacks another's union change is refuted, and two conflicting handovers refute each other, so leaked keys can delay a change of the list but not make one (`TestWitnessesRefuteAListOfRetiredUnionKeys`).
Each new list costs three downloads instead of one, which `TestPhoneDownloadsAnAnnouncedListOnceAndThenNeedsOneRequest` now expects. A wait of 1.5 s in searches too made a wake-up through one surviving URL take 10.5 s, over its test's bound, so a search waits less.

**Lists: open.** A wallet still accepts such a list if no gateway that it asks serves the handover in time: `TestKnownIssueRetiredUnionSignsGatewayList`. An expiry would stop every wallet when the
union misses a renewal, and leaked keys can sign any date. A client could compare a list's union with the shard's registry, but the gateways of a false list would withhold that proof or,
with leaked validator keys, forge it.

**A veto by the registry was designed and rejected.** An honest gateway could prove the registry's union under a header, and the wallet refuse a list that does not descend from it. But then leaked validator keys could
prove a false union, veto the true list, and so keep a wallet on the witnesses of their own fork. That replaces one kind of leaked key with a commoner one. A veto without a proof lets dishonest gateways do the same with no key.

**No answer on a timeout was rejected again.** With three dishonest gateways and a slow honest one, a wallet receives the same messages, up to any deadline, as with three honest gateways and a frozen one. It must answer in the second case.

## An overloaded witness

**Found by** an independent test of the clients at df4fcc2. A wallet accepted a fork at once if the honest witness refused one request with 503, for the hash or for its chain.

**Cause.** Only a silent request was given time after others had confirmed, and a proof was requested once.

**Fix.** Both requests are repeated after their retry delay, within the time that a silent witness gets (`TestOverloadedWitnessRefutesAFork`).

**Cost.** A waking wallet that has asked an overloaded gateway waits up to 1.5 s, or 5 s after 64 epochs, and sends it a request each retry delay.
