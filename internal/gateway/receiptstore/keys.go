package receiptstore

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/nalora/nalora/internal/gateway/index"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/digest"
)

// The kinds of index entries. An entry's key is a hash whose lowest listBits are replaced by its kind, so no client's bytes can put
// an entry among those of another kind.
const (
	// blockListKey is the whole key of the blocks that were the highest when they were added. The ordinal is the
	// height. The log holds only lower blocks before such a block, so retention can cut it there.
	blockListKey = iota
	// The next three have the hash of the account.
	listEntries // The ordinal is Receipt.Sequence.
	listNonces  // The ordinal is the used nonce.
	listVoids   // The ordinal is the highest voided nonce.
	// The ordinal of the next two continues the hash.
	listIDs
	listPaymentKeys

	listBits = 3
)

func buildListKey(hash, list uint64) uint64 { return hash>>listBits<<listBits | list }

// computeListKey returns the key of one list of an account.
func computeListKey(address *protocol.Address, list uint64) uint64 {
	return buildListKey(computeAccountKey(address), list)
}

// computeAccountKey hashes address again, because a payer can choose any recipient and could otherwise
// fill the lists of another account.
func computeAccountKey(address *protocol.Address) uint64 {
	hash := sha256.Sum256(address.KeyHash[:])
	return binary.BigEndian.Uint64(hash[:])
}

// computeAccountKeys is computeAccountKey for the accounts of at most chunkReceipts receipts, hashed in parallel.
func computeAccountKeys(receipts []protocol.Receipt) (keys [chunkReceipts]uint64) {
	var messages [chunkReceipts][]byte
	var hashes [chunkReceipts]protocol.Hash
	for slot := range receipts {
		messages[slot] = receipts[slot].Account.KeyHash[:]
	}
	digest.SumMessages(hashes[:], messages[:len(receipts)])
	for slot := range receipts {
		keys[slot] = binary.BigEndian.Uint64(hashes[slot][:])
	}
	return keys
}

// splitHash returns the key and the ordinal of a transaction ID or of a result of hashPaymentKey.
func splitHash(hash protocol.Hash, list uint64) (key, ordinal uint64) {
	return buildListKey(binary.BigEndian.Uint64(hash[:]), list), binary.BigEndian.Uint64(hash[8:])
}

// hashPaymentKey hashes paymentKey again, because the ledger accepts any 16 bytes as one.
func hashPaymentKey(account *protocol.Address, paymentKey *protocol.PaymentKey) protocol.Hash {
	var buffer [len(account.KeyHash) + paymentKeyBytes]byte
	return sha256.Sum256(append(append(buffer[:0], account.KeyHash[:]...), paymentKey[:]...))
}

// IsRemoteCredit reports whether receipt completes a cross-shard transfer.
func IsRemoteCredit(receipt *protocol.Receipt) bool {
	return receipt.Kind == protocol.ReceiptCredit && receipt.Counterparty.Shard != receipt.Account.Shard
}

// appendBlockEntry appends the entry of blockListKey for a block that is the highest so far.
func appendBlockEntry(entries []index.Entry, height uint64, position store.Position, isHighest bool) []index.Entry {
	if !isHighest || height == anchorHeight {
		return entries
	}
	return append(entries, index.Entry{Key: blockListKey, Ordinal: height, Value: position << chunkLevel})
}

// appendIndexEntries appends the entries of the chunk at position. Their value is position and slot in one integer.
func appendIndexEntries(entries []index.Entry, position store.Position, receipts []protocol.Receipt, isAnchor bool) []index.Entry {
	accountKeys := computeAccountKeys(receipts)
	for slot := range receipts {
		receipt, location, accountKey := &receipts[slot], position<<chunkLevel|uint64(slot), accountKeys[slot]
		addToList := func(list, ordinal uint64) {
			entries = append(entries, index.Entry{Key: buildListKey(accountKey, list), Ordinal: ordinal, Value: location})
		}
		if addToList(listEntries, receipt.Sequence); isAnchor {
			continue
		}
		if receipt.UsesNonce() {
			addToList(listNonces, receipt.Nonce)
		}
		if !receipt.PaymentKey.IsZero() {
			key, ordinal := splitHash(hashPaymentKey(&receipt.Account, &receipt.PaymentKey), listPaymentKeys)
			entries = append(entries, index.Entry{Key: key, Ordinal: ordinal, Value: location})
		}
		if len(receipt.Voided) > 0 {
			addToList(listVoids, receipt.Voided[len(receipt.Voided)-1].Last)
		}
		if receipt.UsesNonce() || IsRemoteCredit(receipt) {
			key, ordinal := splitHash(receipt.TransactionID, listIDs)
			entries = append(entries, index.Entry{Key: key, Ordinal: ordinal, Value: location})
		}
	}
	return entries
}
