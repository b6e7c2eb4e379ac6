# Last month's formula results were paid

- **Found by:** an independent test of payout and allocation files at 48128eb.
- **Symptom:** a filled template paid the stored result of the template.
- **Cause:** only the workbook's request for a calculation was read, and not a sheet's.
- **Fix:** stored results need confirmation if any sheet requests a calculation, a hidden one included, or if the workbook has the engine version 0, an incomplete calculation, or manual
  calculation without one on saving. So does a formula with `TODAY`, `NOW` or a random number.
- **Remains:** a formula that reaches `TODAY` only through another cell is paid as it was saved.
- **Cost:** the other sheets of a workbook with formulas are scanned once.
- **Tests:** `TestEveryRequestForCalculationIsHonored`.
