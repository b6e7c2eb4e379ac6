# Beside a column "To be paid", the amount before deductions was paid

- **Found by:** an independent test of payouts at df4fcc2. 48128eb has it too.
- **Symptom:** `Amount,Deduction,To be paid` paid the first column, as did the usual headings in seven other languages.
- **Cause:** a second amount column was recognized only by a list of mostly English headings.
- **Fix:** a column to the right of the amounts is a second one, whatever its heading, if in every row it equals the amount plus or minus columns in between. The list also has the payable headings of each
  language in which the amount is recognized, for files without a column of deductions.
- **Cost:** such files need `--amount-column`, also where the derived column is only a cost to the payer.
- **Test:** `TestColumnWithThePayableAmountIsARival`.
