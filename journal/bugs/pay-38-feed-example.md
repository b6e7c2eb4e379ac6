# PAY-38, in part: The SDK guide's feed example booked a batch's record as income

**Found by** the list of the promises and limits of 48128eb.

**Cause.** A payout batch is recorded as a transfer from the account to itself, and the example recorded every credit.

**Fix.** The example skips a credit whose counterparty is the account. No test runs the example.

The other part of this row is [the bank reference](pay-38-bank-reference.md).
