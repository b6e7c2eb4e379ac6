# Beside a column "To be paid", the amount before deductions was paid

- **Found by:** an independent test of payouts at df4fcc2. 48128eb has it too.
- **Symptom:** `Amount,Deduction,To be paid` paid the first column, as did the usual headings in seven other languages.
- **Cause:** a second amount column was recognized only by a list of mostly English headings.
- **Fix:** a column to the right of the amounts is a second one, whatever its heading, if in every row it equals the amount plus or minus columns in between. The list also has the payable headings of each
  language in which the amount is recognized, for files without a column of deductions.
- **Cost:** such files need `--amount-column`, also where the derived column is only a cost to the payer.
- **Test:** `TestColumnWithThePayableAmountIsARival`.
- **After an independent test of the fix:** it refused an amount followed by its two parts, and counts and dates under `Hours paid` or `Paid until`. Such headings are now exempt.
- **Remains:** under an unknown heading, a column that follows from a percentage, or from a deduction left of the amount, is ignored (`TestKnownIssueUnknownHeadingHidesPayableColumn`). Allowing terms on the left was
  rejected, because `Base,Amount,Bonus` has the same equation. Percentages were not tried.

**A second regression.** The exemption for counts and dates matched its words anywhere, so an independent test of 685557f was paid the full amount beside `To be paid this week`. It now matches only a whole short heading.
Five such headings joined the test, and both finders' scripts pass.
