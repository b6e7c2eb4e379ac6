package payout

import (
	"cmp"
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
)

const (
	// maxHashedRows bounds the work of one search for the end of a batch.
	maxHashedRows = 1 << 24
	// Beyond maxDenseRows rows, only the end of a block is tested, and beyond half of maxHashedRows only one before a gap of minEndGap.
	maxDenseRows = 2048
	minEndGap    = time.Second
)

// rowReceipt is the debit or rejection of a keyed transfer, which can be a row of a batch.
type rowReceipt struct {
	digest     rowDigest
	sequence   uint64
	time       protocol.Timestamp
	isRejected bool
}

// rowLog proves that a batch without a closing key has finished: the transfers that follow its commitment have the digest in it.
type rowLog struct {
	receipts []rowReceipt
	isSorted bool
	closings map[uint64]closing // The results of findClosing, by the sequence number of the commitment.
}

func (l *rowLog) addReceipt(entry *protocol.Receipt) {
	isRejected := entry.Kind == protocol.ReceiptRejected
	if entry.Operation == protocol.KindTransfer && (isRejected || entry.Kind == protocol.ReceiptDebit) {
		l.receipts = append(l.receipts, rowReceipt{computeRowDigest(getPayment(entry)), entry.Sequence, entry.Time, isRejected})
		l.isSorted = false
	}
}

// findClosing returns the receipt of the last row of batch. It returns the zero value if a row has no receipt, and also if a row was
// cancelled or another keyed transfer lies between the rows.
func (l *rowLog) findClosing(batch *commitment) closing {
	if !l.isSorted { // Entries arrive in any order, and can repeat.
		slices.SortFunc(l.receipts, func(left, right rowReceipt) int { return cmp.Compare(left.sequence, right.sequence) })
		l.receipts, l.isSorted, l.closings = slices.Compact(l.receipts), true, map[uint64]closing{}
	}
	end, isKnown := l.closings[batch.sequence]
	if !isKnown && len(l.receipts) > 0 {
		first, _ := slices.BinarySearchFunc(l.receipts, batch.sequence, func(receipt rowReceipt, sequence uint64) int {
			return cmp.Compare(receipt.sequence, sequence)
		})
		end = findLastRow(l.receipts[first:], batch.reference)
		l.closings[batch.sequence] = end
	}
	return end
}

// findLastRow searches for the prefix of receipts whose rows have the commitment reference.
func findLastRow(receipts []rowReceipt, reference string) closing {
	var digests []rowDigest
	rejectionCounts, hashedCount := map[rowDigest]int{}, 0
	for index, receipt := range receipts {
		if rejectionCounts[receipt.digest] > 0 { // The row's next attempt.
			rejectionCounts[receipt.digest]--
		} else {
			digests = append(digests, receipt.digest)
		}
		if receipt.isRejected {
			rejectionCounts[receipt.digest]++
		}
		if len(digests) > maxDenseRows && index+1 < len(receipts) {
			next := receipts[index+1].time
			if next == receipt.time || (hashedCount > maxHashedRows/2 && next < receipt.time.Add(minEndGap)) {
				continue
			}
		}
		if hashRowDigests(digests) == reference {
			return closing{receipt.sequence, !receipt.isRejected}
		}
		if hashedCount += len(digests); hashedCount > maxHashedRows {
			break
		}
	}
	return closing{}
}
