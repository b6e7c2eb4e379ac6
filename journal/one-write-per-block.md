# One write per block

## Problem

Format version 2 wrote each block into the vote log and into the block log ([why](voted-blocks.md)), so that a shard survives the loss of every `data/`. That had three costs:

- A block was encoded twice, copied once more into a log entry, and copied again at each rewrite. On a one-core validator at saturation the two logs' writes took 11% of the process, and the encodings and copies 7%.
- The retained blocks and the rewrite's buffers held about 100 MiB.
- The vote log grew to 9 times its retained blocks, beyond the documented 150 MiB. A rewrite then needed space to free space, so the validator never voted again.

Two promises constrain any change. A notarized block must survive the loss of every `data/`, and a final block with its notarization the loss of every vote log.
If the two directories are on different disks, those are two failure domains, and two writes are the minimum.

## Options

| Option | Verdict |
| --- | --- |
| One log for votes and blocks, whose segments both directories link | One fsync per vote. But restoring or damaging `data/` would then change the record of the votes, on which safety rests. Not built. |
| Write into `signer/`, and move sealed segments to `data/` | The newest final blocks would be lost with the vote logs, which a drill has [already shown](voted-blocks.md#wrong-guesses) to revert a block. |
| Record only the term in the vote log, once per term | One fsync per vote, but it changes the safety argument of the cold restart. Not built. |
| Keep the vote log small, link the block log's newest segments into `signer/`, and copy them if a link fails | Chosen. The two fsyncs of a vote are concurrent. |

We had rejected links before, because they do not survive the loss of a disk. On one file system the second copy did not either. What a link does lose is protection against a bad sector in the one notarized block on every
validator at once, and against `cp` writing an old backup over the files of `signer/blocks/`, which also shortens the segments in `data/`.

The mirror is updated only for a notarize vote. Our first sketch linked each segment when it was created, so a validator that was downloading the chain would have evicted the only copies of the newest blocks.
Segments shrank from 64 to 16 MiB, because a link holds a whole segment and a start reads the mirror.
