package provision

import (
	"fmt"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

func listWarnings(created *protocol.Genesis, gateways []client.Gateway) []string {
	warnings := []string{}
	if created.Parameters.Fee == 0 {
		warnings = append(warnings, "the fee is 0, so one account can create accounts and store rejections at no cost")
	}
	for shard := range protocol.ShardID(len(created.Shards)) {
		document := &created.BuildCommittee(shard).Document
		var largestStake uint64
		for _, member := range document.Members {
			largestStake = max(largestStake, member.Stake)
		}
		if totalStake := document.SumStake(); !protocol.IsQuorum(totalStake-largestStake, totalStake) {
			warnings = append(warnings, fmt.Sprintf("a validator of shard %d holds %s of its stake of %s, so its failure stalls the shard",
				shard, created.Currency.FormatAmount(largestStake), created.Currency.FormatAmount(totalStake)))
		}
	}
	if witnessCount := countWitnesses(gateways); witnessCount < lightclient.DefaultWitnesses {
		warnings = append(warnings, fmt.Sprintf("a shard has fewer than %d gateway operators, so %s sets witnesses = %d",
			lightclient.DefaultWitnesses+1, ClientConfigFileName, witnessCount))
	}
	return warnings
}
