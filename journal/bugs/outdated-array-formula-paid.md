# Outdated results of an array formula were paid

- **Found by:** an independent test of the clients at 48128eb.
- **Symptom:** a workbook that requested a calculation paid last month's amounts.
- **Cause:** only the first cell of such a range holds the formula, so the others counted as values.
- **Fix:** a sheet is refused if an outdated array formula or data table covers a column that is read, or if it has a pivot table or query and the workbook refreshes one on load.
- **Cost:** such ranges are not confirmed by calculation, so correct results are refused too.
- **Tests:** `TestOutdatedArrayFormulaIsRefused`.
