# A withdrawal named another account's follow-up file

- **Found by:** an independent test of payout and allocation files at 48128eb.
- **Symptom:** with one batch name and one directory, one employee was paid twice and another never.
- **Cause:** any existing file at the path counted as the batch's follow-up.
- **Fix:** the workbook records its account, network and batch as a document property. A withdrawal fails if the existing file has others, and no other account pays it. A file of
  an earlier version must have exactly the withdrawn rows. A follow-up in minor units says so in its heading.
- **Remains:** the two accounts also share the default results file. Each run rewrites it with its own rows, and a repeat restores it.
- **Cost:** an edited follow-up of an earlier version must be moved before the withdrawal is repeated.
- **Tests:** `TestFollowUpBelongsToOneAccountNetworkAndBatch`.
