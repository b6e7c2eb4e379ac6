# PAY-20: Restore replaced a funded wallet that had no backup

**Found by** an independent test of the wallet page at 48128eb.

**How it showed.** On five routes, such as a second tab or an abandoned restore, another wallet opened without a warning and the first was unreachable.

**Cause.** The only guard hid a button, by the balance of one account at one moment. The replaced key stayed in IndexedDB, but no code read it.

**Fix.** The page lists every stored key with its address and opens it again, also those that earlier versions replaced. No check of the balance could replace that, since money can arrive at any time. A restore asks first if the stored wallet has no backup, and Back cancels it.

**Cost.** None.

**Test.** `web/test/restore.js`.

**After an independent test of the fix.** The list had one row per address, so restoring an account's revoked words hid its working key. A row now stands for a key and an address (`web/test/backup.js`).
