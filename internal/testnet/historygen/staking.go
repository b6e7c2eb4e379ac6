package historygen

import (
	"github.com/nalora/nalora/protocol"
)

// addStaking adds the transactions and notices that turn the committee of epoch into that of the next.
// Epochs without a change need none.
func (b *shardBuilder) addStaking(body *protocol.Body, epoch int) {
	current, next := b.epochs[epoch].Validators, &b.epochs[epoch+1]
	resolution := protocol.Resolution{ResolutionContent: protocol.ResolutionContent{
		Network: b.network, Shard: b.shard, Nonce: b.chain.GetCommitted().Registry.UnionNonces.Highest + 1,
		ValidUntil: b.epochs[epoch].Committee.Document.EndsAt,
	}}
	currentKeys := make([]Keys, len(next.Validators))
	var joinerIndexes []int
	for index, validator := range next.Validators {
		predecessor := current[findSlot(current, validator.Slot)]
		currentKeys[index] = predecessor.Keys
		if predecessor.Generation != validator.Generation {
			currentKeys[index] = b.plan.DeriveKeys(b.shard, validator.Slot, validator.Generation)
			joinerIndexes = append(joinerIndexes, index)
			resolution.Removals = append(resolution.Removals, predecessor.Node.PublicKey())
			resolution.Admissions = append(resolution.Admissions, protocol.Admission{
				Owner:   b.getAddress(validator.Owner),
				NodeKey: validator.Node.PublicKey(),
			})
		}
	}
	if len(joinerIndexes) > 0 {
		for _, key := range b.plan.UnionKeys {
			resolution.Approve(key)
		}
		b.addOperation(body, currentKeys[joinerIndexes[0]].Owner, protocol.NewResolutionOperation(&resolution), resolution.ValidUntil)
	} else if !isKeyStep(epoch) {
		return
	}
	for _, index := range joinerIndexes {
		joiner := currentKeys[index]
		proof := protocol.NewKeyProof(b.network, b.getAddress(joiner.Owner), joiner.Node, joiner.Consensus)
		b.addOperation(body, joiner.Owner, protocol.NewRegisterOperation(proof, next.Committee.Document.Members[index].Stake),
			resolution.ValidUntil)
	}
	for index, validator := range next.Validators {
		ready := protocol.ReadyContent{
			Network:            b.network,
			Shard:              b.shard,
			Epoch:              uint64(epoch),
			NodeKey:            validator.Node.PublicKey(),
			MaxProtocolVersion: 1,
		}
		body.Notices = append(body.Notices, ready.Sign(currentKeys[index].Consensus, validator.Consensus))
	}
}

func (b *shardBuilder) getAddress(key *protocol.PrivateKey) protocol.Address {
	return protocol.NewAddress(b.shard, key.PublicKey())
}

func (b *shardBuilder) addOperation(
	body *protocol.Body, key *protocol.PrivateKey, operation protocol.Operation, validUntil protocol.Timestamp,
) {
	sender := b.getAddress(key)
	b.nonces[sender]++
	body.Transactions = append(body.Transactions, operation.NewContent(b.network, sender, b.nonces[sender], validUntil).Sign(key))
}
