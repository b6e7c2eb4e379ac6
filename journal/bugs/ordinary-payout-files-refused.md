# Payout files with one reading were refused

- **Found by** two independent tests of payouts, the second at df4fcc2.
- **Fixed:** a row with the amount 0 and neither a recipient nor a total's label is an unused row. A lookup depends only on its first column and that of its result. The name after "Approved by" is no currency.
- **Still refused, with the cause:** `OFFSET` or `INDIRECT` beside any `TODAY`, since they can read that cell. `IF` on `TODAY`, which the library cannot confirm. A title such as "Sterling Logistics payroll", which has the form
  of "Sterling Supplier Payments"; an exception for such names was tried, and paid foreign currencies.
- **Tests:** `TestUnusedRowsAndSignersAreNoErrors`, `TestRangeThatNamesNoInnerCellDependsOnIt`.
