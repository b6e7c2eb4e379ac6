# A column that said `cents` or `usd` was ignored

- **Found by:** an independent test of payouts at df4fcc2. 48128eb has it too.
- **Symptom:** the rows were paid in euros, up to 100 times too much. So were files with a note beside the headings, and titles such as `EUR '000`.
- **Cause:** an ignored column counted only if each cell was a currency code in upper case, and the header's own cells were not read as notes.
- **Fix:** a cell that only states a unit is checked as a note is. That applies to a column of such cells, and to any cell under an empty heading or one such as `Notes` or `Unit`. The heading of an empty column
  is a note if it reads as one. A scale word counts after a currency or "in", and the words for cents cover the languages of the amount's heading.
- **Not chosen:** every cell of every column. Among a thousand initials or department codes, some are currency codes.
- **Test:** `TestUnitOutsideTheAmountColumnIsChecked`.
