# LIV-5: With three operators, one dead gateway stopped all results

**Found by** an independent check of clients' records at 48128eb.

**Cause.** A client needs a source and two witnesses, and the tools accepted, and the docs recommended, exactly three gateways.

**Fix.** No client can confirm an epoch with the two that remain, unless it asks fewer witnesses. So `nalora genesis` and `union propose-gateways` refuse gateways of which one failure would
stop results, and say what to add. Every gateway of an existing network reports `too_few_gateways` until a list repairs it.

A network whose gateways all have loopback addresses is exempt. It runs on one machine, for tests, and no count of gateways makes it survive that machine. The reproducer builds such a
network, so it still shows the fault unchanged. Its adapted copy gives the gateways another address, and passes if three operators are refused and four keep their results.

**Cost.** An inventory with too few gateways is refused.

**Tests.** `TestGatewaysMustOutlastTheFailureOfOne`, `TestRetiredGatewaysGetTheListThatRetiresThem` for the command, and `TestSilentAndFalseWitnessesAreReplaced` for the client.
The expected failure is gone, because `TestTooFewWitnessesLeaveAnEpochUnconfirmed` requires its opposite.
The adapted reproducer fails at 48128eb and passes now.
