# Struck-through and invisible rows were paid

- **Found by:** an independent test of payout and allocation files at 48128eb.
- **Symptom:** a strikethrough from a rule that refers to another sheet, or inside the text of a cell, was ignored. So was white text on white.
- **Cause:** the reader skipped every element that it did not know, and all colors.
- **Fix:** a sheet is refused unless each of its elements is known. Both forms of conditional format and the fonts of text runs are read. A cell that is read must contrast with
  its fill under every rule that covers it. A strikethrough in any visible cell refuses its row.
- **Check:** a payroll with a table, a chart, comments and five conditional formats is still paid after LibreOffice saved it directly, through .ods and through .xls.
- **Remains:** shapes over cells and custom table styles are not examined.
- **Cost:** conditions are not evaluated, so a rule refuses the rows that it could affect.
- **Tests:** `TestIllegibleOrStruckThroughCellIsRefused`.
