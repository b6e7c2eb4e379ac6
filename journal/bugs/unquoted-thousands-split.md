# An unquoted 250,000 paid 250

- **Found by:** an independent test of the clients at 48128eb.
- **Symptom:** in JPY, `000` was read as the reference.
- **Cause:** any file without `--decimals` was assumed to come from a program.
- **Fix:** that assumption no longer holds for major units, with `--decimal-separator`, or if `000` follows an amount.
- **Remains:** in complete rows of minor units, `250,101` is an amount and a reference, as programs write them. The guide now says so.
- **Cost:** in such a currency, three-digit references right after the amounts need quotation marks.
- **Tests:** `TestUnquotedThousandsOfWholeUnitsAreRefused`.
