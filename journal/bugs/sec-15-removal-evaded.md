# SEC-15: A validator evaded a signed removal

**Found by** an independent test of the ledger at 48128eb, and by reading for the 65th key change.

**How it showed.** After a validator had changed its node key and the old key was admitted again, the removal settled and removed the new, empty record. After 65 changes it was rejected.

**Cause.** Admissions ignored former node keys, and the list of those keys dropped its oldest.

**Fix.** An admission of a former key is rejected with `key_in_use`. A removal applies to every record that has or had the key, since version 3 may have stored two.
The 65th change of a node key is rejected with `node_key_limit`. Forgetting keys by age was rejected, because a resolution's validity has no bound.

The rules needed a version. A stake document's `protocol_version` rises only by a resolution, so the fault would have stayed until each shard's union acted. The body has a new tag
instead, `BO3`, and members reject a proposal with an older one. Stored blocks keep their tag and their rules.

**Cost.** A change of format. A validator that needs a 65th node key must leave and be admitted anew.

**Tests.** `TestAdmissionOfAFormerNodeKeyIsRejected`, `TestRemovalAppliesToAFormerNodeKeyThatVersion3Admitted` and `TestNodeKeyChangesEndBeforeAFormerKeyIsForgotten` replace two expected failures.
The reproducer fails at 48128eb and passes now.
