# ARC-16: A node without the identity uploaded every block in clear

**Found by** an independent test of the archive at 48128eb.

**How it showed.** A node whose configuration lacked `archive.identity` wrote the history unencrypted beside the encrypted one. One with another identity started its own archive, and called it complete.

**Cause.** Each key has its own prefix, and no node looked at the others.

**Fix.** Before each write, a node lists the shard's prefixes in all copies. Without an identity it refuses if any is encrypted. With one it refuses if another key's prefix exists and its own does not.
It writes to no copy that it cannot list. History that it has deleted and cannot see is [reported as a hole](arc-3-archive-hole-unreported.md).

**Cost.** One more listing for each upload. The first upload into an empty archive cannot be checked. One node with an identity stops the uploads of a shard that has none, until its objects are removed.

**Test.** `TestNodeWithoutTheIdentityUploadsNothing`.
