# The control total of a payout

This replaces the rules in [payout-readings.md](payout-readings.md) about rival amount columns, units and subtotals.

## Problem

Under default settings, fc9d777 paid a subtotal row that had a recipient (200 EUR for rows of 70 and 30), paid `1250` under the title `Amounts (€)` as 12.50 EUR, and paid files
in `zł`, `kr`, `pesos` and `USD` beside `USDC` as euros. Each of four rounds had added word lists and patterns. The first two faults cannot be fixed that way: a subtotal can differ
from a payment in nothing, and `1250` has no unit. The missing information has to come from outside the file.

## Decisions

| Question | Options | Chosen |
| --- | --- | --- |
| Where the information comes from | Mandatory `--amount-column` and `--decimals`: two flags that still pay a subtotal. Approval of a printed sum: people confirm without checking, and scripts cannot. | A total with its currency. It is one value, and covers the column, the unit, subtotals, split amounts and truncation. |
| A bare number on a network with a currency | Accept it in the file's unit. Then `1250` confirms 12.50 EUR as well as 1,250.00 EUR. | Refused. `--expected-total` stays only with the currency's `--decimals`, which states the unit. |
| Which columns are tried | Those with known headings, which was the old list again. | Every visible one, in both units, and with both decimal separators once a cell depends on that. One pass keeps a sum and a hash for each reading, and a second reads the winner with all checks. An empty cell excludes a column, since that would pay a subset. |
| What a refusal shows | The sum or the difference, which helps to find the cause, and gets pasted into `--total`. | Only "more" or "less", and the lines that are a running sum, a repeat, or equal to the difference. These guesses decide no payment. |
| A row with an amount and no address | Skip it, since the total is right. That accepts a total over a subset. | It must be a sum of other rows. No label is read, so the list of words for "total" is gone. |
| A batch that an earlier release began | Demand the total. A script that is rerun after the upgrade would stop midway, and a batch begun in the wrong unit could not even be withdrawn. | Without a total, the file is read by its headings as before, and only continues a batch that has started. The commitment on the ledger is its control. |
| Other currencies | Nothing arithmetic detects them. | One table from codes, symbols and words to sets of codes. The phrase "amounts in X" is refused unless X is the network's, which covers names that no list has. |
| The heading against the total | Let the total win. | A refusal. It costs ten lines, and catches the sum of a column of cents typed as euros. |

## What was not deleted

The review of the design expected 2,500 of the reader's 4,471 lines to go. About 1,020 went, with the inference of columns, units, subtotals and split amounts, and 770 came,
most of them for the wider search for currencies. So it has 4,220, and the comparison with the total adds 190 to the payout package.
The rest checks what a total cannot: stale formulas (640 lines), rows that are struck through or invisible but inside the sheet's own `SUM`, the displayed text of references,
and damaged archives. Refusing every formula of a workbook that asks for a recalculation would delete about 200 more, but would refuse each workbook of XlsxWriter with correct results.

## Checks

Of 190 generated variants of two CSV files and a workbook, none was misread. About 160 model-written titles, headings and columns then showed that the first search for currencies missed
31 forms, such as `Payroll, kr`, `Amount in soles` and `USD (wire)` beside `EUR`. Two rules closed most of them: any word after "amount in" is a currency unless it is known to be
something else, and a column that has the network's currency in one row may hold nothing else. An unlisted name without such a phrase, as in `Amount [XYZ]`, is still not found.
The cost is a refusal, which names its flag, for titles such as `Hotel Krone`.

A second set of 81 model-written files in another currency showed that the hand-written list knew few names outside English: 38 were paid, among them columns of `US-Dollar` and `British Pound`.
No well-kept Go library has the names of currencies, so a script now writes them from the CLDR data in Node.js, as 90 KB. Whole names count anywhere. A noun counts in the position of a unit, or
anywhere if it names four currencies or has a case ending. Matching every noun was rejected, because `take`, `slot` and `sum` are among them. Nine of the 81 are still paid: slang, compound words, `DM`,
tokens' symbols, and a second column with equal amounts in another currency. Reading 500,000 rows with a column of names took 5.7 to 5.9 s instead of 5.0 to 5.2 s, in three alternating runs
on two cores of a busy machine.

A batch of 60,000 rows that fc9d777 had begun in the wrong unit and that was killed was refused with a total in the other unit, also under a new name. It resumed without a total on
an empty host, and paid each row once.

## What a right total does not excuse

| Refused, although the total is right | Because |
| --- | --- |
| Another currency than the network's, or two | The ledger converts nothing. Any ISO 4217 code or symbol, its name in any of about 40 languages, or any word after `amounts in` can name it in an amount, its heading, a title, a note, the sheet's name or page header, or alone in another column. `--currency-column`, with a column or `none`, limits the search to that column and the amounts. |
| A heading with another unit than the total selects, such as `Amount in cents`, or a title or note that names cents beside amounts in major units | One of them is wrong. |
| A row with a valid amount and no recipient, unless it is a sum of other rows | A payment lacks its address, or a row is missing. |
| A row above the header | The header was sorted into the rows. |
| A CSV row with more cells than others, after its reference or beyond the header | An unquoted delimiter may have split a cell. |
| A ditto mark, `#N/A` or `1.23E+15` as a reference | The text is lost. |
| A results file | Its rows have been sent. |
