package ledger_test

import (
	"encoding/binary"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/internal/core/ledger/merkle"
	"github.com/nalora/nalora/protocol"
)

func TestFreezeReadsTheAbsentSlotsOfAPayerInBatches(t *testing.T) {
	const slotCount = 1024
	chain, _ := newChains(t, ledgertest.Options{Balance: 100_000_000, CanFreeze: true})
	payer, submitter := chain.GetAccount(1), chain.GetAccount(2)
	for slot := range uint64(slotCount) { // The payer puts each slot into another page.
		hold := protocol.NewAuthorizeOperation(newHoldTerms(chain, 3, time.Hour))
		transactions := []*protocol.Transaction{chain.SignOperation(payer, hold)}
		for index := range uint64(merkle.PageLeafCount) {
			var recipient protocol.Address
			binary.BigEndian.PutUint64(recipient.KeyHash[:], 1+slot*merkle.PageLeafCount+index)
			transactions = append(transactions, chain.SignTransfer(submitter, recipient, 1))
		}
		chain.AppendTransactions(transactions...)
	}
	builder := new(checkpointBuilder)
	builder.beginSnapshot(chain.State)
	builder.finishRecords()
	freeze := chain.AppendTransactions(chain.SignOperation(submitter, chain.ApproveAction(protocol.ActionFreeze, payer.Address, 0)))
	for _, residentLimit := range []int{1, math.MaxInt32} {
		storage := &countingStorage{memoryStorage: builder.storage, maxReadBytes: math.MaxInt}
		paged, err := builder.openStorage(chain.Network.Genesis, storage, false)
		require.NoError(t, err)
		paged.SetResidentLimit(residentLimit)
		_, err = paged.Replay(freeze.Block) // It compares the header.
		require.NoError(t, err)
		require.Less(t, storage.readCount, 3*slotCount/2, "a slot that is loaded by itself takes two reads")
	}
}
