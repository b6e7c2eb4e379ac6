# CHK-2 and CHK-7: Tests passed while the promise was missed

**Found by** a model's review of the replaced tests.

**How it showed.** The tests of slow members bounded only the gap between blocks, or accepted 8.2 and 15.7 s. The test of a burst accepted 28,672 transactions ahead of a wallet, instead of 4,096.

**Fix.** The strict limits are back as expected failures. The looser tests stay, so that the figures cannot grow unnoticed. The system itself is not fixed.

| Test | Limit | Measured |
| --- | --- | --- |
| `TestKnownIssueSlowMemberBesideFaultyOnes` | A gap of 3 s | 4.9 and 9.5 s under `partial_blocks`, at round trips of 200 and 400 ms |
| `TestKnownIssueBusyMembersDelayTransfers` | A transfer's wait of 3 s | Exceeded in two of four cases |
| `TestKnownIssueBurstDelaysOtherSenders` | 4,096 transactions | Exceeded, and [fixed later](liv-11-flood-of-new-accounts.md) |

**Left open.** The limit on outstanding transactions, the four looser timing tests and the page's clock tests are unchanged.

**Later.** [The fix of LIV-7](liv-7-slow-member-beside-faulty-ones.md) made the test of busy members pass, with each transfer's wait bounded by 3 s. The test of a distant member now bounds waits too, by 3 s at 50 ms
and by the formula beyond. The test that bounded only the gap is gone.

The limit of 16,384 outstanding transactions is back. [A later review](../changed-checks-of-version-4.md) lists what is still looser.
