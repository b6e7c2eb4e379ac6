# REC-17: two processes of one validator can both sign

**Found by** reading [the rule for duplicates](../duplicate-process.md) against the guide, which said that the bond is safe. This bug is open, and the guide now names both cases.

**Cause.** A clone of a virtual machine's memory shares the instance ID, so members take both for one process. In a partition, the first process hears too few refusals to stop.

| Option | Verdict |
| --- | --- |
| Refuse a second connection with one instance ID | A clone inherits the open connections and their keys, and every reconnection after a broken link looks the same. |
| A new ID at each reconnection | Every broken link would cost a new probe and fence. |
| Sign only under a lease from a third of the stake | Members hear only the leader between pings, so the lease would last seconds, and a restart on another host would have to outwait it. |
| Stop at the first refusal | One faulty member could silence any validator. |

None was built. Only a counter that cannot be cloned, such as a hardware signer's, rules out the first case.

**Test.** `TestKnownIssueClonedValidatorSignsTwice`.

A second review found no further option. After a clone, both processes have the same memory, keys and files, so each one's inputs are those of a single process whose other messages were lost. That process must vote, so both do.
