# ARC-8: repeats of archived payments never finished, and blocked new ones

**Found by** an independent test under load at 48128eb, with stores that respond in 40 ms.

**How it showed.** Of 1,000 old payments that a proxy repeated, most stayed `unknown`, and so did all its new payments for minutes. A finished payout failed on another host.

**Cause.** The gateway looked up 256 transactions inside the stream's loop, and sent nothing meanwhile. The SDK cancelled the stream after 2 s, which discarded the lookups, took the silence for a stalled shard, and put the same transfers first again.

**Fix.** Each lookup in the archive is a [job](arc-7-archived-statement-times-out.md) beside the stream, and its result leaves when it is ready. An address runs 16 in order of arrival, since equal time slices would finish all of them late.
A search tries the segment of the account's last hit first.

The SDK asks with `skip_archive`, and moves what two gateways defer to a lane with its own timeouts and its own view of the gateways. After 5 s without a result, `LookUpKeys` asks for one key directly, and ends only if that brings nothing either.

In one run with stores that took 106 ms, 1,000 repeats from a few segments settled within 3.0 s, and 200 new payments beside them within 0.1 s each. The finished payout took 11 s on a second host.
A new proxy of an account with over 40,000 keys needed 17 s for its first payment.

**Not chosen.** Answering `PENDING` at once needs no new field, but the SDK takes that for a failing gateway, and other clients would have to poll.

**Cost.** Two more round trips for an archived repeat. Each archived result has its own proof.

**Left.** Old transfers still count against `MaxPending`. One with a nonce holds back its sender's nonces that are more than a window higher, because the SDK cannot trust the claim that it has executed.

**Tests.** `TestStreamSendsNewResultsAndHeartbeatsWhileItWaitsForTheArchive`, `TestSkippedArchiveDisclosesNothingToAWrongKey`, `TestArchivedRepeatsFinishAndDelayNoNewPayment` and `TestOneGatewayCannotSendNewPaymentsToTheArchiveLane`.
