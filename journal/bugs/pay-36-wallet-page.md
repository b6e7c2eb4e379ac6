# PAY-36: five faults of the wallet page under delays

**Found by** an independent test of the wallet page at 48128eb.

**How it showed.** The warning of a repeated payment was missing in an open review and before the history was read. A payment late in a stall had already expired. Pending payments piled up requests. Receive showed an earlier credit above a new request. A debit whose response was lost counted twice, and a reload forgot a debit.

**Cause.** Each decision used one source at one moment: the history when the review opened, the last block's time, the entry count of the last balance, or the payment's own response. Each retry also left its predecessor running.

**Fix.** The warning uses the stored intents too, and is rendered on every change. Under a stale balance, the validity counts from the local clock, unless the gateways report an earlier time. A repeated `pay` waits for the pending transfer. A credit must be later than the request by block time, or later than the next balance if the page was not current. A debit is stored with its intent, and one in the history counts too.
The page cannot tell sleep from a clock that was set, so after either it refuses a payment until it has verified a balance.
An independent test of the fix found that a stale balance still dated a request too early. Only a balance that shows no stall dates it now.

**Cost.** None.

**Test.** `web/test/delays.js`, and `TestRepeatedCallsShareThePaymentThatTheFirstLeftPending` in `client`.

**A regression.** An independent test found that a repeat followed a signing that had expired or was below the fee. Only two gateways' refusals end one, so with one running gateway the key hung. A repeat now signs again in both cases (`TestRepeatReplacesASigningThatOnlyOneGatewayCanRefuse`).

**Hedges without a stall proof.** An independent test of the clients found that under a wrong clock, five pending payments kept 40 requests open in a stall. A browser reports no stages, so no attempt ever became overdue.
There an attempt now counts as sent from its start (`TestPlatformWithoutStagesKeepsOnlyItsOldestAndNewestOverdueAttempt`). The browser script was not run again.

**Requests under a fast clock in a stall.** A lead of 13 requests/s did not reproduce: with three gateways, a pending payment, and a clock 20 minutes or 2 days ahead, the page sent 1.9 and 2.3 a second. Each refresh asks
every gateway, so the rate grows with their number. In a stall the page now refreshes every 6 s instead of 2 s.
