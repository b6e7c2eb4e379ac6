# A payout reported rows as settled that a ceremony had reverted

- **Found by** an independent test of the operator's tools at 3628e0fc. 48128eb has it too.
- **Symptom:** after the wallet's checkpoint was deleted as the guide says, `nalora pay` exited with 0 and sent nothing, although the payee had none of the rows.
- **Cause:** a run trusted the settled rows of its journal.
- **Fix:** it first looks up the key of each stored receipt in the account's verified keys, and refuses a journal with an unused one. The error names the directory to move. Discarding the journal
  automatically was not chosen, because its directory also has the rows of version 1, which have no keys.
- **Test:** `TestJournalOfRevertedRowsIsRefused`.

The same test found that `wallet send` without a key then got no result, because the stored key point was of the abandoned branch too. The guide's step was incomplete, and now moves the whole state directory,
which was the control of both findings. The client is unchanged: with only the checkpoint deleted, it still takes the refusal for a gateway's lag.
