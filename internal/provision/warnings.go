package provision

import (
	"fmt"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// ListWarnings describes the ways in which a valid genesis and its inventory tolerate fewer faults than a
// production network should.
func ListWarnings(inventory *Inventory, created *protocol.Genesis) []string {
	warnings := []string{}
	for shard := range protocol.ShardID(len(created.Shards)) {
		document := &created.BuildCommittee(shard).Document
		var largestStake uint64
		for _, member := range document.Members {
			largestStake = max(largestStake, member.Stake)
		}
		if totalStake := document.SumStake(); !protocol.IsQuorum(totalStake-largestStake, totalStake) {
			warnings = append(warnings, fmt.Sprintf("a validator of shard %d holds %d of its stake of %d, so its failure stalls the shard", shard, largestStake, totalStake))
		}
	}
	operators := map[string]bool{}
	for _, gateway := range inventory.Gateways {
		operators[gateway.Operator] = true
	}
	if len(operators) <= lightclient.DefaultWitnesses {
		warnings = append(warnings, fmt.Sprintf("the number of gateway operators is %d, so wallets have fewer than %d witnesses", len(operators), lightclient.DefaultWitnesses))
	}
	return warnings
}
