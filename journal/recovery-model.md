# The recovery model: sequential losses, and terms

## Problem

A test of the engine finalized two blocks at one height inside the documented tolerance: 26% of the stake was Byzantine, and two members of 7% lost their
vote logs one after the other. The model had missed this, because it kept the sum of all losses of a run below a third. One leader per term then
changed what a nullification means, and its safety argument existed only on paper.

## What changed in the search

| Change | What it gained |
| --- | --- |
| A lost log counts only until its validator has recovered, and one step restarts, probes and recovers one validator | The first such search found the fork once in 40,000 runs. |
| A fence below a vote of an earlier process is a failure of its own | A fork needs a third of the stake to repeat that fault, so this shows a broken rule much sooner. It alone exposes two of the three rules below. |
| A run that reaches such a fence branches 40 times from there | The fork appeared in run 824. |
| One step restarts validators between their votes and the finalization of a view | The fork appeared in run 88. The search also found the fork of "2% old and 35% empty" again, which a quorum of replies had made rarer. |

## The first fix was not enough

The first fix let a validator vote after a third of the stake had replied, as before, and report `recovered` only after a quorum had. Reading it as an adversary gave three
counterexamples. The random search found none of them as a fork (40,000 runs for the first, 300,000 for the others), so each is a written trace that the model replays with and without its rule.

| Counterexample | Rule |
| --- | --- |
| A vote under a low fence outlasts its signer's recovery. Two validators each sign one such vote in the same old view, at different times, and complete a nullification of a finalized view. | No probe ends before more than 2/3 of the stake has replied. This is less code than two fences, and no vote is of use without that quorum anyway. |
| One probe round stays open while one member replies with an empty log and recovers, and then another loses its log and replies. The quorum holds more faulty stake than was ever faulty at once. | A member with an incomplete log counts only if the same process also replied to the previous nonce. |
| A validator counted as recovered in a new epoch if the closing block was not the highest notarized block of its probe. A responder can have signed that block's finalization, lost its log, and become active through a nullification, without seeing the notarization again. | Compare with the block that the probed view extends, and only if the certificates down to it are known. |

An undeclared old log replies as complete, so the second rule cannot see it. The model therefore counts such a log as faulty until no validator is recovering from a loss.

## Terms

Each run draws a term length of one to three views. One view per term is the rotation, so there is one model. The upgrade is a flag per validator: before it, a validator
has no lock and signs a nullify vote that covers one view. The search upgrades all validators at once or some at a time.

The search found no counterexample to the rules as they were built:

| Search | Size | Result |
| --- | --- | --- |
| 13 tolerated mixes, two of them with the upgrade | 1,000,000 runs each, and 1,275,332 continuations without faults in all | No fork, low fence or stall |
| The ceremony, with current logs and with two faulty minorities | 1,000,000 runs each | No fork |
| Exhaustive: a Byzantine leader among three, with two and three views | 55,476 and 4,224,596 states | Complete, no fork |
| Exhaustive: a Byzantine leader among four, two views | 5,459,454 states | Complete, no fork |
| Exhaustive: three honest validators, three views | 9,230,799 states | Complete, no fork |
| Exhaustive: one of two loses its log, two terms of two views | 5,968,495 states | Complete, no fork or low fence |
| Exhaustive: one of three loses its log, two views | 20,490,467 states | Complete, no fork or low fence |

Exhaustive searches of two terms with a Byzantine leader, with two losses, or with the upgrade did not end within 25,000,000 states, and found nothing in those. So the evidence
for the fence's second term, the epoch change, the ceremony and the upgrade is mostly the random search.

Removing one rule gives a fork in each of these cases:

| Removed rule | First run with a fork |
| --- | --- |
| The lock (searching for two conflicting finalized blocks) | 91 |
| The lock follows the highest nullified view, not the first | 5,916 |
| Only a finalization at or above that view unlocks | 39,941, so the test is a written trace |
| No vote below the view of the log | 814 |
| A nullification covers no earlier view of its term | 1 |
| A nullification of format version 2 covers only its own view | 150 |
| The fence | 1 |
| The fence includes the next term | 55 |
| The fence is counted in terms, not in views | 1,140 |
| Only a finalization above the probed view lifts the fence | 78 |
| A fenced validator awaits a third of nullify votes | 84 |
| A quorum replies to the probe | 123 |

## What the model showed besides

- A start needs no lock of its own. The fence lasts at least as long as a lock at the view of the log would.
- Unlocking matters only for speed. Without it the search finds no stall, because the term times out.
- The lock has a price. Recovery under the rotation never needed a timeout. It still needs none unless a member is locked, and then it needs at most one.
  That happens when less than a third has voted nullify and the quorum needs one of them.
- We expected a fence of two views to fork after an ordinary restart, since the process forgets its lock. It did not in 40,000 runs: no later view of the term can be notarized
  while the signers of the nullification are locked or fenced. It forks once logs are lost.
- A nullification of view w and a finalization of a later view of its term prove a fork, but not who is guilty, because an honest member may have unlocked in between.
  So they cannot be evidence for an ejection. This is an argument on paper.
- The first plan for the upgrade began long terms with the next epoch. Validators that are killed at an epoch boundary would disagree on which epoch that is, so
  the new nullify vote became a kind of its own.
- The fence does not cover a restart vote, because that vote needs no certificate that opens its view. A validator that signs an order and then loses its log has a low fence.
  No such run forked while the faulty stake stayed below a third.

## Limits

The model has no clock, no blocks to fetch and no witnesses. It checks the rules, not the engine. It searches for no stall after a ceremony, and its validators of format
version 2 probe by the corrected rules.
