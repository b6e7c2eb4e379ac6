# A subtotal with a recipient was paid

- **Found by:** an independent test of payout and allocation files at 48128eb.
- **Symptom:** a report by supplier paid each supplier twice.
- **Cause:** a labelled row was compared only with the sum of all rows above it.
- **Fix:** `TotalDetector` compares it with every run of rows that ends just above it or starts just below it, allowing for rounding, and with its recipient's other rows.
  A formula that adds up its own column is a total without any label.
- **Remains:** a subtotal with neither a label nor a formula cannot be told from a payment. `--expected-total` catches it.
- **Cost:** a real payment with such a word and such an amount is refused until its label changes. A label that the neighboring row shares, such as a payee named Total, is exempt.
- **Tests:** `TestTotalWithRecipientIsRefused`.
- **After an independent test of the fix:** `B2+B3` and a table's totals row were still paid, and a payee named `Wing Sum Chan` was refused beside an equal amount. Such a formula now counts
  as a label, and the total of a single row needs that row's address or a label of one word.
