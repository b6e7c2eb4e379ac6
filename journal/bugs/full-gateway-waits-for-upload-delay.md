# A gateway that exhausted its budget just after a segment's end never resumed

**Found by** following a lead of an independent test, in which two gateways stalled at their budget after 22 kills.

**How it showed.** With 64 MiB and segments of 131,072 receipts, a gateway stayed at height 99 with 59 MiB, although the archive had the heights up to 85.

**Cause.** A node lists and uploads a segment only after a delay of up to 4 s in block time, so that another can go first. An exhausted gateway takes no blocks, so its block time stood still.

**Fix.** A node at its budget does not wait.

**Cost.** Several such nodes can build the same object.

**Left.** With the fix, both gateways of that run stalled at height 261 with 60 MiB: the open segment alone had filled their budget, and ends only with further blocks. That is probably the lead. The minimum of 128 MiB did not
stall in 14 kills, but a large state can leave as little room. The operator must then raise the budget. Ending the segment early was not attempted for lack of time to test it: all nodes must then agree on the new bounds
for blocks and for receipts, or every later lookup has to download the blocks of its segment. `TestKnownIssueOpenSegmentFillsTheBudget` shows it.

**Test.** `TestNodeAtItsBudgetUploadsWithoutADelay`.
