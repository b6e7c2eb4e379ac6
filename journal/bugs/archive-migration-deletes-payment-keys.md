# Replacing a retention with an archive deleted payment keys

**Found by** an independent test of the operator's procedures at 48128eb.

**How it showed.** Gateways with `retention_days` were given an archive instead. Within a minute they had deleted the keys of expired receipts, which the archive did not hold, and those accounts could not pay.

**Cause.** With any archive, the store deleted keys by their position in its log, and stopped keeping anchors. It assumed that the archive had every receipt below its first height.

**Fix.** Keys and anchors are deleted only while two copies list all receipts from the genesis up to that height.

**Cost.** While the archive has a hole, the key log grows as it does under a retention.

**Left.** For the heights that its retention had deleted, the gateway trusts the two listings, and the verification by the gateway that uploaded them. It does not download that history itself.
Keys that 48128eb has deleted come back only when a gateway with an empty disk recomputes the receipts.

**Test.** `TestKeysAndAnchorsOfARetentionStayUntilTheColdStoreHasTheirReceipts`.
