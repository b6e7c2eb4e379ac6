# A row in another currency was paid

- **Found by:** an independent test of the clients at 48128eb.
- **Symptom:** 50,000 JPY under the heading `Invoice currency` was paid as 50,000 EUR.
- **Cause:** the currency column was found only by a closed list of headings.
- **Fix:** every ignored column is checked if its heading has a word for currency, or if all its filled cells are currencies. So is a title such as `Payroll in CHF`.
- **Cost:** a file with an unrelated currency column needs `--currency-column`.
- **Tests:** `TestEveryStatementOfUnitIsChecked`.
- **After an independent test of the fix:** only a few forms of title were read. Now every word of every row without an address is checked, for codes, signs, names, minor units and scales.
  Codes that are also words, such as `ALL`, still need their context. Unknown text under a heading for currency is refused.
- **Failed attempt:** an exception for names such as `Sterling Logistics` also let `Mio Euro` be paid. Such a name is refused, and the error has the word and the flag.
