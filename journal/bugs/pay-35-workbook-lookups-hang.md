# A lookup in each row took quadratic time

- **Found by:** an independent test of payout and allocation files at 48128eb.
- **Symptom:** 20,000 rows with `VLOOKUP` gave no output, and ignored Ctrl-C.
- **Cause:** confirming a result reads the whole range of its formula, without a budget or a context.
- **Fix:** the confirmation ends after 10 s plus 1 ms for each formula, with a refusal that names the way out. The command returns at Ctrl-C while it reads.
- **Remains:** a cell in a far column still makes each row cost the whole width.
- **Cost:** a slow machine can refuse a workbook that a fast one pays.
- **Tests:** `TestCalculationEndsAtItsTimeout`.
