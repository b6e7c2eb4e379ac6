# A range with a computed or qualified end hid a dependency on `TODAY`

**Found by** an independent test of the formula fixes. 48128eb pays these files too.

**How it showed.** `SUM(C2:INDEX(E2:E2,1))` and two similar forms were paid as saved, although D2 depended on the date.

**Cause.** The search for dependencies saw only the two ends of such a range. It also missed an unqualified table column, and the last range of `SUMIF`, which takes the size of the first.

**Fix.** A formula with a colon or a bracket that no known form of reference explains can read any cell, as `OFFSET` can. The references of `SUMIF` and `AVERAGEIF` get their formula's largest size.

**Cost.** Such a formula is refused in any workbook that has `TODAY`.

**Test.** `TestRangeThatNamesNoInnerCellDependsOnIt`, and the finder's script.
