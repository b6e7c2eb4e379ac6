package coldstore

import (
	"fmt"
	"slices"
	"sync"

	"github.com/nalora/nalora/internal/core/ledger/prefetch"
	"github.com/nalora/nalora/protocol"
)

const (
	// packTransfers is the number of transfers in each pack but the last. A linked receipt costs the read of one pack.
	packTransfers = 512
	// maxIndexDistance bounds the distances by which an index is coded. Those within a busy account's transfers are short.
	maxIndexDistance = 1 << 11
	typicalPackBytes = 224 * packTransfers
)

// The columns of a transferPack.
const (
	columnShape = iota
	columnIndexDistance
	columnTransferIndex
	columnKey
	columnKeyHash
	columnPeerShard
	columnAmount
	columnNonce
	columnKeyPoint
	columnValidUntil
)

func newOrdinalError(ordinal uint64) error {
	return fmt.Errorf("%w: its segment has no transfer %d", errInvalid, ordinal)
}

// transferPack is consecutive transfers of a transferOrder. Coding another pack reuses its memory.
type transferPack struct {
	transfers               []storedTransfer
	shapes, keys, keyHashes dictionary
	derivedHashes           [packTransfers]protocol.Hash // Of keys.
	// Decoding lists the elements of transfers that are transactions, and their encodings, most of which are in buffer.
	transactions []*storedTransfer
	encodings    [][]byte
	buffer       []byte
}

func (t *transferPack) codePack(p *packer) {
	count := uint64(len(t.transfers))
	if p.Varint(&count); count > packTransfers {
		p.Failf("a pack has %d transfers, the limit is %d", count, packTransfers)
		return
	}
	t.transfers, t.shapes.isCompressible = slices.Grow(t.transfers[:0], int(count))[:count], true
	t.shapes.clearValues()
	t.keys.clearValues()
	t.keyHashes.clearValues()
	var previousIndex uint64
	for offset := range t.transfers {
		stored := &t.transfers[offset]
		if t.shapes.codeValue(p, columnShape, &stored.shape, shapeBytes); p.Err() != nil {
			return
		}
		codeNearIndex(p, columnIndexDistance, columnTransferIndex, &stored.index, previousIndex)
		t.codeFields(p, stored, stored.shape[flagsOffset])
		previousIndex = stored.index
	}
}

// codeNearIndex codes the distance of *index from previous, or else a distance of zero and then *index.
func codeNearIndex(p *packer, distanceColumn, indexColumn int, index *uint64, previous uint64) {
	distance := *index - previous
	if distance > maxIndexDistance {
		distance = 0
	}
	if p.codeInteger(distanceColumn, &distance); distance == 0 {
		p.codeInteger(indexColumn, index)
	} else {
		*index = previous + distance
	}
}

func (t *transferPack) codeFields(p *packer, s *storedTransfer, flags byte) {
	if p.isDecoding {
		s.peerShard, s.nonce, s.payload = uint64(s.getLocalShard()), 0, nil
	}
	if flags&shapeIsCrossShard != 0 {
		p.codeInteger(columnPeerShard, &s.peerShard)
	}
	if flags&(shapeHasFirstKey|shapeIsCredit) != shapeHasFirstKey {
		t.keyHashes.codeValue(p, columnKeyHash, &s.sender, keyHashBytes)
	}
	t.keyHashes.codeValue(p, columnKeyHash, &s.recipient, keyHashBytes)
	if p.codeInteger(columnAmount, &s.amount); flags&shapeHasNonce != 0 {
		p.codeInteger(columnNonce, &s.nonce)
	}
	if flags&shapeHasPayload != 0 {
		p.Bytes(&s.payload, protocol.MaxPayloadBytes)
	}
	if flags&shapeIsCredit != 0 {
		p.codeOpaque(&s.proof, hashBytes)
		return
	}
	s.keyIndex = t.keys.codeValue(p, columnKey, &s.key, keyBytes)
	if p.codeInteger(columnValidUntil, &s.validUntil); flags&shapeIsKeyed != 0 {
		p.codeOpaque(&s.paymentKey, paymentKeyBytes)
		p.codeInteger(columnKeyPoint, &s.keyPoint)
	}
	if p.codeOpaque(&s.proof, signatureBytes); p.isDecoding {
		// The processor predicts the branches on the shape only right after the same branches above.
		begin := len(t.buffer)
		t.buffer = slices.Grow(t.buffer, maxTransactionBytes)[:begin+maxTransactionBytes]
		t.buffer = t.buffer[:begin+s.encodeTransaction((*[maxTransactionBytes]byte)(t.buffer[begin:]))]
		t.transactions, t.encodings = append(t.transactions, s), append(t.encodings, t.buffer[begin:])
	}
}

// decodeFrames replaces the pack's transfers, and derives their senders from their keys.
func (t *transferPack) decodeFrames(frames [][]byte) error {
	t.transactions, t.encodings, t.buffer = t.transactions[:0], t.encodings[:0], slices.Grow(t.buffer[:0], typicalPackBytes)
	if err := decodePack(frames, t.codePack); err != nil {
		return err
	}
	protocol.HashMessages(t.derivedHashes[:len(t.keys.values)], func(input []byte, index int) []byte {
		return protocol.AppendAddressPreimage(input, (*protocol.PublicKey)(t.keys.values[index]))
	})
	for offset, stored := range t.transactions {
		if stored.hasFlag(shapeHasFirstKey) {
			stored.sender = t.derivedHashes[stored.keyIndex][:keyHashBytes]
		}
		copyKeyHash(t.encodings[offset][keyHashOffset:], stored.sender)
	}
	return nil
}

// takeTransactions parses the encodings, and gives up their memory.
func (t *transferPack) takeTransactions() (transactions []*protocol.Transaction, err error) {
	transactions = protocol.DecodeTransactions(t.encodings, func(_ int, decodeErr error) { err = decodeErr })
	t.buffer = nil
	return transactions, err
}

var transferPackPool = sync.Pool{New: func() any { return new(transferPack) }}

// decodeTransfers returns the transfers of a pack.
func decodeTransfers(frames [][]byte) ([]transfer, error) {
	pack := transferPackPool.Get().(*transferPack)
	defer transferPackPool.Put(pack)
	if err := pack.decodeFrames(frames); err != nil {
		return nil, err
	}
	transactions, err := pack.takeTransactions()
	transfers := make([]transfer, len(pack.transfers))
	for offset := 0; err == nil && offset < len(transfers); offset++ {
		if stored := &pack.transfers[offset]; stored.hasFlag(shapeIsCredit) {
			transfers[offset].credit = new(stored.getCredit())
		} else {
			transfers[offset].transaction, transactions = transactions[0], transactions[1:]
		}
	}
	return transfers, err
}

// appendTransferPacks appends the frames of all transfers of order.
func appendTransferPacks(frames [][]byte, order *transferOrder) [][]byte {
	pack, shapes := new(transferPack), make([][shapeBytes]byte, packTransfers)
	for keys := range slices.Chunk(order.keys, packTransfers) {
		pack.transfers = pack.transfers[:0]
		clear(shapes)
		for offset, key := range keys {
			if ahead := order.transfers[keys[min(offset+prefetchDistance, len(keys)-1)]&indexMask].transaction; ahead != nil {
				prefetch.Value(ahead)
			}
			pack.transfers = append(pack.transfers, newStoredTransfer(order.transfers[key&indexMask], key&indexMask, shapes[offset][:]))
		}
		frames = append(frames, encodePack(pack.codePack)...)
	}
	return frames
}
