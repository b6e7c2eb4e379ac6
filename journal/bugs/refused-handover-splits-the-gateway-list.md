# Following an error of `publish-gateways` split the gateway list

**Found by** an independent test of the operator's tools at 3628e0f.

**How it showed.** The union's keys had changed on one of two shards. A handover that also edited a gateway was refused there, and adopted on the other. The error asked for a handover without the edit, which the first shard adopted.
Every later list was then refused by one shard.

**Cause.** The tools wrote a list whose validity depended on the shard, and a gateway never leaves a union change.

**Fix.** `propose-gateways` refuses a handover that changes a gateway of `--previous`.

**Cost.** A union that changes keys and gateways together needs two lists.

**Test.** `TestWalletFollowsTheUnionsGatewayLists`. The finder's script now stops at that refusal.

## A gateway that missed the previous list

The same test showed that such a gateway refused a correct handover until the next list, because it compared the gateways with its own older ones. Trusting a gap in the sequence numbers would let retired keys
name any gateways. So it takes the handover once its polls have found it at two operators (`TestGatewayThatMissedAListTakesTheHandoverFromTwoOperators`). Until then, `publish-gateways` still fails at it.
With one random gateway per poll, three of six gateways lacked the list after 4 minutes. So a poll that finds such a list now asks the others at once.
