package coldstore

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/nalora/nalora/protocol"
)

// lookupHash stands for one thing by which a receipt can be found. A collision only costs a read.
type lookupHash [1 + suffixBytes]byte

func (h lookupHash) getBucket() int { return int(h[0] % bucketCount) }

func (h lookupHash) hasSameRecord(other lookupHash) bool {
	return h.getBucket() == other.getBucket() && [suffixBytes]byte(h[1:]) == [suffixBytes]byte(other[1:])
}

// The properties of an account that have a lookupHash.
const (
	propertyEntry = iota // Any entry.
	propertyNonce
	propertyKey
	propertyVoided // Any entry that voids nonces.
)

func hashProperty(account *protocol.Address, property byte, value []byte) (hash lookupHash) {
	message := append(append(append(make([]byte, 0, 64), account.KeyHash[:]...), property), value...)
	binary.BigEndian.PutUint32(hash[:], uint32(xxhash.Sum64(message)))
	return hash
}

func hashNonce(account *protocol.Address, nonce uint64) lookupHash {
	return hashProperty(account, propertyNonce, binary.BigEndian.AppendUint64(make([]byte, 0, 8), nonce))
}

func hashID(id *protocol.Hash) lookupHash { return lookupHash(id[:]) }

// isFoundByID holds for the sender's receipt of a transaction, and for the credit of a transfer from another shard.
func isFoundByID(receipt *protocol.Receipt) bool {
	return receipt.UsesNonce() || (receipt.Kind == protocol.ReceiptCredit && receipt.Counterparty.Shard != receipt.Account.Shard)
}

// visitLookupHashes visits the hashes of receipt, apart from that of propertyEntry.
func visitLookupHashes(receipt *protocol.Receipt, visit func(lookupHash)) {
	if isFoundByID(receipt) {
		visit(hashID(&receipt.TransactionID))
	}
	if receipt.UsesNonce() {
		visit(hashNonce(&receipt.Account, receipt.Nonce))
	}
	if !receipt.PaymentKey.IsZero() {
		visit(hashProperty(&receipt.Account, propertyKey, receipt.PaymentKey[:]))
	}
	if len(receipt.Voided) > 0 {
		visit(hashProperty(&receipt.Account, propertyVoided, nil))
	}
}
