# The original's column letters paid a follow-up's reference as its amount

- **Found by** an independent test of payouts at 3628e0fc. 48128eb has it too.
- **Symptom:** with `--reference-column B --amount-column C`, the follow-up paid invoice 4711 as 4,711.00 EUR.
- **Cause:** a follow-up has its own order of columns, and a letter overrode any heading.
- **Fix:** a letter cannot select the amounts from a column whose heading is the name of another column, such as `reference`. The heading itself still can.
- **Test:** `TestReadFileReadsSelectedColumns`.
