# Beside a column "To be paid", the amount before deductions was paid

- **Found by:** an independent test of payouts at df4fcc2. 48128eb has it too.
- **Symptom:** `Amount,Deduction,To be paid` paid the first column, as did the usual headings in seven other languages.
- **Cause:** a second amount column was recognized only by a list of mostly English headings.
- **Fix:** a column to the right of the amounts is a second one, whatever its heading, if in every row it equals the amount plus or minus columns in between. The list also has the payable headings of each
  language in which the amount is recognized, for files without a column of deductions.
- **Cost:** such files need `--amount-column`, also where the derived column is only a cost to the payer.
- **Test:** `TestColumnWithThePayableAmountIsARival`.
- **After an independent test of the fix:** it refused an amount followed by its two parts, and counts and dates under `Hours paid` or `Paid until`. Such headings are now exempt.
- **Remained:** under an unknown heading, a column that follows from a percentage, or from a deduction left of the amount, was ignored.

**A second regression.** The exemption for counts and dates matched its words anywhere, so an independent test of 685557f was paid the full amount beside `To be paid this week`. It now matches only a whole short heading.
Five such headings joined the test, and both finders' scripts pass.

## The default is now a refusal

- **Cause of all three faults:** a column was ignored unless a list or an equation recognized it, so each gap in them paid a wrong amount.
- **Fix:** each visible column of numbers that differs from the amounts refuses the file. Both lists of payable headings and the search for equations are deleted. Values exclude dates, percentages, codes and counters.
  One list remains, of whole headings that cannot be the amount, and a gap in it only refuses. Money terms are in it only to the left of the amounts: `Net amount,VAT,Gross` and `Amount,Share %,Commission` end with what is owed.
- **Not chosen:** no headings at all. `Employee ID` with 1017 and `Maksettava` with 1017 have the same values, so every file with an identifier would be refused. Excluding whole numbers beside amounts with
  decimals would pay `1250.00,20,1000`.
- **Earlier batches:** if this is the only refusal and the batch has a record or a used key, it continues with the column that it began with. Another column under its name is a conflict.
- **Cost:** a file with numbers under an unknown heading, or with the parts of the amount after it (`Amount,Salary,Expenses`), needs `--amount-column` or `--expected-total`. A genesis needs such a column deleted.
- **Tests:** `TestColumnOfNumbersIsAmbiguousUnderAnyHeading`, `TestColumnsThatCannotBeTheAmountAreIgnored`, `TestBatchThatHasStartedWithTwoAmountColumnsIsResumed`. One case of
  `TestUnitOutsideTheAmountColumnIsChecked` now has a price that equals the amount, since a different one is refused.

**After an independent test of that fix.** Its exclusions by value were too wide: it paid eight files that 48128eb refuses, such as `Approved amount` with one number among `on hold`, and a zero-padded `Net pay`. Now one number
suffices, and leading zeros mark a code only if the amounts have none. A short list of payable words returns, only to turn the other exclusions off. The test also found refused dates and notes: `20270105` beside
six-digit amounts, `05.01.`, `2027.01` under `Period`, and `Flat 3.12` under `Notes`. They are accepted. The first two tests above have these cases.
It then found that the two built-in percentage formats of workbooks were refused (`TestColumnInABuiltInPercentageFormatIsIgnored`). A number in a format such as `00000` and an uncalculated formula still need the flag.
