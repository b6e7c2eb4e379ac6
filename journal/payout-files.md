# Reading payout files, and writing statements

## Problem

Seven kinds of file were paid with exit code 0 although rows, digits or references were lost, and ten ordinary ones were refused. A generator of variants had
found none of the misreads, because each is valid CSV: a header sorted into the rows looks like a title, and two ditto marks enclose rows in one cell.

## Rules

Anything that is not paid is either listed or an error. The reader knows what an address looks like, and that one test finds rows above the header, rows inside a
quoted cell, shifted cells, and which of `Payee` and `Address` is the recipient.

| Question | Tried | Chosen |
| --- | --- | --- |
| Is `2,450` before a reference column one cell or two? | Refusing whenever both readings parse, unless another row has a plain number in the next column. That refused our own test's `1,007`, which is a correct file in the documented format. | The same, except for complete rows of whole minor units, which is what programs write. |
| Does `Amount (EUR)` select major units? | Yes, from the network's decimals. But `Amount €` had meant minor units, so an old file would pay 100 times as much. | It requires `--decimals`. A `Currency` column never changes the unit, as in payment APIs. |
| Which symbols are currencies? | All of CLDR's. `K` is the kyat, so `5K` would be 5. | ISO codes, currency signs, and the symbol of the network's currency. |
| Is a row without an address a total? | Yes if it adds up. Below one payment, so does a second payment that lacks its address. | It also needs a label, or two rows above it and no other text. |
| Windows-1252 | Falling back to it when the text is not UTF-8. The same byte is `ä` or `д` in other code pages, and a reference cannot be corrected once it is paid. | At first an error for every such byte, which refused what Excel saves by default in Western Europe. Now the bytes on which the Latin code pages agree (`ä`, `é`, `€`) are read, unless a run of three non-ASCII bytes shows another script. The others get an error that names `--encoding`. Text in ignored columns does not matter. |

A workbook cell has a value and a displayed text, and each alone misleads. The value of a reference `00042` is 42. The text of an amount is rounded, and a German
spreadsheet turns `12.5` into a date whose value is about 46,000. So the reader takes amounts from values and references from text, and refuses an amount whose text is another number.

Flipping one bit in each byte of a workbook showed that the library ignores a failed checksum and reads what it could unpack: the reference `2027-05-31` became `46538`.
The reader now verifies the archive first, and all 5,117 damaged copies are refused or read unchanged.

## Statements

An apostrophe keeps a CSV cell from being converted, but stays visible, and `="007"` would break every importer. Only typed cells keep text intact, so there is an `.xlsx` format.
LibreOffice returned 14 of 15 awkward references from it unchanged; the other held a control character. In its German and French CSV imports none was converted.

A statement ended at the newest block even if the period ended later. Of 20 statements requested at their cutoff, 7 lacked entries; with the wait, none did.

## Measurements

32 cores shared with other work. The file has 1,000,000 rows of four columns.

| Case | Time |
| --- | --- |
| `pay --dry-run` of the CSV file before these rules, offline | 10.8, 10.1, 11.2 s |
| With them and the ledger's checks, alternately | 12.4, 11.4, 12.4 s |
| Only reading it, one run each: amounts by regular expression, and with a direct path for `12.50` | 6.1 s, 5.0 s |
| Only reading it as LibreOffice's `.xlsx`, one run each: a workbook for each of the two passes, and one for both | 63 s in 4.0 GB, 46 s in 2.1 GB |

The workbook is 395 MB of XML, and decoding it takes most of that time. Of 189 generated variants of two CSV files and a workbook, none was misread. The one
ordinary form that stays refused is an exponent, which a spreadsheet has already rounded.
