# The tests of the phones' fixes, without those fixes

Most tests of [LIV-1](bugs/liv-1-phones-after-a-stall.md), [LIV-6](bugs/liv-6-combined-faults.md), [LIV-12](bugs/liv-12-faulty-gateway-delays.md) and [LIV-13](bugs/liv-13-waking-wallets-give-up.md) had never run without their fixes.
At e49e3d9a we disabled one condition or constant at a time, and ran its test once. The same was done for the silent witnesses, the browser's attempts, the tickets and the waits for credits.
`TestPhoneThatPaysInAnOverdueEpochAsksOneGatewayForTheFee` ran at 61897c8c without its fix, because the code that needed the fix is gone.

Each test failed, with these exceptions:

| Disabled | Why its test passed | Repair |
| --- | --- | --- |
| The stored fee counts as that of the overdue epoch | A later fix accepts an unchanged fee in any epoch. | `TestStoredFeeOfAnOverdueEpochIsTheLimitIfItsReadOutlastsTheStall` now lowers the fee, and fails without the fix. |
| A stall proof does not close the request that follows a watch | No test had a result that was slower than the next proof. | The new `TestReplayedStallProofDoesNotCloseTheRequestThatFollowsTheWatch` fails without it. |
| A gateway with an old open attempt overtakes no other | `TestBacklogAtAllGatewaysMovesNoTransferEarly` fails if every transfer moves early, but not without this one condition. | None |

`TestWalletWakesWhileThreeOfSixGatewaysAreSilent` and the tests of the checker were not run this way.
