package simulation

import (
	"errors"
	"slices"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// selectRecentKeys returns the number of payment keys that the shards of a seed remember. They forget keys throughout the run.
func selectRecentKeys(seed uint64) uint64 { return []uint64{1, 3, 8}[seed%3] }

// recordKey adds the key of an executed transaction to the model.
func (s *shard) recordKey(submitted *submission, receipt *protocol.Receipt) {
	keys := s.ledger.keysByAccount[submitted.Sender]
	keys = append(keys, submitted.PaymentKey)
	s.ledger.keysByAccount[submitted.Sender] = keys
	s.keyedHistory = append(s.keyedHistory, submitted)
	s.checkFact(TagExactlyOnce, receipt.PaymentKey == submitted.PaymentKey && receipt.GetKeyNumber() == uint64(len(keys)),
		"key %d of %s has a receipt with the key %s and the nonce %d", len(keys), submitted.Sender, receipt.PaymentKey, receipt.Nonce)
}

// forgetKeys ends a block in the model.
func (s *shard) forgetKeys() {
	for ; uint64(len(s.keyedHistory)-s.forgottenCount) > s.genesis.RecentKeys; s.forgottenCount++ {
		s.ledger.forgottenCounts[s.keyedHistory[s.forgottenCount].Sender]++
	}
}

// checkResponse compares what a payer is told about content with the one transaction that executed under its key.
func (s *shard) checkResponse(content *protocol.TransactionContent, status lightclient.Status) {
	executed := s.ledger.consumptions[newIdentity(content)].submitted
	expected := lightclient.StatusSettled
	switch {
	case executed.Kind == protocol.KindCancel:
		expected = lightclient.StatusNotExecuted
	case content.Kind != protocol.KindCancel && (content.Recipient != executed.Recipient || content.Amount != executed.Amount):
		expected = lightclient.StatusConflict
	case !executed.isDebited:
		expected = lightclient.StatusRejected
	case executed.Recipient.Shard != s.id:
		expected = lightclient.StatusDebited
	}
	s.countEvent("key resolved " + string(status))
	s.checkFact(TagExactlyOnce, status == expected,
		"a payer is told %s about the key %s, expected %s", status, content.PaymentKey, expected)
}

// checkRecentKeys checks that the state of h, if it is the newest finalized one, would skip a replay of each of the
// newest keyed transactions, and that it remembers exactly the keys that the model does.
func (s *shard) checkRecentKeys(h *host, state *ledger.State) {
	head := state.Head()
	if head.Hash != s.getFinalizedVersion().Hash {
		return
	}
	for index := max(0, s.forgottenCount-2); index < len(s.keyedHistory); index++ {
		expected := ledger.ErrKeyUsed
		if index < s.forgottenCount {
			expected = ledger.ErrStalePoint
		}
		err := state.CheckTransaction(s.keyedHistory[index].Transaction, head.Header.Time)
		s.checkFact(TagExactlyOnce, errors.Is(err, expected), "%s gives %v for a replay of the key %s, expected %v",
			h, err, s.keyedHistory[index].PaymentKey, expected)
	}
}

// advancePayers lets the payers react to a new block.
func (s *shard) advancePayers() { s.attempts = slices.DeleteFunc(s.attempts, s.advanceAttempt) }
