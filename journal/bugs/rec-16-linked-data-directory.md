# REC-16: a symbolic link hid signer/ inside data/

**Found by** an independent test of the environment at 48128eb.

**How it showed.** The node accepted a signer directory on the volume that `data` linked to.

**Cause.** The paths were compared as text. Outputs and approvals likewise replaced a link instead of its target.

**Fix.** Links are resolved in both paths, and in the paths of files that a user names.

**Not chosen.** Resolving links in every atomic write would let a link at a key's temporary path redirect the key.

**Cost.** None.

**Tests.** `TestSignerDirectoryInsideALinkedDataDirectoryIsRefused` and `TestUnionCancelsASignedResolution`. The reproducer fails at 48128eb and passes now.

## Dangling links

**Found by** reading the fix. A link whose target did not exist yet was compared as text, so the check passed on the first start, before the volume's directory was created. An output file behind such a link replaced the link.

**Fix.** `ResolveLinks` reads such a link itself, up to 40 in a path. `TestSignerDirectoryBehindADanglingLinkIsRefused` shows it.
