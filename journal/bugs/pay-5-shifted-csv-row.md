# A shifted CSV row paid an invoice number

- **Found by:** an independent test of payout and allocation files at 48128eb.
- **Symptom:** `Invoices 20417;20418;75.50` paid 20,418.00 EUR.
- **Cause:** cells were counted only between commas, and only against the header.
- **Fix:** for every delimiter, a row is refused if it is longer than both the header and another row. If it is longer than only one of them, it is refused when joining cells
  gives another amount or reference.
- **Failed attempt:** any filled cell after a reference counted as a second reading. That refused ordinary files in which the amount follows the reference.
- **Cost:** a file whose rows omit empty last cells can be refused although nothing is shifted.
- **Tests:** `TestShiftedRowIsRefusedWithEveryDelimiter`.
- **After an independent test of the fix:** a delimiter after every data row was refused. It is accepted again, unless every row has a second amount.
