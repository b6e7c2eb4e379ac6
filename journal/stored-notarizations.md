# Stored notarizations, and forks that a ceremony has resolved

## Problem

The [ceremony](restart-ceremony.md) guessed the last final block from stored blocks, because certificates lived in the vote logs that it replaces. Any nullified view leaves a block behind, so members stored
branches and refused to sign, or named different blocks. An independent check saw 9 of 132 ceremonies fail, and 5 of 17 after short pauses. Simulator seed 3635 never resumed.

Separately, one gateway that kept `fork.log` halted the shard again after a ceremony, since evidence counted until the end of its epoch.

## Which block

| Option | Verdict |
| --- | --- |
| Choose between branches by block time | Reverted a final block in an [earlier review](recovery-review.md). |
| Store the notarization before the finalize vote, and load it into consensus at every start | The prototype. Reading found the four gaps below. |
| Store a notarization only with its block | Always finishes. But a finalize vote needs no block, so only a third of the stake, possibly Byzantine, would know a final block. |
| Vote finalize only with the block | Gives both, but a member that trails by a view would never finalize, and Byzantine members could withhold the rest. Not built. |
| Store every notarization; spread it only with its block, and otherwise refuse to sign below it | Chosen. |

The gaps of the prototype, none of which we saw in a run:

- A notarization whose block was lost with the vote logs would spread to every member, and stop the ceremony for good. Now only its holders refuse. They lacked the block, so they are outside the quorum that notarized it.
  A member that stayed up and spreads one from memory still makes the others store it.
- A notarization learned from a probe was not stored, so the restart with the order could forget the view that the order names.
- A final block that version 2 had stored without a certificate would be ignored, and so reverted. An empty record before each block now marks the new format, and the old rule applies to unmarked blocks only.
  Refusing such data was no option: version 2 cannot reopen a log with the new records.
- A scan after damage can mistake a transfer's payload for a record, so a notarization found there is verified.

No fsync was added: the record shares the one before the finalize vote. A validator's block log grows by one certificate per block, which is 64 bytes per signer and the vote. We did not measure throughput.

## Which evidence

Gateways and later validators never see the order, so the rule must follow from the chain.

| Option | Verdict |
| --- | --- |
| Validators remember the order | Lost with the disk, and unknown to those that did not sign. |
| Compare the evidence's block time with the restart's view | Depends on clocks that the forked committee set. |
| Encode a restart counter in the view's high bits | Views would exceed 2^53, which JSON readers round. |
| Ignore evidence with a certificate 2^26 views below the tip | Chosen. It needs no state and no message. |

Our first version only ignored the evidence. A test then showed that a gateway with the abandoned blocks, but without `fork.log`, never halted and would have gone on serving them: only the holder of the higher header can build the evidence.
That holder now sends it back. The cost of the rule is that a final block which a ceremony reverted unknowingly halts only its holders.

## Results

`TestCeremonyTrials`, on a machine shared with other work:

| Build | Trials | Finished with one order | A validator stored a branch |
| --- | --- | --- | --- |
| faa490a, with a timeout of 30 s | 20 | 10 | Not counted |
| Before the last changes to `propose-restart` and evidence | 100 | 100 | 25 |
| cae3e73 | 100 | 100 | 30 |

In 9 of the 10 failures of faa490a, the validators never all reported `vote_logs_lost` with one `restart_block`, so the trial wrote no order. The old guide would have tried the most common block, and some of those
would have finished. The last run settled 275,240 payments and checked 5,003 verified headers. Recovery took 0.3 to 2.1 s, with a median of 0.9 s.

The simulator's 300 rollback seeds from 3 to 4,787 pass, with the order written on a random validator. So do 3635, 2057555 and 2085235. The test of the resolved fork fails in both its cases without the rule for evidence.

## Trials with a second tier and audits

At 428298c, 100 of 100 ceremony trials and 100 of 100 trials that lose every `data/` passed, with real processes on 4 cores. Each had a second-tier gateway, epochs of 3 s and payments within and between two shards, 335,991 in all.
No verified balance fell, and the audits of both gateways and of one validator passed after each.
