# A gateway that exhausted its budget just after a segment's end never resumed

**Found by** following a lead of an independent test, in which two gateways stalled at their budget after 22 kills.

**How it showed.** With 64 MiB and segments of 131,072 receipts, a gateway stayed at height 99 with 59 MiB, although the archive had the heights up to 85.

**Cause.** A node lists and uploads a segment only after a delay of up to 4 s in block time, so that another can go first. An exhausted gateway takes no blocks, so its block time stood still.

**Fix.** A node at its budget does not wait.

**Cost.** Several such nodes can build the same object.

**Test.** `TestNodeAtItsBudgetUploadsWithoutADelay`.

## The open segment filled the budget

**How it showed.** With that fix, both gateways of the run stalled at height 261 with 60 MiB. The open segment alone had filled their budget, and ended only with further blocks.

**Fix.** A gateway at its reserve that has released everything else ends the segment below its tip. It uploads the receipts, and before it releases them, the blocks with the same bounds, to which they link.

- Every node lists the archive before an upload, and so adopts that end.
- If a longer segment was there first, the gateway's next one ends with it, so both series agree again. Searches skip a segment that lies within another, and a key's search no longer takes a containing segment for an earlier one.
- A seeded test of three nodes found one more stall: a segment that ended with the tip was never released. A node at its reserve now releases it up to the tip.
- A segment below 1/32 of the budget is not ended. The two thresholds are at least 1/24 apart, unless the budget exceeds 48 GiB, so a gateway that is exhausted with such a segment would be at its reserve without it too.

**Rejected.** Taking blocks until the segment ends exceeds the budget by up to 60 MiB. Shorter segments for everybody cost names and requests, and a large state can leave less room than any fixed size.

**Cost.** Such a gateway refuses transfers while it uploads. If it lags behind another, the archive holds those heights twice.

**Tests.** `TestGatewayKeepsPayingWithoutRoomForAWholeSegment`, `TestGatewayAtItsBudgetEndsItsOpenSegment`, `TestOtherNodesAdoptAnEarlyEnd`, `TestEarlyEndsWithinArchivedSegmentsHideNoReceipt` and
`TestNodesWithRandomLagsAndBudgetsArchiveEverything`.

## Blocks above the checkpoint filled the budget

**Found by** an independent test of that fix. A gateway with 95 of 128 MiB of permanent data stopped for good, with 13.5 MiB of archived blocks and a previous checkpoint.

**Cause.** Only further blocks made a checkpoint due, and a restart needs the blocks since the previous one.

**Fix.** A node at its reserve drops the previous checkpoint if that keeps released blocks. It writes a new one if that frees a quarter of the usual interval, which is 1/64 of a small budget.

**Cost.** Such a node writes up to four times as many checkpoints, and needs a peer's snapshot if it finds its only one damaged.

**Test.** `TestNodeAtItsBudgetDeletesReleasedBlocksWithoutANewBlock`.
In one run of the case on real processes, the gateway followed its shard again. With so little room it still reported `disk_budget_reached`, and so refused transfers.
