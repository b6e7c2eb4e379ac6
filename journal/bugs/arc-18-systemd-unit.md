# ARC-18, in part: The systemd units made the manual's archive directory read-only

**Found by** an independent test of the stores at 48128eb.

**Cause.** The units have `ProtectSystem=strict`, and cannot know an operator's archive path. The manual did not say so.

**Fix.** The manual gives the `ReadWritePaths` line. It was not tested under systemd: the finder's script only searches the manual for that setting.

The row's other faults are in [their own file](arc-18-template-and-permissions.md).
