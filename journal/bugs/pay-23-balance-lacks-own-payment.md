# PAY-23: a balance lacked the wallet's own settled payment

**Found by** an independent check of recorded client histories at 48128eb.

**How it showed.** After `wallet send`, `wallet balance` with the same state directory read the earlier balance from a lagging gateway, in 6 of 24 trials.

**Cause.** A receipt raised the minimum height only in memory. Only a balance moved the stored checkpoint, at most once a second.

**Fix.** A `HeightStore` saves each new highest height before the result is returned, and every balance reads it. A field of the checkpoint would have needed an fsync per block, and a slower process would have lowered it. `FileStore` uses empty files named by their height, which needs no lock.

**Cost.** About ten system calls per new header, without an fsync.

**Test.** `TestBalanceIncludesAPaymentOfAnotherClientWithTheSameStore` in `client`.
