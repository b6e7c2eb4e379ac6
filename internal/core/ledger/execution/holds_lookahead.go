package execution

import (
	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
)

// authorizationBatchSize divides hintsPerTask, so a batch has all its hints.
// It exceeds prefetch.BatchSize, because each step of prefetchAuthorizations waits for the previous one.
const authorizationBatchSize = 32

// prefetchAuthorizations loads the slots, payers and reserves of a batch, given the hints of its senders and recipients. Each
// depends on the previous one, which makes up to 12 dependent cache misses for one capture.
func (e *execution) prefetchAuthorizations(batch []*protocol.Transaction, parties []uint32) {
	selected, senders := make([]*protocol.Transaction, 0, authorizationBatchSize), make([]uint32, 0, authorizationBatchSize)
	for position, transaction := range batch {
		if transaction.Kind >= protocol.KindAuthorize {
			selected, senders = append(selected, transaction), append(senders, parties[2*position])
		}
	}
	if len(selected) == 0 {
		return
	}
	for _, transaction := range selected {
		prefetch.Slice(transaction.Payload)
	}
	e.accounts.PrefetchRecords(senders)
	e.accounts.PrefetchExtensions(senders)
	addresses, hints := make([]*protocol.Address, 0, 2*authorizationBatchSize), make([]uint32, 2*authorizationBatchSize)[:2*len(selected)]
	for position, transaction := range selected {
		payer, reserve := &e.prefetchedAddresses[2*position], &e.prefetchedAddresses[2*position+1]
		if *payer = transaction.Sender; transaction.Kind == protocol.KindCapture {
			*payer = protocol.ReadPayer(e.accounts.ReadExtension(senders[position]).Attachment)
		}
		*reserve, addresses = protocol.ComputeReserveAddress(*payer), append(addresses, payer, reserve)
	}
	e.accounts.GuessIndexes(hints, addresses)
	e.accounts.PrefetchRecords(hints)
	e.accounts.PrefetchExtensions(hints)
	for position, address := range addresses {
		e.accounts.SetGuess(address, hints[position])
	}
}
