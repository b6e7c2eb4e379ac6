# PAY-32: an idle client returned an earlier epoch's fee

**Found by** an independent test of the clients at 48128eb.

**How it showed.** Two epochs after the fee rose to 700, `GET /v1/tariff` returned 5.

**Cause.** The cached tariff lasted as long as the checkpoint's epoch, which moves only when the client verifies something else.

**Fix.** The cache also ends when the local clock, the gateways' clocks or a verified block reach the epoch's scheduled end. A lagging gateway's tariff no longer replaces that of a later epoch.

**Cost.** One read in each epoch, and up to ten a second while an epoch is overdue and payments lack `MaxFee`.

**Test.** `TestIdleClientReadsTheFeeOfANewEpoch` in `client`.

**A lagging gateway** cannot give a new client the fee of an epoch that has ended, because witnesses must confirm that an overdue epoch is open (`TestNewClientIgnoresTheFeeOfALaggingGateway`). Asking all gateways as well was tried, and only added requests in a stall.

**A replayed proof,** found by an independent test of the clients at df4fcc2. The parent of a closing header is accepted at any age, so one gateway could serve the previous epoch's fee under it. A tariff of an epoch before the
checkpoint's now fails, and the query asks another gateway (`TestTariffFromBeforeTheClosingBlockIsNotTheFeeInForce`).
