# A number format altered a reference

- **Found by:** an independent test of payout and allocation files at 48128eb.
- **Symptom:** `INV-2027-0042` was paid as `INV-2000-0042`, and a CSV export of the workbook paid it again.
- **Cause:** the workbook library rendered every format that was not on a list of known failures.
- **Fix:** the list now has the known forms, and any other is refused. For integers and text, the library's result must also equal an independent rendering.
  No file gets a new reading, so no row gets a new key. A refused file is read again under the old rule, only to identify its batch: that batch can be reported and
  withdrawn, but pays nothing. The duplicate search also matches the text as which 48128eb misread a running number.
- **Not chosen:** rendering these formats correctly. A renamed copy of a paid workbook would then be a new batch with new references.
- **Check:** of 12,848 pairs of a value and a format, 3,834 are accepted. All equal LibreOffice's display, except the short system date, which is documented to be paid in ISO form.
  The first list also accepted a slash under a German, Dutch or Russian locale, where it stands for another separator.
- **Dates:** the search also matches references that differ only in the language of a month or a weekday, or in the order of a date's parts (`TestDateInAnotherLanguageIsDuplicate`).
  Serial numbers, times and exponents were already matched, as text that spreadsheets rewrite.
- **Cost:** some formats that were read correctly are refused too, such as `000-0000`.
- **Tests:** `TestReferenceNeedsKnownNumberFormat`, `TestBatchOfFileThatIsNowRefusedIsNeverPaidAgain`.
- **After an independent test of the fix:** `"INV-2027-A"000` and formats with a suffix were still paid again. The search now tries each run of digits as the number, in both directions
  (`TestMisreadAndDisplayedReferencesAreDuplicates`). It does so for the ledger's entries, and not for rows in flight.
