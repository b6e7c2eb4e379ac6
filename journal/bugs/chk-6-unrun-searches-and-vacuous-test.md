# CHK-6: five exhaustive searches never ran, and a test passed without its rule

**Found by** a model's review of the tests.

**The test.** `TestFencedMemberFetchesTheNextParent` waited until a block was due, when another rule fetches the parent too. It now loses the proposals, which would also fetch it, and allows half a grace period.
It fails without the rule.

**The searches.** All six ran with `-states 22000000`, and found no fork. The largest visits 20.5 million states. Together they take about 4 minutes on two cores.
