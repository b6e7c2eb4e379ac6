# Other gateways did not find the repair of an object of version 3

**Found by** an independent test of the fixes of version 4. The [fix of ARC-4](arc-4-branches-overwrite-the-archive.md) caused it.

**How it showed.** One gateway repaired old objects in one store. When the other store then failed, the second gateway could not read them.

**Cause.** The repair has the longer name, and a running node does not list old heights again.

**Fix.** The check that follows a failed read also tries the longer name, and records it.

**Cost.** The first such read still fails.

**Test.** `TestAnotherNodesRepairOfAVersion3ObjectIsFound`.
