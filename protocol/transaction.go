package protocol

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/nalora/nalora/protocol/codec"
	"github.com/nalora/nalora/protocol/digest"
	"github.com/nalora/nalora/protocol/signature"
)

// TransactionKind selects how a transaction's Recipient, Amount and Payload are interpreted.
type TransactionKind uint8

// Transaction kinds. All but KindTransfer and KindImport are made from an Operation, and their Recipient is their Sender.
const (
	// KindTransfer pays Amount to Recipient. Its Payload is the payment reference.
	KindTransfer TransactionKind = iota
	KindSetAccountKeys
	KindResolution
	KindRegister
	KindBond
	KindUnbond
	KindLeave
	KindChangeValidatorKeys
	// KindCancel uses its payment key or nonce and does nothing else, so that no other transaction can.
	KindCancel
	// KindImport records that PaymentKey names the transfer with this content under the sender's Nonce. It
	// uses the key and not the nonce, and moves no money.
	KindImport
	// KindRedeem is KindResolution for an ActionRedeem. Its Sender and Amount are those of the action.
	KindRedeem
	// KindOrder submits an Order of any account of the sender's shard.
	KindOrder
	// KindSetQuorum is valid only as the Kind of an Order.
	KindSetQuorum
	// KindAuthorize creates an Authorization. Its Amount is what that reserves.
	KindAuthorize
	// KindRelease closes an Authorization of its sender.
	KindRelease
	// KindCapture collects under an Authorization. Its Sender is that one's slot, and its Key is the capture key.
	KindCapture
)

var transactionKindNames = [...]string{
	"transfer", "set_account_keys", "resolution", "register", "bond", "unbond", "leave", "change_validator_keys", "cancel", "import",
	"redeem", "order", "set_quorum", "authorize", "release", "capture",
}

func (k TransactionKind) String() string { return formatEnum(transactionKindNames[:], uint8(k)) }

// IsStaking reports whether transactions of kind k operate on the Registry.
func (k TransactionKind) IsStaking() bool {
	return (k >= KindResolution && k <= KindChangeValidatorKeys) || k == KindRedeem
}

// HasReference reports whether transactions of kind k describe a transfer: a Recipient, an Amount and a reference.
func (k TransactionKind) HasReference() bool { return k == KindTransfer || k == KindImport }

func (k TransactionKind) hasAmount() bool {
	return k.HasReference() || k == KindRegister || k == KindBond || k == KindUnbond || k == KindRedeem
}

// TransactionContent is the signed part of a transaction.
type TransactionContent struct {
	Network    NetworkID
	Kind       TransactionKind
	Sender     Address
	Key        PublicKey // The key that signs.
	Recipient  Address
	Amount     uint64
	Nonce      uint64    // From 1; see Nonces. It is 0 with a PaymentKey, except in a KindImport.
	ValidUntil Timestamp // The latest block time at which the transaction can execute.
	Payload    []byte
	// HasMaxFee selects version 2 of the format, which has the remaining fields. Version 1 pays any fee.
	HasMaxFee bool
	MaxFee    uint64 // The transaction is skipped while the fee is higher.
	// PaymentKey, if not zero, takes the role of the nonce. The signer states that it is not among the
	// sender's first KeyPoint keys, and the ledger checks the later ones. A KeyPoint of 0 is always true.
	PaymentKey PaymentKey
	KeyPoint   uint64
}

// Code implements codec.Value. The encoding is the message that Key signs.
func (t *TransactionContent) Code(c *codec.Codec) {
	isExtended := c.ExtensibleTag(tagTransaction, t.HasMaxFee)
	t.Network.Code(c)
	c.Uint8((*uint8)(&t.Kind))
	t.Sender.Code(c)
	t.Key.Code(c)
	t.Recipient.Code(c)
	if isExtended {
		c.Varint(&t.Amount)
		c.Varint(&t.Nonce)
	} else {
		c.Uint64(&t.Amount)
		c.Uint64(&t.Nonce)
	}
	t.ValidUntil.Code(c)
	c.Bytes(&t.Payload, MaxPayloadBytes)
	if c.IsDecoding() {
		t.HasMaxFee, t.MaxFee, t.PaymentKey, t.KeyPoint = isExtended, 0, PaymentKey{}, 0
	}
	if isExtended {
		c.Varint(&t.MaxFee)
		if t.PaymentKey.codeOptional(c); !t.PaymentKey.IsZero() {
			c.Varint(&t.KeyPoint)
		}
	}
}

// Validate checks everything that depends on neither state, time nor the signature.
func (t *TransactionContent) Validate(network NetworkID, shardCount int) error {
	return t.ValidateInto(nil, network, shardCount)
}

// PayloadBuffer is the memory in which ValidateInto decodes the payloads of KindAuthorize and KindCapture.
type PayloadBuffer struct {
	Terms   AuthorizationTerms
	Capture Capture
	decoder codec.Codec
}

// ValidateInto is Validate for a hot loop. buffer can be nil, and otherwise keeps the decoded payload.
func (t *TransactionContent) ValidateInto(buffer *PayloadBuffer, network NetworkID, shardCount int) error {
	return t.substituteTestKind().validateFields(buffer, network, shardCount, KindSetQuorum)
}

func (t *TransactionContent) validateFields(buffer *PayloadBuffer, network NetworkID, shardCount int, excludedKind TransactionKind) error {
	switch {
	case t.Network != network:
		return fmt.Errorf("%w: transaction is for %s, expected %s", ErrWrongNetwork, t.Network, network)
	case int(max(t.Sender.Shard, t.Recipient.Shard)) >= shardCount:
		return fmt.Errorf("%w %d: the network has %d shards", ErrUnknownShard, max(t.Sender.Shard, t.Recipient.Shard), shardCount)
	case t.Kind > KindCapture || t.Kind == excludedKind:
		return fmt.Errorf("%w: unknown transaction kind %d", ErrInvalidPayload, t.Kind)
	case !t.HasMaxFee && (!t.PaymentKey.IsZero() || t.Kind >= KindCancel):
		return fmt.Errorf("%w: a payment key and the kinds from cancel on need a fee limit", ErrInvalidPayload)
	case t.Kind == KindImport && t.PaymentKey.IsZero():
		return fmt.Errorf("%w: an import needs one", ErrInvalidPaymentKey)
	case !t.PaymentKey.IsZero() && t.Kind != KindImport && t.Nonce != 0:
		return fmt.Errorf("%w %d: expected none together with a payment key", ErrInvalidNonce, t.Nonce)
	case (t.PaymentKey.IsZero() || t.Kind == KindImport) && (t.Nonce == 0 || t.Nonce > KeyedNonceBase):
		return fmt.Errorf("%w %d: expected 1 to %d; higher nonces belong to payment keys", ErrInvalidNonce, t.Nonce, uint64(KeyedNonceBase))
	case t.Kind.hasAmount() && (t.Amount == 0 || t.Amount > MaxAmount):
		return fmt.Errorf("%w %d: expected 1 to %d", ErrInvalidAmount, t.Amount, uint64(MaxAmount))
	case !t.Kind.hasAmount() && t.Amount != 0 && t.Kind != KindAuthorize:
		return fmt.Errorf("%w %d: expected 0 for kind %s", ErrInvalidAmount, t.Amount, t.Kind)
	case !t.Kind.HasReference():
		return t.validateOperation(buffer, shardCount)
	case len(t.Payload) > MaxReferenceBytes:
		return fmt.Errorf("%w: reference has %d bytes, the limit is %d", ErrInvalidPayload, len(t.Payload), MaxReferenceBytes)
	}
	return nil
}

// GetDebitAmount returns what a successful transaction takes from its sender's balance, apart from the fee.
func (t *TransactionContent) GetDebitAmount() uint64 {
	if t.Kind == KindUnbond || t.Kind == KindImport {
		return 0
	}
	return t.Amount
}

// Sign sets Key in a copy of t and returns that copy, signed.
func (t TransactionContent) Sign(key *PrivateKey) *Transaction {
	t.Key = key.PublicKey()
	return t.AttachSignature(key.Sign(codec.Encode(&t)))
}

// AttachSignature returns the transaction made of t and a signature of its encoding.
func (t TransactionContent) AttachSignature(signed Signature) *Transaction {
	t.Payload = slices.Clone(t.Payload)
	transaction := &Transaction{TransactionContent: t, encoded: append(codec.Encode(&t), signed[:]...)}
	transaction.computeHashes()
	return transaction
}

// Transaction is a signed TransactionContent. It is immutable, and is created only by signing or decoding.
type Transaction struct {
	TransactionContent
	ID          Hash   // The hash of the encoding, signature included.
	encoded     []byte // Its capacity can include the encodings of other transactions.
	hasFirstKey bool
}

// HasFirstKey reports whether Key is the key from which the address Sender was derived.
func (t *Transaction) HasFirstKey() bool { return t.hasFirstKey }

func (t *Transaction) computeHashes() {
	t.ID = sha256.Sum256(t.encoded)
	t.hasFirstKey = NewAddress(t.Sender.Shard, t.Key) == t.Sender
}

// Code implements codec.Value: the content, followed by the signature.
func (t *Transaction) Code(c *codec.Codec) {
	t.codeWithoutHashes(c)
	if c.IsDecoding() && c.Err() == nil {
		t.computeHashes()
	}
}

func (t *Transaction) codeWithoutHashes(c *codec.Codec) {
	if !c.IsDecoding() {
		c.Fixed(t.encoded)
		return
	}
	if c.Err() == nil && t.parseTransaction(c.Buffer()) {
		c.Alias(new([]byte), len(t.encoded))
		return
	}
	// The definition of the format finds the cause.
	t.TransactionContent.Code(c)
	new(Signature).Code(c)
	c.Failf("transaction is malformed")
}

// Bytes returns the encoding of t. The caller must not modify it.
func (t *Transaction) Bytes() []byte { return slices.Clip(t.encoded) }

// Clone returns a copy that shares no memory with t, or with the transactions that were decoded beside it.
func (t *Transaction) Clone() *Transaction {
	clone := *t
	clone.encoded, clone.Payload = slices.Clone(t.encoded), slices.Clone(t.Payload)
	return &clone
}

// NewBatchItem returns the signature check of t.
func (t *Transaction) NewBatchItem() signature.Item {
	contentLength := len(t.encoded) - len(Signature{})
	// The key is that of the encoding, so the check does not read t.
	return (*PublicKey)(t.encoded[keyOffset:]).NewBatchItem(t.encoded[:contentLength], (*Signature)(t.encoded[contentLength:]))
}

// FindInvalidSignatures returns the ascending indexes of the transactions that their Key did not sign.
func FindInvalidSignatures(transactions []*Transaction) []int {
	items := make([]signature.Item, len(transactions))
	for index, transaction := range transactions {
		items[index] = transaction.NewBatchItem()
	}
	return signature.FindInvalid(items)
}

// CodeTransactions codes a list of at most limit transactions. Decoded transactions share allocations,
// and are hashed in batches.
func CodeTransactions(c *codec.Codec, transactions *[]*Transaction, limit int) {
	if !c.IsDecoding() {
		c.Length(len(*transactions), limit)
		c.Reset(appendTransactions(c.Buffer(), *transactions))
		return
	}
	var batch []Transaction
	codec.List(c, transactions, limit, func(transaction **Transaction, c *codec.Codec) {
		if len(batch) == cap(batch) {
			computeBatchHashes(batch)
			batch = make([]Transaction, 0, min(hashBatchSize, cap(*transactions)))
		}
		batch = batch[:len(batch)+1]
		*transaction = &batch[len(batch)-1]
		(*transaction).codeWithoutHashes(c)
	})
	if c.Err() == nil {
		computeBatchHashes(batch)
	}
}

// appendTransactions appends the encodings of transactions to output. It grows output once, and copies each run of encodings that are
// adjacent in memory, such as those of one batch, at once.
func appendTransactions(output []byte, transactions []*Transaction) []byte {
	runs, byteCount := make([][]byte, 0, 64), 0
	for _, transaction := range transactions {
		encoded, last := transaction.encoded, len(runs)-1
		byteCount += len(encoded)
		if last >= 0 && len(runs[last])+len(encoded) <= cap(runs[last]) && &runs[last][:len(runs[last])+1][len(runs[last])] == &encoded[0] {
			runs[last] = runs[last][:len(runs[last])+len(encoded)]
		} else {
			runs = append(runs, encoded)
		}
	}
	output = slices.Grow(output, byteCount)
	for _, run := range runs {
		output = append(output, run...)
	}
	return output
}

// unhashedTransaction is a Transaction whose Code leaves the hashes to computeBatchHashes.
type unhashedTransaction Transaction

// Code implements codec.Value.
func (t *unhashedTransaction) Code(c *codec.Codec) { (*Transaction)(t).codeWithoutHashes(c) }

// DecodeTransactions is codec.Decode for each element of encoded, with the hashes computed in batches. An element
// that does not decode is nil in the result, and goes to reportError.
func DecodeTransactions(encoded [][]byte, reportError func(index int, err error)) []*Transaction {
	storage, transactions := make([]Transaction, len(encoded)), make([]*Transaction, len(encoded))
	for index := range storage {
		if err := codec.Decode(encoded[index], (*unhashedTransaction)(&storage[index])); err != nil {
			reportError(index, err)
		} else {
			transactions[index] = &storage[index]
		}
	}
	for batch := range slices.Chunk(storage, hashBatchSize) {
		computeBatchHashes(batch)
	}
	return transactions
}

var paddedAddressMessage = [64]byte(digest.AppendPadding(append(tagAddress.AppendEncoding(nil), make([]byte, len(PublicKey{}))...), 0))

// computeBatchHashes is computeHashes for at most hashBatchSize transactions. Where hasFirstKey is already set, it first
// writes the sender's key hash.
func computeBatchHashes(batch []Transaction) {
	if len(batch) == 0 {
		return
	}
	var messages [hashBatchSize][]byte
	var hashes [hashBatchSize]Hash
	// The message of NewAddress fits one block.
	var addressMessages [hashBatchSize][64]byte
	var jobs [hashBatchSize]digest.Job
	for index := range batch {
		addressMessages[index] = paddedAddressMessage
		copy32Bytes(addressMessages[index][tagBytes:], batch[index].Key[:])
		jobs[index] = digest.NewJob(addressMessages[index][:], (*[32]byte)(&hashes[index]))
	}
	digest.RunJobs(jobs[:len(batch)])
	for index := range batch {
		transaction, keyHash := &batch[index], [20]byte(hashes[index][:])
		if transaction.hasFirstKey {
			transaction.Sender.KeyHash, *(*[20]byte)(transaction.encoded[keyHashOffset:]) = keyHash, keyHash
		} else {
			transaction.hasFirstKey = keyHash == transaction.Sender.KeyHash
		}
		messages[index] = transaction.encoded
	}
	digest.SumMessages(hashes[:], messages[:len(batch)])
	for index := range batch {
		batch[index].ID = hashes[index]
	}
}
