package client

import (
	"errors"
	"sync"

	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// minLoggedOperations is the number of newest signings that an operationLog always holds.
const minLoggedOperations = 1 << 15

// ErrUnknownPayload means that an operation of the same kind and amount, which no client of this FileStore has submitted, has used
// the key or nonce. Its receipt does not hold its payload, so compare Result.Receipt.TransactionID with the IDs of your own signings.
var ErrUnknownPayload = errors.New("an operation whose payload is unknown has used the key or nonce")

// operationLog maps the IDs of the operations that a client has submitted to hashes of their content.
type operationLog struct {
	mutex             sync.Mutex
	current, previous map[protocol.Hash]protocol.Hash
	files             *FileStore // If not nil, it shares the log with other processes.
}

func hashOperation(transaction *protocol.Transaction) protocol.Hash {
	content := protocol.TransactionContent{Kind: transaction.Kind, Amount: transaction.Amount, Payload: transaction.Payload}
	return protocol.HashValue(&content)
}

func (l *operationLog) recordSigning(transaction *protocol.Transaction) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.current == nil || len(l.current) == minLoggedOperations {
		l.current, l.previous = map[protocol.Hash]protocol.Hash{}, l.current
	}
	l.current[transaction.ID] = hashOperation(transaction)
	if l.files != nil && transaction.Kind != protocol.KindAuthorize { // Those are many, and their receipts have a digest.
		l.files.saveOperationHash(transaction.ID, l.current[transaction.ID])
	}
}

// classifyReceipt decides what lightclient.ClassifyReceipt has left unknown, if the log holds the signing that receipt names.
func (l *operationLog) classifyReceipt(transaction *protocol.Transaction, receipt *protocol.Receipt) Status {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	executed, isLogged := l.current[receipt.TransactionID]
	if !isLogged {
		executed, isLogged = l.previous[receipt.TransactionID]
	}
	if !isLogged && l.files != nil {
		executed, isLogged = l.files.loadOperationHash(receipt.TransactionID)
	}
	switch {
	case !isLogged:
		return StatusUnknown
	case executed == hashOperation(transaction):
		return lightclient.ClassifyOwnReceipt(receipt)
	}
	return lightclient.ClassifyOtherContent(transaction)
}
