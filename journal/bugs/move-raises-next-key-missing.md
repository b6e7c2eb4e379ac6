# Every move raised `next_key_missing` on the old node

**Found by** an independent test of the operator's tools at e29bc12. The fix of SEC-16 had added the condition.

**How it showed.** The condition advised `rotate-keys`, which on that node cancels the move.

**Cause.** The node looked for the pending consensus key, although the pending node key named another node.

**Fix.** Only the node of the next epoch needs that key.

**Test.** `TestMovingValidatorLacksNoKeyOnItsOldNode`.
The finder's script fails at e29bc12 and passes now.
