# ARC-18: `init --template` dropped the archive, and only one user could use a directory copy

**Found by** an independent test of the stores at 48128eb.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An added gateway became ready, and never served old history. | The template supplied only peers and the genesis. | It also supplies `[archive]`. `init` names the secret files to supply. | `TestTemplateSuppliesTheArchiveAndNamesItsSecretFiles` |
| Nodes with other user IDs got `permission denied`. | New entries had the modes 0700 and 0600. | If the group can write to the configured directory, it gets access to each new entry. | `TestGroupCanUseTheEntriesOfADirectoryThatItCanWrite` |
| By reading: a bucket with Object Lock refuses every upload. | No `Content-MD5`. | Uploads send it, which costs one more hash of each object. It was not tested against such a bucket. | `TestUploadHasTheChecksumThatObjectLockRequires` |

**Not chosen.** The template does not supply `retention_days`: a shard without an archive needs nodes that keep everything. Nor does it supply `disk_budget_mib`, which depends on the host.
