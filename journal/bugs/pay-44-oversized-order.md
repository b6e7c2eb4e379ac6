# PAY-44: a redemption order failed only after everyone had signed

**Found by** an independent test at 48128eb.

**Cause.** The order holds the union's approvals and the account's, 96 bytes each, in a payload of 4,096 bytes. Nothing checked that before the submission.

**Fix.** `order propose` refuses an order without room for the largest quorum, and names the room. It works offline, so `--approvals` states a lower threshold. A larger payload would raise a bound of every transaction's parser for a case that needs a union of over 25 signers.

**Cost.** Thresholds that add up to more than 41 still cannot redeem by an order. The account must lower its threshold first.

**Test.** `TestRedemptionOrderWithoutRoomIsRefusedBeforeSigning` in `internal/cli`.

The reproducer was adapted to accept a refusal by `order propose` that names the approvals, as its report does. A later failure is still the fault.
