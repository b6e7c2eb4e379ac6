# Files that stated their unit were paid in another one

- **Found by** an independent test of payouts at 3628e0fc. 48128eb has it too.
- **Symptom:** a column with `USD` beside `Euro` or `n/a`, and a heading such as `Amount (Ft)`, were paid in EUR. `1.250,-` and amounts below `All amounts in EUR` were paid as minor units.
- **Cause:** the first cell that was no unit discarded a column with its error. Symbols of letters were unknown. The dash left an empty fraction, and a title was checked only for a foreign currency.
- **Fix:** a placeholder or a currency's name keeps the column. Common symbols count in the heading and as a whole cell. The dash and such a title require `--decimals`. A sheet whose name is only a unit is checked as a title.
- **Not read:** a page header, text that a number format adds to a heading, and a column in which another code such as `USDC` accompanies `USD` under a heading without a word for currency (`TestKnownIssueUnreadUnitIsIgnored`).
- **Tests:** `TestStatedUnitIsNeverPaidAsAnother`, `TestUnitInTheNameOfTheSheetIsChecked`.

A later test of this fix noticed that `All amounts in €` was still read as minor units. A currency symbol at the end of such a title now counts too.
