# REC-18: the audit beside a running node, receipts, and views in JSON

**Found by** reading the guides against what operators do with them.

| Fault | Fix | Test |
| --- | --- | --- |
| Blocks and checkpoints that a running node deleted were reported as damaged. | The audit loads its state first, and reads the manifest again after a failed read. It skips deleted blocks, and starts again if it had yet to execute them. | `TestBlocksThatARunningNodeDeletesDuringTheAuditAreNoDamage` |
| A gateway with damaged receipts passed. | The audit hashes the stored receipts against the headers, and requires every block that the index covers. | `TestAuditFindsDamagedReceipts`, `TestVerifyFilesReportsDamageUntilItsBlockIsStoredAgain` |
| Readers of floats rounded the views after a ceremony, which operators compare. | A status gives a view from 2^53 on as a decimal string. Smaller ones stay numbers, so existing readers work as before. | `TestViewSurvivesAReaderOfFloats` |

**Cost.** The audit of a gateway reads its receipts once.

**Left open.** The audit does not check the indexes and the log of payment keys, which the gateway derives from its receipts. If the end of the log is lost together with its sync markers, the audit cannot tell that from
a crash. It then lists those blocks as not checked.
