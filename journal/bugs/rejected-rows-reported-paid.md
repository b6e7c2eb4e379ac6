# Rejected rows were reported as paid

- **Found by:** an independent test of the clients at 48128eb.
- **Symptom:** a run that could not read the receipts said that the file "had paid" its rows.
- **Cause:** the check for a finished batch counted a used key as a payment.
- **Fix:** the refusal says that the results are unknown.
- **Cost:** none.
- **Tests:** `TestRowsWithoutReceiptsAreNotCalledPaid`.
