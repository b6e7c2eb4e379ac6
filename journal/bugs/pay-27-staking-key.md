# PAY-27: a killed staking command left no key

**Found by** an independent test of the journal's open points at 48128eb.

**How it showed.** `validator bond` got SIGHUP in a stall and had printed nothing. Its repeat bonded a second time.

**Cause.** `ExecuteOperation` drew a random key, which the command learned only with the result.

**Fix.** Every command that sends an operation prints its key first, and the staking commands take `--key`.

**Cost.** None.

**Test.** `TestStakingCommandPrintsItsKeyAndExecutesOnceUnderIt` in `internal/cli`.

**The repeat reported `unknown`,** because a receipt lacks the payload and only the first process knew it. A state directory now keeps each operation's content hash in `operations/`, so a repeat with that directory gets the
result. Another directory still gets `unknown`, with the outcome of the transaction that used the key.
