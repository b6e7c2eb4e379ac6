# One reading of a payout file

This replaces the choices in [payout-files.md](payout-files.md) about rival columns, code pages and the values of a workbook's cells.

## Problem

Files were paid with exit code 0 from a hidden `Amount` beside `Net amount`, from `Address` beside `Beneficiary account`, and from last month's sheet. A cell that
displayed 1,250.00 paid 12.50, and rows vanished after invalid XML or where formulas had no stored result. There were two causes. The reader ranked the columns and
sheets that matched, and took the winner. And the workbook library's row iterator discards every XML error and returns only strings, so the reader had to guess a
cell's type from its text.

One constraint shaped every fix. A row's payment key is derived from its content, so a file that an earlier release paid must be read identically or refused.
Reading the visible `Net amount` instead of the hidden `Amount` would be right for a new file, and would pay an old one again.

## Decisions

| Question | Options | Chosen |
| --- | --- | --- |
| Two columns match | Refuse whenever two headings match. That refuses `Payee` (names) beside `Address`, and misses `Net pay`, which matches nothing. Sampling 40 lines misses an address in line 100. | Every row is compared. A second visible column is a rival once it has a value of the right kind and differs in some row. The order of the headings therefore never decides a payment. |
| Which headings are rivals of the amount? | Every numeric column. That refuses hours, rates and tax beside every amount. | A broad list of words, less a narrow list of terms such as `Gross pay`. The list only ever causes a refusal. Wrong guess: excluding headings that end in `id` or `month` also excluded `Amount paid` and `Due this month`. |
| A second sheet | Refuse any second sheet with content. That refuses a sheet of notes. | Refuse if a row has an address, or an uncalculated formula, and a number. Other sheets are listed. |
| Reading the XML | Keep the library, and add a validating pass. That would be a third pass, and the library exposes types, formulas and merged ranges only by loading the whole sheet again. | One strict pass with `encoding/xml`. The library still renders the formats of references, so that their keys stay the same. |
| Number formats of amounts | Render the cell and compare within 0.5, as before. That paid 1250.40 for a cell that displays 1,250. | A grammar of plain formats: digits in order, beside at most a currency. Everything else is refused. |
| 33.333… displayed as 33.33 | Refuse, as before. Every payroll that multiplies by a rate has such cells. | Pay 33.33 and list the line. No earlier release paid such a file. A total of unrounded values can then differ by a cent, and is refused with that cause. |
| Formulas | XlsxWriter stores 0 as every result, so its rows were skipped as zero amounts. Refusing all formulas under `fullCalcOnLoad` refuses results that the author supplied. Paying the library's calculation trusts an engine that the payer never saw. | Under that flag, a stored result counts only if calculating the formula gives the same value. 40,000 such rows take 4.1 s (one run). LibreOffice keeps XlsxWriter's zeros on opening, so the error names Recalculate Hard. |
| Code pages | Keep decoding the bytes on which three Latin code pages agree. The Baltic one does not agree: its `ā` became `â`. | UTF-8, or `--encoding`. |

## Checks

97 workbooks of openpyxl and XlsxWriter, most with one number format or layout each, were compared with the text that LibreOffice exports for them, and with the reader of faa490a.
45 are refused and 52 are read. None that both readers accept is read differently. 17 were accepted before and are refused now, and 8 the other way round.
The comparison found that the library drops the text beside `General`, and 36 further formats of references showed that it does not know LibreOffice's codes for
weeks and quarters. Those are refused. It still renders a few rare formats of a reference differently: the system's short and long dates, an exponent, and a section for zero.

Of 241 generated variants of two CSV files and two workbooks, none paid a wrong amount or recipient. The one ordinary form that stays refused is an exponent in a CSV file.

## Measurements

Reading LibreOffice's workbook of 1,000,000 rows and four columns (344 MB of XML), alternately, on 32 cores under heavy load from other work:

| Reader | Time | Processor time | Memory |
| --- | --- | --- | --- |
| faa490a | 82, 73, 69 s | 84, 89, 88 s | 1.6 GB |
| One pass | 37, 36, 22 s | 34, 34, 30 s | 0.8 GB |

One earlier run of the new reader, under less load, took 15 s. The same rows as CSV took 2.8 s, and 3.0 s before (one run each).
