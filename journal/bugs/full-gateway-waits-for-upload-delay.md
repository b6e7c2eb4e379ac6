# A gateway that exhausted its budget just after a segment's end never resumed

**Found by** following a lead of an independent test, in which two gateways stalled at their budget after 22 kills.

**How it showed.** With 64 MiB and segments of 131,072 receipts, a gateway stayed at height 99 with 59 MiB, although the archive had the heights up to 85.

**Cause.** A node lists and uploads a segment only after a delay of up to 4 s in block time, so that another can go first. An exhausted gateway takes no blocks, so its block time stood still.

**Fix.** A node at its budget does not wait.

**Cost.** Several such nodes can build the same object.

**Left.** A budget must hold one whole segment, which the minimum of 128 MiB is for. The testing setting that allows a smaller one does not ensure that.

**Test.** `TestNodeAtItsBudgetUploadsWithoutADelay`.
