package load

import (
	"context"
	"errors"
	"sync"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
	"github.com/nalora/nalora/protocol"
)

// keyHistory is what the receipts of one account's own payments say about its payment keys.
type keyHistory struct {
	mutex sync.Mutex
	// point is the length of the longest prefix of the account's keys that all have a verified receipt.
	point        uint64
	laterNumbers map[uint64]struct{}
	isUsed       []bool // By workload.Row.Nonce. Missing elements are false.
}

// newKeyHistories returns a history for each sender with several keyed rows. The nil history of any other stays empty.
func newKeyHistories(rows []workload.Row) map[uint32]*keyHistory {
	var senders workload.AccountSet
	histories := map[uint32]*keyHistory{}
	for index := range rows {
		if row := &rows[index]; row.IsKeyed {
			if senders.Contains(row.Sender) && histories[row.Sender] == nil {
				histories[row.Sender] = &keyHistory{}
			}
			senders.Add(row.Sender)
		}
	}
	return histories
}

func (h *keyHistory) addKey(row *workload.Row, number uint64) {
	if h == nil {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isUsed = append(h.isUsed, make([]bool, max(0, int(row.Nonce)+1-len(h.isUsed)))...)
	h.isUsed[row.Nonce] = true
	if number > h.point+1 {
		if h.laterNumbers == nil {
			h.laterNumbers = map[uint64]struct{}{}
		}
		h.laterNumbers[number] = struct{}{}
	}
	for isNext := number == h.point+1; isNext; _, isNext = h.laterNumbers[h.point+1] {
		h.point++
		delete(h.laterNumbers, h.point)
	}
}

// findPoint returns a point that is true for the key of row, and whether that key is used.
func (h *keyHistory) findPoint(row *workload.Row) (point uint64, isUsed bool) {
	if h == nil {
		return 0, false
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if int(row.Nonce) < len(h.isUsed) && h.isUsed[row.Nonce] {
		return 0, true
	}
	return h.point, false
}

// recordKeyUse notes the receipt of result, which used the payment key of the row at index.
func (g *Generator) recordKeyUse(index int, result *client.Result) {
	row, number := &g.share.Rows[index], result.Receipt.GetKeyNumber()
	g.record.KeyUses[index].Number = int64(number)
	g.keyHistories[row.Sender].addKey(row, number)
	if result.ID == result.Receipt.TransactionID {
		g.signed.IDs[index] = result.ID
	}
}

// buildTransaction returns the prepared signing of the row at index, unless the sender's receipts do not yet confirm its
// predicted point. It then signs the row with the point that they do confirm. A row that a phone has paid keeps the phone's key.
func (g *Generator) buildTransaction(index int) *protocol.Transaction {
	if g.phones != nil && !g.phones.generatedKeys[index].IsZero() {
		return g.signed.SignWithKey(index, g.phones.generatedKeys[index])
	}
	if row := &g.share.Rows[index]; row.KeyPoint > 0 {
		if point, _ := g.keyHistories[row.Sender].findPoint(row); point < uint64(row.KeyPoint) {
			return g.signed.SignAgain(index, point)
		}
	}
	return g.signed.BuildTransaction(index)
}

func hasStalePoint(result *client.Result) bool {
	refusal, isRefusal := errors.AsType[*client.RefusalError](result.Err)
	return isRefusal && refusal.Code == api.RefusalCode_REFUSAL_CODE_STALE_POINT
}

// signAgain waits until the sender's receipts give a point above stalePoint, and signs the row at index with it. It
// returns nil if the run ends first, or if one of those receipts has the row's key.
func (g *Generator) signAgain(ctx context.Context, index int, stalePoint uint64) *protocol.Transaction {
	row := &g.share.Rows[index]
	for {
		point, isUsed := g.keyHistories[row.Sender].findPoint(row)
		if point > stalePoint {
			return g.signed.SignAgain(index, point)
		}
		if isUsed || g.isClosed.Load() || !failover.Sleep(ctx, retryInterval) {
			return nil
		}
	}
}
