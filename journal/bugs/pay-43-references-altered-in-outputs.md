# Follow-up files and CSV statements altered references

- **Found by:** an independent test of payouts and statements at 48128eb.
- **Symptom:** a follow-up paid `PO_x0041_x0042_7` as `PO_x0041B7`, and lost control characters. A spreadsheet in some locales read `R2027`, `Mo 1.5.` or `BENAR` of a statement as a value.
- **Cause:** the follow-up lacked the statement's escape. `IsConvertible` knew no currency symbols of letters, and no weekday without a month.
- **Fix:** both workbooks share one escape, which also covers control characters. An amount with three decimals gets a fourth, so that it is not ambiguous.
  `IsConvertible` has those symbols, dates and more booleans.
- **Not chosen:** escaping every short word before a number, which would change `INV 100` and `PO 4500` for importers.
- **Remains:** the symbols and booleans are lists, so a further locale can have others. The workbook format has no such limit.
- **Cost:** a reference such as `R2027` now gets an apostrophe in CSV. For the duplicate search it counts like a number, so an equal amount to the same recipient is a duplicate.
- **Tests:** `TestFollowUpKeepsEveryReferenceAndAmount`, `TestLocalNumbersDatesAndBooleansAreEscaped`.
