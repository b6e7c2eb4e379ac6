package history

import (
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
	"github.com/nalora/nalora/protocol"
)

// rowRole says how a row relates to the other rows of its nonce.
type rowRole uint8

const (
	roleDistinct   rowRole = iota // It represents its signed transfer.
	roleDuplicate                 // Another row represents the same signed transfer.
	roleSuperseded                // It represents a transfer whose nonce another transfer used.
)

// groupNonces lets the first row of each signed transfer represent it, unless only a retry has its result.
func (h *History) groupNonces() {
	type groupKey struct {
		sender, nonce uint32
		isKeyed       bool
	}
	getKey := func(row *workload.Row) groupKey {
		return groupKey{sender: row.Sender, nonce: row.Nonce, isKeyed: row.IsKeyed}
	}
	groupIndexes := map[groupKey]int{}
	for index := range h.Rows {
		if row := &h.Rows[index]; row.IsRepeat() {
			if _, isKnown := groupIndexes[getKey(row)]; !isKnown {
				groupIndexes[getKey(row)] = len(groupIndexes)
			}
		}
	}
	h.NonceGroups = make([][]int, len(groupIndexes))
	h.roles = make([]rowRole, len(h.Rows))
	for index := range h.Rows {
		if groupIndex, isShared := groupIndexes[getKey(&h.Rows[index])]; isShared {
			h.NonceGroups[groupIndex] = append(h.NonceGroups[groupIndex], index)
		}
	}
	for _, group := range h.NonceGroups {
		representatives, isUsed := map[uint16]int{}, false
		for _, index := range group {
			h.roles[index], isUsed = roleDuplicate, isUsed || h.IsExecuted(index)
			previous, isKnown := representatives[h.Rows[index].Variant]
			if !isKnown || (h.Outcomes[index].Result.IsVerified() && !h.Outcomes[previous].Result.IsVerified()) {
				representatives[h.Rows[index].Variant] = index
			}
		}
		for _, index := range representatives {
			h.roles[index] = roleDistinct
			if isUsed && !h.IsExecuted(index) {
				h.roles[index] = roleSuperseded
			}
		}
	}
}

// IsExecuted reports whether the client verified that the transfer of the row at index used its nonce.
func (h *History) IsExecuted(index int) bool {
	outcome := &h.Outcomes[index]
	return outcome.Result == record.ResultSettled || outcome.Result == record.ResultRejected || outcome.DebitedMicros != record.Never
}

// GetNonce returns the nonce of the row at index. That of a row with a payment key is the one that the ledger gave the
// key, or 0 if the client verified none.
func (h *History) GetNonce(index int) uint64 {
	switch row := &h.Rows[index]; {
	case !row.IsKeyed:
		return uint64(row.Nonce)
	case h.KeyUses[index].Number == 0:
		return 0
	}
	return protocol.KeyedNonceBase + uint64(h.KeyUses[index].Number)
}

// IsDistinct reports whether the row at index represents its signed transfer. Exactly one row of each does.
func (h *History) IsDistinct(index int) bool { return h.roles[index] != roleDuplicate }

// IsWellFormed reports whether the row at index has a valid signature and amount.
func (h *History) IsWellFormed(index int) bool { return h.Rows[index].IsWellFormed() }

// IsValid reports whether the row at index represents a transfer that must settle: it is well formed,
// and neither lacks funds nor lost its nonce to a conflict.
func (h *History) IsValid(index int) bool {
	outcome := &h.Outcomes[index]
	lacksFunds := outcome.Reason == int64(protocol.ReasonInsufficientFunds) ||
		(outcome.Result != record.ResultSettled && h.Rows[index].Kind == workload.KindOverdraft)
	return h.roles[index] == roleDistinct && h.IsWellFormed(index) && (!lacksFunds || h.IsFundedForward(index))
}
