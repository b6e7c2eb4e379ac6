package main

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

const (
	initialBalance  = 1_000_000_000
	nonceWindowSize = 64
)

// account has a balance, and a sliding window of used nonces.
type account struct{ balance, highestNonce, nonceBitmap uint64 }

func (a *account) isReplay(nonce uint64) bool {
	if nonce > a.highestNonce {
		return false
	}
	distance := a.highestNonce - nonce
	return distance >= nonceWindowSize || a.nonceBitmap>>distance&1 == 1
}

func (a *account) recordNonce(nonce uint64) {
	if nonce > a.highestNonce {
		a.nonceBitmap <<= nonce - a.highestNonce
		a.highestNonce = nonce
	}
	a.nonceBitmap |= 1 << (a.highestNonce - nonce)
}

// ledger keeps the accounts in memory, without a Merkle tree.
type ledger struct {
	indexes  map[[32]byte]uint32
	accounts []account
}

func newLedger(publicKeys []byte) *ledger {
	count := len(publicKeys) / ed25519.PublicKeySize
	l := &ledger{indexes: make(map[[32]byte]uint32, count), accounts: make([]account, count)}
	for index := range count {
		l.indexes[[32]byte(publicKeys[ed25519.PublicKeySize*index:])] = uint32(index)
		l.accounts[index].balance = initialBalance
	}
	return l
}

// findSender returns the sender's account, or nil if the transfer's size, sender, nonce or amount is invalid.
func (l *ledger) findSender(t transfer) *account {
	if len(t) != transferBytes {
		return nil
	}
	index, isFound := l.indexes[t.getSender()]
	sender := &l.accounts[index]
	if !isFound || sender.isReplay(t.getNonce()) || sender.balance < t.getAmount() {
		return nil
	}
	return sender
}

// applyTransfer reports whether the transfer, whose signature the caller has verified, was executed.
func (l *ledger) applyTransfer(t transfer) bool {
	sender := l.findSender(t)
	if sender == nil {
		return false
	}
	recipientIndex, isFound := l.indexes[t.getRecipient()]
	if !isFound {
		return false
	}
	sender.recordNonce(t.getNonce())
	sender.balance -= t.getAmount()
	l.accounts[recipientIndex].balance += t.getAmount()
	return true
}
