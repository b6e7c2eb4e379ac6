# ARC-10: One unreadable object ended all deletion, and then all payments

**Found by** an independent test of the archive at 48128eb.

**How it showed.** A store with checksums failed the read of a damaged object. No node wrote it again, and the gateway reached its budget.

**Cause.** Only a missing object or invalid bytes counted as damage.

**Fix.** Any failure but a timeout makes the node write the object again. It builds the object from its own data only if the store has responded with the size, so an outage of all stores costs no CPU time.

**Cost.** A transient error causes one needless upload, and counts as a repair.

**Test.** `TestUnreadableObjectIsWrittenAgain`.
