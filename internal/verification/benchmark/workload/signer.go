package workload

import (
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/internal/core/ledger/parallel"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// validity leaves an hour of the protocol's limit for a network that starts behind the clock.
	validity      = protocol.MaxValidity - time.Hour
	rowsPerTask   = 1024
	maxCachedKeys = 1 << 18
)

// Accounts derives the keys of accounts on demand. It is safe for concurrent use.
type Accounts struct {
	scenario *benchmark.Scenario
	keys     []atomic.Pointer[protocol.PrivateKey] // Of the lowest indexes, which include the firms.
}

// NewAccounts returns the accounts of s.
func NewAccounts(s *benchmark.Scenario) *Accounts {
	return &Accounts{
		scenario: s,
		keys:     make([]atomic.Pointer[protocol.PrivateKey], min(s.Network.Accounts, maxCachedKeys)),
	}
}

// GetKey returns the key of the account with the given index.
func (a *Accounts) GetKey(account uint32) *protocol.PrivateKey {
	if int(account) >= len(a.keys) {
		return devnet.DeriveAccountKey(uint64(a.scenario.Seed), int(account))
	}
	if a.keys[account].Load() == nil {
		a.keys[account].Store(devnet.DeriveAccountKey(uint64(a.scenario.Seed), int(account)))
	}
	return a.keys[account].Load()
}

// GetAddress returns the address of the account with the given index.
func (a *Accounts) GetAddress(account uint32) protocol.Address {
	return protocol.NewAddress(protocol.ShardID(a.scenario.Network.GetShard(account)), a.GetKey(account).PublicKey())
}

// DeriveAccount returns the key and address of one account.
func DeriveAccount(s *benchmark.Scenario, account uint32) (*protocol.PrivateKey, protocol.Address) {
	spec := devnet.Spec{Seed: uint64(s.Seed), ShardCount: s.Network.Shards}
	return spec.DeriveAccount(int(account))
}

// SignedRows are rows with their signatures. It keeps 150 bytes per row, no pointer and nothing per account, so that the
// garbage collector need not scan a long schedule.
type SignedRows struct {
	IDs []protocol.Hash

	rows       []Row
	accounts   *Accounts
	network    protocol.NetworkID
	validUntil protocol.Timestamp
	signings   []signing
}

type signing struct {
	senderKey protocol.PublicKey
	recipient protocol.Address
	signature protocol.Signature
}

// SignRows signs rows on all cores. The result is a function of the arguments: the transfers are valid
// until a fixed time after setupTime.
func SignRows(rows []Row, accounts *Accounts, network protocol.NetworkID, setupTime protocol.Timestamp) *SignedRows {
	signed := &SignedRows{
		IDs: make([]protocol.Hash, len(rows)), signings: make([]signing, len(rows)),
		rows: rows, accounts: accounts, network: network, validUntil: setupTime.Add(validity),
	}
	parallel.RunRanges(runtime.GOMAXPROCS(0), len(rows), rowsPerTask, func(begin, end int) {
		for index := begin; index < end; index++ {
			signed.signRow(index)
		}
	})
	return signed
}

func (s *SignedRows) signRow(index int) {
	key, stored := s.accounts.GetKey(s.rows[index].Sender), &s.signings[index]
	stored.senderKey, stored.recipient = key.PublicKey(), s.accounts.GetAddress(s.rows[index].Recipient)
	content := s.buildContent(index)
	stored.signature = key.Sign(codec.Encode(&content))
	if s.rows[index].Kind == KindBadSignature {
		stored.signature[32] ^= 1 // The scalar stays canonical, so only the curve equation fails.
	}
	s.IDs[index] = content.AttachSignature(stored.signature).ID
}

func (s *SignedRows) buildContent(index int) protocol.TransactionContent {
	row, stored := &s.rows[index], &s.signings[index]
	sender := protocol.NewAddress(protocol.ShardID(s.accounts.scenario.Network.GetShard(row.Sender)), stored.senderKey)
	content := protocol.TransactionContent{
		Network: s.network, Sender: sender, Key: stored.senderKey, Recipient: stored.recipient,
		Amount: row.Amount, Nonce: uint64(row.Nonce), ValidUntil: s.validUntil,
	}
	if row.IsKeyed {
		content.PaymentKey, _ = protocol.HashPaymentKey(sender, strconv.Itoa(int(row.Nonce))) // The name has a valid length.
		content.Nonce, content.KeyPoint = 0, uint64(row.KeyPoint)
		content.HasMaxFee, content.MaxFee = true, s.accounts.scenario.Network.Fee
	}
	if row.Variant > 0 { // A conflict differs from its predecessor even with the same recipient and amount.
		content.Payload = []byte("conflict " + strconv.Itoa(int(row.Variant)))
	} else {
		content.Payload = generateReference(s.accounts.scenario, row)
	}
	return content
}

// generateReference returns random letters and digits, the same for every row of one transfer.
func generateReference(s *benchmark.Scenario, row *Row) []byte {
	const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"
	var random rand.PCG
	random.Seed(uint64(s.Seed)^row.Amount<<32, uint64(row.Sender)<<32|uint64(row.Nonce))
	reference := make([]byte, s.Load.ReferenceBytes)
	for position := range reference {
		reference[position] = alphabet[random.Uint64()%uint64(len(alphabet))]
	}
	return reference
}

// SignAgain returns the keyed transfer of the row at index with another keyPoint.
func (s *SignedRows) SignAgain(index int, keyPoint uint64) *protocol.Transaction {
	content := s.buildContent(index)
	content.KeyPoint = keyPoint
	return content.Sign(s.accounts.GetKey(s.rows[index].Sender))
}

// SignWithKey returns the keyed transfer of the row at index under paymentKey, with the point 0, which is true for any key.
func (s *SignedRows) SignWithKey(index int, paymentKey protocol.PaymentKey) *protocol.Transaction {
	content := s.buildContent(index)
	content.PaymentKey, content.KeyPoint = paymentKey, 0
	return content.Sign(s.accounts.GetKey(s.rows[index].Sender))
}

// BuildTransaction returns the signed transaction of the row at index.
func (s *SignedRows) BuildTransaction(index int) *protocol.Transaction {
	return s.buildContent(index).AttachSignature(s.signings[index].signature)
}
