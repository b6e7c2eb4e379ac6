# A subtotal with a recipient was paid

- **Found by:** an independent test of payout and allocation files at 48128eb.
- **Symptom:** a report by supplier paid each supplier twice.
- **Cause:** a labelled row was compared only with the sum of all rows above it.
- **Fix:** `TotalDetector` compares it with every run of rows that ends just above it or starts just below it, allowing for rounding, and with its recipient's other rows.
  A formula that adds up its own column is a total without any label.
- **Without a label or a formula:** a row is refused if it has its neighbor's recipient, is the sum of the adjacent rows, and leaves a cell empty that they all fill.
  A row that differs from a payment in nothing, such as 70, 30 and 100 under one name, displays a payment and is paid. `--expected-total` catches that.
  No fix is possible: three real payments give the same file, so refusing it refuses them (`TestKnownIssueUnmarkedSubtotalIsPaid`).
- **Cost:** a real payment with such a word and such an amount is refused until its label changes. A label that the neighboring row shares, such as a payee named Total, is exempt.
- **Tests:** `TestTotalWithRecipientIsRefused`.
- **After an independent test of the fix:** `B2+B3` and a table's totals row were still paid, and a payee named `Wing Sum Chan` was refused beside an equal amount. Such a formula now counts
  as a label, and the total of a single row needs that row's address or a label of one word.
- **After a second independent test:** a shared formula, `SUMPRODUCT`, a range with its own sheet's name and a copy of another column's total were still paid
  (`TestTotalInSharedFormulaOrOtherColumnIsRefused`).
