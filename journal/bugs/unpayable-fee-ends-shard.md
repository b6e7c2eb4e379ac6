# A resolution could set a fee that nobody can pay

**Found by** an independent test of the union's commands at e29bc12. 48128eb has it too.

**How it showed.** A fee of 50 times the supply was accepted. The correction costs that fee, so the shard's money was frozen for good.

**Cause.** Only the largest amount bounded the fee.

**Fix.** In a block of version 4, a resolution that raises the fee above the balance that its submitter keeps is rejected with `unpayable_fee`. Free resolutions were rejected as the fix,
because anyone could then fill blocks with invalid ones.

**Cost.** The submitting wallet needs one new fee.

**Test.** `TestFeeThatItsSubmitterCannotPayIsRejected`.
The finder's script fails at e29bc12 and passes now.
