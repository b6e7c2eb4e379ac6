# Review of the clients' checks that changed for version 5

The verdicts are model-labelled. The model wrote none of the reviewed changes. They are those to existing tests in `client`, `lightclient`, `web`, `internal/sdk` and `internal/cli` from fc9d777
to df2918b9. No existing test of `lightclient` or `internal/sdk` has changed. Each verdict rests on reading the difference and the code around it.

## Strictness was lost, and is restored

| Check | What was lost | Now |
| --- | --- | --- |
| `TestAmbiguousAllocationsAreRefused`, and for the allocations the deleted `TestTotalWithRecipientIsRefused`, `TestTotalInSharedFormulaOrOtherColumnIsRefused` and `TestUnquotedThousandsOfWholeUnitsAreRefused` | The allocations shared the payout's inference, and have no control total to replace it. Only a row with one of a few labels and the sum of all rows above it was refused. A section's subtotal, a total at the top, a sum formula, `2,450` split before a column of names, and a title in thousands were not. | Five more cases. The file is streamed, so no sums are compared: any word for a total and any formula is refused. That also refuses a firm named `Total Energies`, until the column of names is removed. |
| `TestEveryStatementOfUnitIsChecked`, `TestUnitOutsideTheAmountColumnIsChecked` | A title, a note or a column that states cents no longer contradicted major units, although a heading did. A column's sum that was typed as euros paid a hundred times the amounts. | `TestTotalInMajorUnitsDoesNotOverrideStatedCents` |
| `TestWorkbookAmountIsTheDisplayedNumber` | Three formats of major units that must not be read as minor units. The code still refused them. | `TestNumberFormatOfMajorUnitsIsNeverReadAsMinorUnits` |
| `TestStatedUnitIsNeverPaidAsAnother` (deleted) | That a network in SEK accepts `kr`. Its other currencies moved to `TestUnitOutsideTheAmountColumnIsChecked` and `TestEveryStatementOfUnitIsChecked`. | `TestSymbolOfTheNetworksCurrencyIsAccepted` |

## The control total has replaced the rule

These files are no longer refused for their form. Each is paid only if a total that the user states equals all its rows, which `TestTotalDecidesColumnAndUnit` and
`TestOnlyAllRowsOfOneColumnArePaid` check. That is stricter for a total from another source, and looser for one that the user has summed from the same wrong column.

| Check | Cases that went |
| --- | --- |
| `TestTotalWithRecipientIsRefused`, `TestTotalInSharedFormulaOrOtherColumnIsRefused` (deleted) | Subtotals with a recipient |
| `TestColumnWithThePayableAmountIsARival`, `TestColumnOfNumbersIsAmbiguousUnderAnyHeading`, `TestColumnsThatCannotBeTheAmountAreIgnored`, `TestColumnInABuiltInPercentageFormatIsIgnored` (deleted), `TestWorkbookLayoutIsReadAsDisplayed`, `TestReadFileReadsSelectedColumns`, `TestPayFlagsSelectOneReading` | A second column of numbers. A hidden column still never wins. |
| `TestUnquotedThousandsOfWholeUnitsAreRefused` (deleted), `TestShiftedRowIsRefusedWithEveryDelimiter`, `TestReadFileRefusesAmbiguousFiles` | Split amounts, shifted amounts, rival columns and units without `--decimals` |
| `TestEveryStatementOfUnitIsChecked`, `TestUnitOutsideTheAmountColumnIsChecked`, `TestStatedUnitIsNeverPaidAsAnother` | Titles in thousands, and a title in euros above minor units |
| `TestWorkbookTextAmountFollowsDecimalSeparator`, `TestReadFileNamesEveryInvalidLine`, `TestUnusedRowsAndSignersAreNoErrors` | An ambiguous separator, and a stated total of 0. A name without an address is still refused, after the other lines. |

## Still looser

| Check | Finding |
| --- | --- |
| `TestProxyFeedReportsAStallOnlyOnRequest` | The heartbeat repeats lines, so their counts are ranges. The order is exact, and without `status` only spaces may appear. It would miss one repeated line, which a client must now accept. |
| `TestLateResultsShrinkAWindowToItsFloorAndTimelyOnesRestoreIt` | It follows a new rule. At the limit of the delay, the window may take 36 rounds instead of 20 to return, from a lower floor. Its values are exact, and it has two more cases. |

## At least as strict

| Check | Change |
| --- | --- |
| `delays.js` | The earlier credit now has the request's reference and amount, which is harder. It must be listed as another credit, and the request must still wait. |
| `page.js` | A new request must show "Waiting" with its own reference, instead of nothing. |
| `backup.js`, `restore.js`, `network_page.js`, `browser.js`, `web_test.go` | Shared helpers, and more cases |
| `payInEveryBlock` in `slow_archive_test.go` | It makes at least five payments per block, so that the history exceeds the validators' recent blocks. No assertion or limit has changed. |
| `TestBatchThatHasStartedWithTwoAmountColumnsIsResumed` | It became `TestBatchOfEarlierReleaseIsResumedWithOrWithoutTotal`, with a wrong unit too. |
| `TestBatchesOfEarlierVersionsAreNeverPaidAgain` | It runs each case without a total and with one. The exact error is required with it, and a refusal without it. |
| `TestKnownIssueScriptedWalletIsUnencrypted`, `TestKnownIssueUnmarkedSubtotalIsPaid`, `TestKnownIssueUnreadUnitIsIgnored` | Their cases are now ordinary tests. |
| `TestNewWalletAsksForAPassphraseAtATerminal`, `TestWalletFileIsPrivateAndNeverReplaced`, `harness_test.go` | An empty passphrase is refused. The harness asks for plaintext wallets, and `TestScriptStoresAKeyInPlaintextOnlyOnRequest` checks the default. |
| `readWithOwnTotal` in the payout's tests | It supplies the file's own sum, so no expected refusal is due to the total. Each still names its error. |
| `TestReadFileChecksControlSums`, `TestAmountsAreShownInCurrency`, and the other tests of `pay_test.go`, `custody_test.go`, `checks_test.go` and `follow_up_test.go` | They pass a total and `--yes`. Balances and errors are as before, and a total without a unit is refused. |
| `TestUnitInTheNameOfTheSheetIsChecked`, `TestLostReferenceIsRefusedInEveryLocale` | Moved |
| `TestParseAmount`, `TestWalletCommands` | The words of one message each |
| `TestVersion3ArchiveAndReceiptStoreOpenWhole`, `TestAuditOfRunningDevnet`, `TestGeneratedClientPaysAndReadsStatement`, `TestSpecificationListsEveryField`, `TestVersion1SamplesLoad`, `TestWorkbookReferenceIsTheDisplayedText`, `restart_trials_test.go`, the mocks of `client` | More cases, or a new signature. Only the new image response is exempt from the schema's check. |

## Changed by the reviewer, and so not reviewed

| Check | Change |
| --- | --- |
| `TestEveryStatementOfUnitIsChecked` | `Danish kroner` is now refused as another currency. `Gift points` keeps the case of an unknown one. |
| `TestKnownIssueUnlistedCurrencyNameIsIgnored` | Its Finnish title is now refused, in an ordinary test, so it has a title in slang. |
| `requests.js` | The gateways are unreachable from the reload until the next credit. That forces an order in which the page hid this credit. |

## From 9a2fd93f to ff312ba2

| Check | Verdict of a second reader |
| --- | --- |
| `TestPhoneWithoutAnyResponseAlternatesTransports…` (8ef539b1) | **Weaker, and repaired.** A dial now lives for at least 2 s, so the limit of two open dials could not stay, but the test had dropped every limit. It requires at most three, which is what it observes. It fails if no stale dial is closed. |
| `TestLateResultsShrinkAWindowToItsFloorAndTimelyOnesRestoreIt` | Stricter. The latency of 375 ms is the same under another name, and it has a case of 500 ms. |
