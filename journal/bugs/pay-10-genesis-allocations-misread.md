# The genesis misread allocation files

- **Found by:** an independent test of payout and allocation files at 48128eb.
- **Symptom:** six ordinary files gave wrong or missing balances without a warning.
- **Cause:** the columns were declared without the checks of a payout's columns.
- **Fix:** the allocations use the same amount column, rivals, currency column and detector of totals. Ignored columns and sheets are warnings.
- **Cost:** none.
- **Tests:** `TestAmbiguousAllocationsAreRefused`.
