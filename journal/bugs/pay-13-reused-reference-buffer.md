# PAY-13: `SubmitPayment` kept the caller's buffer

**Found by** an independent test of the clients at 48128eb.

**How it showed.** With one buffer for all references, a repeated job reported 8 of 9 settled payments as `not_executed` or `conflict`, and payments that were signed again all got the last reference.

**Cause.** The settlement and the signed transaction kept the caller's slice. The settlement also kept the pointer `MaxFee`.

**Fix.** `newSettlement` copies both, and `AttachSignature` copies the payload.

**Cost.** Two copies of the payload for each signing.

**Test.** `TestCallerCanReuseItsBuffersAfterSubmitPayment` in `client`.
