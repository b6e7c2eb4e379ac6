# Transient read errors shortened a log, and left `data_damaged` raised

**Found by** an independent check of the promises at 3628e0f, which injected `EIO` into a validator's reads for 12 s. The shortened log was found while fixing that.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `data_damaged` stayed until a restart | A manifest whose first repair failed was in no queue | Each pass of the scrubber queues it again | `TestManifestDamageEndsWithTheReadErrors` |
| A node exited with `invalid record` | The last read of the recovery did not report `ErrDamaged` | It does | `TestTransientReadErrorsNeverShortenALog` |
| After two failed reads, a log opened without its synced records, and without an error. For `votes.log`, a validator would have forgotten votes. | The scan took the tail for a torn write. It then read the tail again to exclude a bad sector, and that read succeeded. | The recovery records its own failed reads instead of repeating them | The same |

**Cost.** A transient error while a log opens now counts as damage, so a validator recovers its votes from its peers.
