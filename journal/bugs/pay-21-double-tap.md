# PAY-21: a double tap on Pay showed "Not sent" for a payment that was made

**Found by** an independent test of the wallet page at 48128eb.

**How it showed.** The second tap landed on "Send all" under the closed review, whose refusal replaced the payment's status.

**Cause.** The form took taps as soon as the dialog had closed, and "Send all" reported its failure as that of a payment.

**Fix.** The page ignores the pointer for 600 ms after a confirmation, and the message of "Send all" no longer says "Not sent".

**Cost.** None.

**Test.** "the second tap of a double tap on Pay does nothing" in `web/test/intents.js`, at two phone sizes.
