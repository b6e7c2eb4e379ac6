# A rounded reference or a localized error value was paid

- **Found by** an independent test of payouts at 3628e0fc. 48128eb has it too.
- **Symptom:** payees received `2.10000000003139E+026`, `Err:502` or `#N/D`.
- **Cause:** the pattern knew exponents of two digits, and English and German errors.
- **Fix:** it has the forms of LibreOffice and errors in any alphabet. A batch that has started with such a file can still be withdrawn.
- **Test:** `TestLostReferenceIsRefusedInEveryLocale`.
