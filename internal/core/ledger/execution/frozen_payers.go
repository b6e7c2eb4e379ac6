package execution

import (
	"slices"

	"github.com/nalora/nalora/protocol"
)

// frozenPayers holds the accounts with open authorizations that the executing block has frozen or unfrozen. A payee can read an
// authorization and not its payer's account, so the block copies the payer's state to Authorization.IsPayerFrozen.
type frozenPayers struct {
	payers    []protocol.Address
	slotCount int // Their open authorizations, summed over the resolutions.
}

func (e *execution) recordFreeze(payer protocol.Address) {
	if count := protocol.Reserve(e.accounts.ReadAttachment(new(protocol.ComputeReserveAddress(payer)))).CountSlots(); count > 0 {
		e.frozen.payers, e.frozen.slotCount = append(e.frozen.payers, payer), e.frozen.slotCount+count
	}
}

// updateFrozenSlots follows the block's transactions, so that pages can be evicted between two rounds of slots.
func (e *execution) updateFrozenSlots() {
	for _, payer := range e.frozen.payers {
		e.extendRound(1)
		controls := e.accounts.ReadAccountKeys(payer).Controls
		isFrozen := controls != nil && controls.IsFrozen
		reserve := protocol.Reserve(slices.Clone(e.accounts.ReadAttachment(new(protocol.ComputeReserveAddress(payer)))))
		for first := 0; first < reserve.CountSlots(); {
			addresses := make([]protocol.Address, min(reserve.CountSlots()-first, e.accounts.GetRoundLength()))
			for offset := range addresses {
				addresses[offset] = protocol.ComputeSlotAddress(e.accounts.Shard, reserve.GetSlot(first+offset))
			}
			e.extendRound(len(addresses))
			// The payer can put each slot into another page, and FindAccount reads those one at a time.
			e.accounts.LoadAccounts(len(addresses), func(offset int) *protocol.Address { return &addresses[offset] }, nil)
			for offset, address := range addresses {
				open := readSlot(e.accounts, reserve.GetSlot(first+offset), address, &e.coder, &e.authorization)
				if open.IsPayerFrozen != isFrozen {
					open.IsPayerFrozen = isFrozen
					e.storeAuthorization(open.slotIndex, open.Authorization)
				}
			}
			first += len(addresses)
		}
	}
}
