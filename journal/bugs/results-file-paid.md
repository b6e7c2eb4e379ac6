# A results file was paid as a payout

- **Found by:** an independent test of the clients at 48128eb.
- **Symptom:** a loop over `*.csv` paid the results of its first run, at 100 times the amounts.
- **Cause:** the results have the headings of a payout, in minor units.
- **Fix:** a file with the columns `status` and `iso20022` is refused.
- **Cost:** filtered results can no longer be paid; `--retry-rejected` and `--withdraw` do that.
- **Tests:** `TestResultsFileIsNotPaid`.
