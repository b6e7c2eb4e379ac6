# A column of "EUR cents" was paid as euros

- **Found by:** an independent test of the clients at 48128eb.
- **Symptom:** the command asked for `--decimals 2`, and then paid 100 times each amount.
- **Cause:** only the first unit of a heading was read.
- **Fix:** every word counts, also in camel case. A minor unit decides the unit, each currency must be the network's, and a scale such as `k` is refused.
- **Cost:** none.
- **Tests:** `TestEveryStatementOfUnitIsChecked`.
