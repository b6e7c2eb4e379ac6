# Recurring payouts had no duplicate search, and could continue last month's batch

- **Found by:** the list of the promises and limits of 48128eb.
- **Symptoms and causes:** a payroll with equal rows had to pass `--allow-duplicates`, because the window was fixed at 45 days. The search ended after 100,000 entries.
  Next month's file with the name and rows of an unfinished batch paid only what that batch had left.
- **Fix:** `--duplicate-days` shortens the window. The search reads backward until it has left the window. A file that names its batch, and was written 12 hours or more after the
  batch started, needs `--batch`.
- **Remains:** two transactions with one explicit nonce and equal content are the same payment. Nothing distinguishes the second from a retry of the first, so no fix is possible
  without paying retries twice (`TestKnownIssueEqualPaymentsUnderOneNonceMerge`).
- **Cost:** an account with more than 100,000 entries in the window reads them all.
- **Tests:** `TestRecurringPayoutKeepsItsDuplicateSearch`, `TestSearchCoversItsWholeWindow`, `TestNextMonthsFileDoesNotContinueUnfinishedBatch`.
- **After an independent test of the fix:** a batch whose only unpaid rows were rejected skipped the check (`TestNextMonthsFileDoesNotReportRejectedBatch`).
