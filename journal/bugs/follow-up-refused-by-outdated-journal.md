# A follow-up file was refused as a duplicate of its withdrawn rows

- **Found by** an independent test of payouts at df4fcc2.
- **Cause:** the host's journal still had the rows in flight, because another host had withdrawn them, or because version 2 had named that journal differently.
- **Fix:** a row in flight counts as a payment unless the account's entries have the cancellation of its key.
- **Test:** `TestRowInFlightThatAnotherHostHasWithdrawnIsNoDuplicate`.

An independent test at 3628e0fc found the same refusal for a row that the host last saw as `refused`. Such a row is now compared with the ledger's cancellations too, and the test covers both statuses.
