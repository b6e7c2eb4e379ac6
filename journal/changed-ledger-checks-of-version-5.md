# Changed checks of the ledger in version 5

Version 5 rebuilt the account store and gave the link leaves a subtree, so many tests changed with the code that they check. This
review is independent of those changes. It covers fc9d777 to 1a25e555 in `internal/core/ledger`, `protocol` (without `signature`),
`internal/config/genesis`, `internal/core/chain/checkpoint`, the allocation tests of `provision`, `scripts/promise-check` and
`scripts/check-upgrade`. The verdicts are model-labelled.

## Verdicts

| Check | Change | Verdict |
| --- | --- | --- |
| `TestEveryAlteredSnapshotByteIsRefusedAndCanBeReplaced` | Versions 4 and 5 replaced version 2 | Lost version 2; restored in dd489593 |
| `TestBankReferenceIsBookedOnce` | Pinned to version 4 | Lost the current version; restored |
| `TestSnapshotOfVersion1IsReadableUnderASpeculativeMigration` | Versions 1, 2, 5 replaced 1, current, current | Lost the direct migration of every new network; restored |
| `TestFirstBlockAfterAStartReadsEachIncrementOnce` | Separate reads must exceed the merged ones plus 500, not twice them | Weaker number, accepted. Pages now have at most 8 extents, and the counts are 1,358 and 755. The assertion only shows that the fallback ran; the bound on merged reads is unchanged. |
| `TestGenesisEqualsATableThatLinksAndMigratesItsAccountsLater` | Compares all layouts, a paged genesis and verified proofs; no longer compares the hash of the allocations | As strict. Every workload's `NewState` compares that hash with `HashValue`. |
| `TestAllocationsFileIsDecodedInOnePassOrRefused`, now `…IsReadInPartsOrRefused` | Same invalid files; also checks the writer | Stricter |
| `TestGenesisAllocatesLittleBeyondItsState` | 340 bytes per account, not 380 | Stricter |
| `TestUpdateMatchesARebuiltTree` | Larger trees, more dense updates | Stricter |
| `TestStateMatchesTheNaiveModel`, `TestControlsMatchTheNaiveModel` | Three layouts, a paged genesis, preloads. The model builds the split tree itself. | Stricter |
| `TestPlainDecoderAcceptsOnlyTheCanonicalEncodingOfARecord`, `TestProofsHoldNoHashThatConfirmsAGuessOfAnotherAccount`, `TestAmbiguousAllocationsAreRefused` | More assertions or cases. One refused file has another message. | Stricter |
| `TestCommittedBlocksReplayAndTheirSnapshotRestores` | Samples of versions 4 and 5; only the current ones can be rewritten | Stricter. fc9d777 writes the samples of version 4 byte for byte. |
| The vector `body_version_4` | Names its version | As strict: its bytes are unchanged |
| `FuzzExecute`, `FuzzRestore` | Seeds of version 5, not 2 | As strict for what nodes now exchange |
| `TestRecentKeysMatchAMapAndStopGrowing`, `TestGrowthMovesFewSlotsPerBlockAndCanBeReverted`, `TestGroupedNoncesMatchTheFlatListAndKeepOlderCopies`, `TestSelectLinkTellsApartHashesWithOnePrefix`, `TestRunsOfUnevenPrefixesVisitTheSameEntriesAsATree`, `TestLargeBlocksKeepTheirHeadersOnAnyNumberOfCores`, `TestDeferralRules`, `TestVersion1SamplesLoad`, and the others that select a version | Moved, or call renamed functions | As strict: same bounds and expected hashes |
| The 13 seeded mutations of execution and recent keys | New paths and names | As strict: all 13 were run and caught |
| `scripts/promise-check`, count of account leaves | Formula of the split tree | As strict: one count of accounts gives each size |
| `scripts/check-upgrade` | Adds fc9d777 | Stricter |

## Bugs found

All three are fixed, and each has a test that failed before.

- **A failed page read could end the process.** `Table.FinishBlock` is one of several parallel tasks. When another goroutine took it,
  its panic bypassed `CatchUnreadableState`. fc9d777 has the same structure. The test crashed in 9 of 10 runs.
- **The memory check counted leaves as accounts.** That was twice too many in version 4, and is up to three times in version 5. A second
  state of 131,172 accounts was refused as one of 393,317. The count now comes from the checkpoint's manifest.
- **The streamed genesis verified one pass over the file, and built from others.** A reader whose content changed gave another genesis
  header without an error. Each read now checks the file's identity and modification time. A disk that returns different bytes for an
  unchanged file is still not detected there.

## Attempts that found nothing

| Attempt | Size |
| --- | --- |
| `TestInterleavedPagingAndMigrationChangeNoResult`: random limits, cores, restarts, rollbacks, migrations, and concurrent checkpoints and snapshots, against a resident state | 900 seeds, and 120 under the race detector |
| The model tests' blocks as fc9d777 executed them, with rollbacks, on a resident and a paged state | 7,262 blocks, all with equal headers |
| Indexed checkpoints with 39 increments that fc9d777 wrote: loaded, paged, migrated, rolled back and extended | 3 checkpoints of up to 16,300 initial accounts |
| Single altered bytes in the manifests, summaries and increments of versions 4 and 5 | 72,599 opens and loads; no wrong state, and no panic but `ErrUnreadableState` |
| Recent keys with the production limits across the transition, with rollbacks, snapshots and checkpoints | 1,250 blocks and up to 3.7 million keys; no sampled payment could execute again |
| A network of fc9d777 with 700,000 accounts, three of whose seven nodes had 620 MiB, upgraded and killed five times within 3.5 s of a start; then one node lost its data | 1 run, and 1 without the loss of data; the wallets of both versions read the expected balances, and a repeated key paid nothing |
| The wallet of fc9d777 on a network that began in version 5 | Pays, and verifies balances and absence |

The index of recent keys takes 214 MiB at `MaxRetainedKeys` if each key has its own account, and 55 MiB at a quarter of that.
