# A damaged block was reported as lost, although the archive had it

**Found by** an independent test of the operator's tools at 48128eb.

**How it showed.** A node with a longer window than its peers reported `data_lost` for one damaged block, and its audit failed.

**Cause.** A repair asked only the peers.

**Fix.** Once no peer has a block, the repair reads it from the archive, and stores it without its certificate.

**Cost.** The node keeps that segment's blocks in memory afterwards.

**Test.** `TestBlocksThatNoPeerHasAreRepairedFromTheArchive`.
