# SEC-10, in part: Accounts with nonce gaps made a validator run out of memory

**Found by** an independent test of resource limits at 48128eb.

**How it showed.** Under a limit of 576 MiB, a validator exited after about 100,000 accounts had each left 15 gaps.

**Cause.** Every memory limit counted records, and the extension of such an account takes 2.4 kB.

**Fix.** An extension has a weight: its estimated size in records. The counts of resident, pinned and saved records include it, so the existing limits evict, checkpoint and refuse by size.
A state with few accounts gets an indexed checkpoint once its weight exceeds the resident limit.

**Limits.** A round of a block is still measured in transactions, so it can load more than planned. A node that downloads the snapshot of a state with few accounts holds it whole until
its first checkpoint.

**Test.** `TestAccountsWithNonceGapsAreEvictedByTheirSize` replaces the expected failure, which measured the size of an account and not the bound.

The reproducer fails at 48128eb and passes now.
