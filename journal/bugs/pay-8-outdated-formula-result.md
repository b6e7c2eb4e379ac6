# Last month's formula results were paid

- **Found by:** an independent test of payout and allocation files at 48128eb.
- **Symptom:** a filled template paid the stored result of the template.
- **Cause:** only the workbook's request for a calculation was read, and not a sheet's.
- **Fix:** stored results need confirmation if any sheet requests a calculation, a hidden one included, or if the workbook has the engine version 0, an incomplete calculation, or manual
  calculation without one on saving. So does a formula with `TODAY`, `NOW` or a random number.
- **Indirect dependencies:** the reader follows references, names, tables and shared formulas from each such function, by the lines that enclose its cells in each column
  (`TestFormulaThatDependsOnTheDateNeedsConfirmation`). Confirming all formulas instead would refuse a large workbook of lookups for a `TODAY` in its title.
- **Cost:** the other sheets of a workbook with formulas are scanned once.
- **Tests:** `TestEveryRequestForCalculationIsHonored`.
- **After a second independent test:** the library returns 0 for what it cannot calculate inside `SUM` or `IFERROR`, which confirmed a template's old 0. A result is now confirmed only
  if its formula and all that it depends on have listed forms (`TestOnlyKnownFormulasConfirmAnOutdatedResult`). That refuses `SUMIF`, `IFERROR` and tables where results can be outdated.
  A saved empty text was never checked (`TestEmptyResultThatDependsOnTheDateNeedsConfirmation`), and neither were the later cells of a shared formula.
- **After a third:** the library also miscalculates conditions, on empty cells, numbers as truth values and binary fractions, so no condition is confirmed any more. A table's columns now count
  separately, so that a column of overdue days does not refuse the amounts (`TestVolatileTableColumnLeavesOthersPayable`). Nor does a column after a lookup's result. `OFFSET` and `INDIRECT` can read any cell, so they are refused in a workbook with `TODAY`.
