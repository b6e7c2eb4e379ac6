package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// listVersion3Samples returns a value of every structure that is new or extended in format version 3.
func listVersion3Samples(chain *sampleChain) []sample {
	key, transfer := deriveSampleKey("sender"), chain.signTransfer()
	settings := protocol.QuorumSettings{
		Quorum:       protocol.Union{Threshold: 1, Keys: []protocol.PublicKey{deriveSampleKey("officer").PublicKey()}},
		OperatingKey: key.PublicKey(), DailyLimit: 5000,
	}
	order := &protocol.Order{OrderContent: protocol.OrderContent{
		Network: chain.network, Account: transfer.Sender, Nonce: 1, ValidUntil: transfer.ValidUntil,
	}}
	order.SetOperation(protocol.NewSetQuorumOperation(settings))
	order.Approve(key)
	genesis := *chain.genesis
	genesis.CanFreeze = true
	return []sample{
		{"order", order},
		{"controlled_account", &protocol.Account{
			Address: transfer.Sender, Key: settings.OperatingKey, Balance: 900,
			Controls: &protocol.Controls{Quorum: settings.Quorum, DailyLimit: 5000, Day: 20_820, Spent: 300, OrderCount: 1, IsFrozen: true},
		}},
		{"freezing_genesis", &genesis},
		{"issue_resolution", &protocol.ResolutionContent{Network: chain.network, Nonce: 3, Action: &protocol.AccountAction{
			Kind: protocol.ActionIssue, Account: transfer.Sender, Amount: 1000, Reference: "BANK-1",
		}}},
		{"supply_registry", &protocol.Registry{Parameters: genesis.Parameters, Issued: 1000, Redeemed: 300}},
		{"stall_statement", chain.newStallStatement()},
		{"stall_proof", chain.proveStall(chain.newStallStatement(), 0, 1)},
	}
}

func TestVersion3EncodingOfAVersion2ValueIsRefused(t *testing.T) {
	emptyFields := map[string][]byte{"currency_registry": make([]byte, 2), "keyed_account": make([]byte, 7)}
	for _, sample := range listSamples() {
		if suffix, isExtensible := emptyFields[sample.name]; isExtensible {
			encoded := append(codec.Encode(sample.value), suffix...)
			encoded[3] = 3
			require.ErrorContains(t, codec.Decode(encoded, sample.newZeroValue()), "of version 3 has", sample.name)
		}
	}
}

func TestInvalidOrdersAndActionsAreRefused(t *testing.T) {
	network, key := protocol.NetworkID{1}, protocol.PublicKey{1}
	account := protocol.NewAddress(0, key)
	newOrder := func(operation protocol.Operation) protocol.Operation {
		order := protocol.Order{OrderContent: protocol.OrderContent{Network: network, Account: account, Nonce: 1}}
		order.SetOperation(operation)
		return protocol.NewOrderOperation(&order)
	}
	setQuorum := func(threshold uint64, operatingKey protocol.PublicKey) protocol.Operation {
		quorum := protocol.Union{Threshold: threshold, Keys: []protocol.PublicKey{key}}
		return protocol.NewSetQuorumOperation(protocol.QuorumSettings{Quorum: quorum, OperatingKey: operatingKey, DailyLimit: 1})
	}
	newAction := func(action protocol.AccountAction) protocol.Operation {
		return protocol.NewResolutionOperation(&protocol.Resolution{
			ResolutionContent: protocol.ResolutionContent{Network: network, Nonce: 1, Action: &action},
		})
	}
	otherShard := protocol.NewAddress(1, key)
	for expected, operation := range map[string]protocol.Operation{
		"unknown transaction kind":      setQuorum(1, protocol.PublicKey{2}),
		"quorum has threshold 2":        newOrder(setQuorum(2, protocol.PublicKey{2})),
		"also a key of the quorum":      newOrder(setQuorum(1, key)),
		"needs an operating key":        newOrder(setQuorum(1, protocol.PublicKey{})),
		"order cannot be of kind order": newOrder(newOrder(protocol.Operation{Amount: 1})),
		"invalid amount":                newOrder(protocol.Operation{}),
		"for an account of shard 1": protocol.NewOrderOperation(
			&protocol.Order{OrderContent: protocol.OrderContent{Account: otherShard}}),
		"expected issue, redeem":  newAction(protocol.AccountAction{Kind: "seize", Account: account}),
		"is on shard 1":           newAction(protocol.AccountAction{Kind: protocol.ActionFreeze, Account: otherShard}),
		"the bank's reference":    newAction(protocol.AccountAction{Kind: protocol.ActionIssue, Account: account, Amount: 1}),
		"expected none to freeze": newAction(protocol.AccountAction{Kind: protocol.ActionFreeze, Account: account, Amount: 1}),
	} {
		content := operation.NewContent(network, account, 1, 1)
		content.HasMaxFee = true
		require.ErrorContains(t, content.Validate(network, 2), expected)
	}
}
