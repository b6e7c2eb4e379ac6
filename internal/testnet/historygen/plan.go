package historygen

import (
	"slices"

	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/protocol"
)

// Keys are the private keys of one validator.
type Keys struct {
	Owner, Node, Consensus *protocol.PrivateKey
}

// Plan determines a history. The history ends Schedule.Epochs epoch durations after the genesis time.
type Plan struct {
	Schedule Schedule
	// Genesis has the validators of Schedule.ListFirstGenerations, in slot order.
	Genesis *protocol.Genesis
	// UnionKeys approve the replacements. They must reach the union's threshold.
	UnionKeys []*protocol.PrivateKey
	// DeriveKeys returns a validator's first keys. Its owner must be able to pay its stake and the fees.
	DeriveKeys func(shard protocol.ShardID, slot, generation int) Keys
}

// Validator is one member of a committee, with its keys in that epoch.
type Validator struct {
	Keys
	Slot, Generation int
}

// Epoch is one epoch of one shard.
type Epoch struct {
	Committee  protocol.Committee
	Validators []Validator // In the order of the committee's members.
}

// ListEpochs returns the epochs of shard from 0 to Schedule.Epochs, which is the one that the live
// network continues. It needs no accounts and executes no block; Generate checks that the ledger agrees.
func (p *Plan) ListEpochs(shard protocol.ShardID) []Epoch {
	first := Epoch{Committee: *p.Genesis.BuildCommittee(shard)}
	for slot, generation := range p.Schedule.ListFirstGenerations(shard, len(first.Committee.Document.Members)) {
		first.Validators = append(first.Validators, Validator{
			Keys:       p.DeriveKeys(shard, slot, generation),
			Slot:       slot,
			Generation: generation,
		})
	}
	epochs := append(make([]Epoch, 0, p.Schedule.Epochs+1), first)
	for number := range p.Schedule.Epochs {
		validators := p.listNextValidators(shard, number, epochs[number].Validators)
		epochs = append(epochs, Epoch{p.buildNextCommittee(&epochs[number].Committee.Document, validators), validators})
	}
	return epochs
}

func (p *Plan) listNextValidators(shard protocol.ShardID, epoch int, current []Validator) []Validator {
	next := slices.Clone(current)
	for _, slot := range p.Schedule.listReplacedSlots(shard, epoch, len(current)) {
		index := findSlot(next, slot)
		generation := next[index].Generation + 1
		next = append(slices.Delete(next, index, index+1), Validator{
			Keys:       p.DeriveKeys(shard, slot, generation),
			Slot:       slot,
			Generation: generation,
		})
	}
	if isKeyStep(epoch) {
		for index := range next {
			next[index].Consensus = keys.DeriveNextKey(next[index].Consensus)
		}
	}
	return next
}

// isKeyStep reports whether validators announce their next consensus key in epoch.
func isKeyStep(epoch int) bool { return epoch > 0 && epoch%keys.KeyStepEpochs == 0 }

func findSlot(validators []Validator, slot int) int {
	return slices.IndexFunc(validators, func(validator Validator) bool { return validator.Slot == slot })
}

func (p *Plan) buildNextCommittee(previous *protocol.StakeDocument, validators []Validator) protocol.Committee {
	next := protocol.Committee{Document: protocol.StakeDocument{
		Shard: previous.Shard, Epoch: previous.Epoch + 1, PreviousHash: protocol.HashValue(previous),
		EndsAt: p.Genesis.Parameters.ComputeEpochEnd(p.Genesis.Time, previous.EndsAt), ProtocolVersion: previous.ProtocolVersion,
	}}
	for _, validator := range validators {
		stake := p.Genesis.Shards[previous.Shard].Validators[validator.Slot].Stake
		next.Document.Members = append(next.Document.Members, protocol.Member{ConsensusKey: validator.Consensus.PublicKey(), Stake: stake})
		next.Directory.NodeKeys = append(next.Directory.NodeKeys, validator.Node.PublicKey())
	}
	next.Document.DirectoryHash = protocol.HashValue(&next.Directory)
	return next
}
