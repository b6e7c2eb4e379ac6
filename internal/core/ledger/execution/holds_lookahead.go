package execution

import (
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
)

// prefetchAuthorizations loads the slots, payers and reserves of a batch whose senders prefetchTransactions has prepared. Each
// depends on the previous one, which makes up to 14 dependent cache misses for one capture.
func (e *execution) prefetchAuthorizations(batch []*protocol.Transaction) {
	hasAny := false
	for _, transaction := range batch {
		hasAny = hasAny || transaction.Kind >= protocol.KindAuthorize
	}
	if !hasAny {
		return
	}
	var payers, reserves [prefetch.BatchSize]protocol.Address
	addresses := make([]*protocol.Address, 0, 2*prefetch.BatchSize)
	for _, transaction := range batch {
		if transaction.Kind == protocol.KindCapture {
			addresses = append(addresses, &transaction.Sender)
		}
	}
	e.accounts.PrefetchAttachments(addresses)
	addresses = addresses[:0]
	for position, transaction := range batch {
		if payers[position] = transaction.Sender; transaction.Kind == protocol.KindCapture {
			payers[position] = protocol.ReadPayer(e.accounts.GuessAttachment(&transaction.Sender))
		}
		if transaction.Kind >= protocol.KindAuthorize {
			reserves[position] = protocol.ComputeReserveAddress(payers[position])
			addresses = append(addresses, &payers[position], &reserves[position])
		}
	}
	e.accounts.PrefetchSlots(addresses)
	e.accounts.PrepareLookups(addresses)
	e.accounts.PrefetchAttachments(addresses)
}
