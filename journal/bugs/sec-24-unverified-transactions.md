# SEC-24 and SEC-25, in part: Forgeries in the pool, and what a full pool showed

**Found by** [a model's review](../share-review.md), and the list of the promises and limits of 48128eb.

## Unverified transactions could fill a pool

**How it showed.** One address that paid 500 transfers a second and sent 24 requests of 4,096 forgeries at once had 24,618 entries in the pool of 65,536. No other client was refused. A steady
40 such requests a second reached 4,140, and 15,000 single forgeries a second 76.

**Cause.** The allowance of unverified transactions applied to each request, and fell only when a forgery's refusal was sent.

**Fix.** A request spends the allowance when it enters the pool. One fee permits 16 unverified transactions, and a client can save up 16,384. Under the same bursts the pool held at most 37 entries, sampled every 100 ms.

**Limits.** Four addresses that have each just paid 1,024 fees can still fill the pool until their forgeries are checked (computed).

**Test.** The test of a client's weight in `httplimit/scheduler_test.go`.

## A full pool showed whether a key was used

**Cause.** A forgery that the state admitted got the pool's refusal, and one with a used nonce or payment key got `INVALID_SIGNATURE`.

**Fix.** Both get the pool's refusal. A valid retry still gets its receipt.

**Limits.** Only the second has its signature checked, so its refusal comes later. A forgery that the state admits also holds a slot for a moment. Equal timing would cost a signature check for each
transaction that an overloaded gateway refuses.

**Test.** `TestForgeryGetsOneRefusalFromAFullPoolWhetherOrNotItsNonceIsUsed`.

## A gateway could make the leader upload 24 MiB

A gateway sends a full batch to the leader alone, and 24 members fetch it. A batch that paid no fee already had its gateway ignored, for a time that doubles up to a minute.

**Cause.** That rule counted transactions. With 205 small paid transfers beside 204 large skipped transactions, a gateway had no penalty, and the upload was unbounded.

**Fix.** The rule counts bytes.

**Limits.** One unpaid upload a minute remains, which is 0.4 MiB/s per faulty gateway. The upload is also how a gateway that reaches only the leader is served. Proposing a large batch only after a third of the stake has
listed it would end that, and delay every full batch.

**Test.** `TestGatewayCausesOneUnpaidUploadAMinute`.
