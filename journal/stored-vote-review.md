# Review of the stored vote, early execution and activation

An independent reading of a5192335, c4240a54, 49ffe1fc, d57f8534 and ccd0ad6c, with tests.

## A member stored any block that a leader called a result

The result of a notarized view was stored without proof, on the argument that only certified blocks are ever executed. But two readers trust every stored block. One faulty leader could therefore

- keep a member from starting again, with a header of another shard, which `chain.Open` takes for a wrong directory;
- crash a member at the next query of another shard, with a slice of a shard that does not exist. By reading, a forged slice also masked the real ones in the responses on which a restart ceremony relies.

`TestMemberStoresNoResultThatNoCertificateNames` showed the failed start and the crash. No Byzantine behavior of the simulator forges a result, so no seed could. With the fix, 1,501 new seeds passed.

| Option | Verdict |
| --- | --- |
| Harden both readers | Rejected. A real stored block must count in those responses, and after a restart nothing tells it from a forged one. |
| Verify each view's certificate | Rejected. It undoes the saving of a run. |
| Prove the newest result by its certificate, and the others by parent hashes | Chosen (7c9f013e). A run needs no further signature check, or one while the leader's messages trail certificates from other members. |

## A faulty leader's proposal cost the next terms

A slow member left a proposal alone while that of its parent was queued, also in a new term. A leader could leave it one whose batches never arrive. In
`TestProposalThatASlowMemberCannotObtainDoesNotDelayTheNextTerm` that cost three further terms. A term's first proposal no longer waits.

## Two causes of waiting clients

Seeds 930188, 73100500 and 73100600 at 42221a4c violated `LIVENESS` on a running shard. Neither cause is in consensus.

- A client kept its oldest and its newest attempt, although both could be at one silent gateway. A batch now keeps one at a second gateway, which fixes 930188.
  For phones that was rejected: they would hold three requests in a stall instead of two.
- A hedge that finds the honest gateways in their backoff goes to the silent one, and waits out a doubled timeout there. That was [fixed later](handshakes-under-overload.md#changed-tests). A shorter timeout would make every phone
  repeat its request each 4 s in a stall with one dead gateway.

## What held

| Claim | How it was checked |
| --- | --- |
| No invalid header under a third of Byzantine stake | Read. A storing member signs only after it has verified a majority of that very vote, so the first majority holds none of its kind. Locks and fences apply in the common path. |
| A signer holds the block and its ancestors | Read. The body hash covers the signatures, the ancestors are linked before the vote, and the vote waits for the block log and the mirror. |
| No data race with the job off the loop | Read, and two runs of 30 s with real processes under the race detector, with throttled members, epoch changes, a restart and an empty disk. It reported none. |
| An early proposal is only a cache | Read. Adoption needs the same parent and payload, after every check. One executes per vote. Its batches are not recycled while it is the head. |
| Replayed notices and statements, forged resignations | Read, and 120 new upgrade seeds with 220 activations and 502 rollbacks. An announcement only falls within its epoch, a forwarded statement expires after 70 s, and only a member's own link states its resignation. |

In the second run under the race detector, a needed member at 12% of a core stalled its shard for 8.2 s: it could not even read its input. One at 15% caused gaps of 1 s in both runs. That says little about a normal build.

Read, and not tested:

- A member whose execution lags complains about no omitted notice. Beside almost a third of faulty stake, a leader can then withhold evidence or a withdrawal.
- Evidence that arrives while an early block with the same evidence is the head is dropped as stale.
- A leader can replace its early proposal in every tick, and each adds up to 1,024 fetches for 750 ms.
- After a ceremony that reverts an activation, `protocol-version` still keeps the old release out. The new release runs both versions.

## Changed checks

| Change | Verdict |
| --- | --- |
| The simulator's liveness needs a fast majority | As strict without slow members, because a quorum implies it. |
| Its durability check accepts a deferred epoch | It compares no view in that case, and still requires the signed block. Otherwise as strict. |
| The two-thirds activation test runs on version 4 | Right: only those blocks have that rule, and a new test covers 90%. |
| `release_outdated` is gone | Right: such a node now exits. |
| An earlier epoch's ready notice is stale | Both errors skip it, so no header changes. The current epoch's is still invalid, and tested. |
| The rolling upgrade subtracts the starvations of its probe | Weaker than its limit of 3 s. It also subtracts, without a bound, what the nodes themselves cause on the shared cores and disk. Only a run that logs no starvation proves the limit. |
| a0a0b05a, 87493b97 | Correct. The loop of the latter ends, because an exchange leaves the table under its mutex. |
| 2182c89f | As strict against an allocation in every call. Eight samples already missed an occasional one. |
