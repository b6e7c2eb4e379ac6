# The search for other forms of a reference refused valid rows, and ran into the timeout

- **Found by** an independent test of payouts at df4fcc2.
- **Symptom:** `instalment 12/12` was a duplicate of `instalment 2/12`, and `Jan week 2 day 1` of `Jan week 1 day 2`. A file of 150,000 equal amounts to one recipient ended with "no result for 30s".
- **Cause:** the misreadings of version 3 were applied to every debit, while the timeout ran. Any text with a month lost its weekdays and the order of its numbers.
- **Fix:** a debit inside a finished batch of version 4 is not misread. The comparison runs after the entries are read, with the timeout paused. Only an unbroken sequence of numbers and date words is a date.
- **Remains:** against a debit outside such a batch, the comparison still takes about 0.3 ms for each row with its recipient and amount.
- **Tests:** `TestDateInAnotherLanguageIsDuplicate`, `TestMisreadAndDisplayedReferencesAreDuplicates`.
- **After an independent test of the fix:** a word such as "den" separated a weekday from its date, so a misread row was paid again. Such words now continue a date. A row counts as the misreading of a debit only in a
  follow-up or a refused file.
- **Open:** `INV-101-1` is still refused after a single payment of `INV-100-1` with the same recipient and amount (`TestKnownIssueSimilarReferenceIsRefused`). Version 2 misread workbooks and wrote no record, so its rows
  look like single payments, and dropping the comparison would pay them again. A time bound does not help: on a new network of version 4, the released version 2 still paid a cell that displays `INV-101-1` as `INV-100-1`.
- **A misread reference that a follow-up paid** was not compared, because its debit lies inside a batch of version 4, so the displayed text was paid again. The record of a follow-up now has `/` before its ID, and its debits
  are compared (`TestMisreadAndDisplayedReferencesAreDuplicates`).
