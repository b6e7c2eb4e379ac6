# A waking wallet got no balance while three of six gateways were silent

**Found by** an independent test of the witness rule's fixes. 48128eb has it too.

**Cause.** One more witness was asked after 3, 6 and 12 s, and the confirmation ended after 10 s, so the fifth was never asked.

**Fix.** The doubling exists for gateways that are all slow. It now starts again when a further witness confirms, since that shows that they are not.

With four silent witnesses ahead of the first that responds, an attempt still ended before that one was asked. So when the 10 s end, all remaining witnesses are asked, and get 10 s more.

**Tests.** `TestWalletWakesWhileThreeOfSixGatewaysAreSilent` and `TestWalletWakesBehindAnyNumberOfSilentWitnesses`.
