# ARC-5: `--can-stop` succeeded on the only node with the oldest blocks

**Found by** two independent tests of the archive at 48128eb.

**How it showed.** A validator with ten years of retention could stop although the others kept two days. Another could stop although its blocks were in one store only, and new members had skipped their backfill.

**Cause.** `IsCoveredBy` excused every deleted block if the node had any retention, or if any one copy listed it. A release that deleted nothing checked nothing, although it ended the backfill.

**Fix.** A deleted block is excused only if it has expired under this node's own retention, or if this node has verified it in two independent copies. A retired node never releases its window, so it verifies
those segments on demand, including the one that ends above its tip. Every release checks the independence of the copies, and one of the newest 32 segments verifies their content too.

**Rejected.** A new node that verified every segment would download the whole history twice. Excusing only released blocks would keep `--can-stop` at no for good if the successors have a smaller window.

**Cost.** A new node downloads up to 32 segments from each copy, and backfills from its peers while fewer than two stores accept its probe.

**Test.** `TestDeletedBlocksAreCoveredOnlyOnceTheyHaveExpiredHere` and `TestRetiredNodeVerifiesTheBlocksThatItsSuccessorsHaveDeleted`.

The case with the race configures a new validator's archive itself, after `init --template`. The template now [copies `[archive]`](arc-18-template-and-permissions.md), so the script would define that table twice.
Its adapted copy drops the copied table first, and is otherwise unchanged.
