# An unpaid row of version 1 read as settled

- **Found by:** an independent test of the clients at 48128eb.
- **Symptom:** `week-1/payroll.csv` reported the payment of an equal row of `week-2/payroll.csv`.
- **Cause:** version 1 kept them apart by their paths. Their keys are equal, and the import gives each to the newer journal.
- **Fix:** a run is refused if a row that its own journal has not settled has a nonce that another file's journal signed.
- **Remains:** a host without those journals cannot tell the two files apart.
- **Cost:** its unpaid rows must be paid under a new name.
- **Tests:** `TestVersion1RowDoesNotTakeResultOfAnotherFile`.
