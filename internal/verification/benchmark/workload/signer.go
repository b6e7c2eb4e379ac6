package workload

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// validity leaves an hour of the protocol's limit for a network that starts behind the clock.
	validity     = protocol.MaxValidity - time.Hour
	itemsPerTask = 1024
)

// Accounts holds the keys and addresses of the accounts that a process acts for or pays.
type Accounts struct {
	scenario  *benchmark.Scenario
	keys      []*protocol.PrivateKey // By account index; nil if it was not requested.
	addresses []protocol.Address
}

// DeriveAccounts derives, on all cores, the accounts that the share names.
func DeriveAccounts(s *benchmark.Scenario, share *Share) *Accounts {
	accountCount := CountAccounts(&s.Network, slices.Values(share.Rows))
	if len(share.Accounts) > 0 {
		accountCount = max(accountCount, int(slices.Max(share.Accounts))+1)
	}
	accounts := &Accounts{scenario: s, keys: make([]*protocol.PrivateKey, accountCount), addresses: make([]protocol.Address, accountCount)}
	isNamed := make([]bool, accountCount)
	for _, row := range share.Rows {
		isNamed[row.Sender], isNamed[row.Recipient] = true, true
	}
	for _, read := range share.Reads {
		isNamed[read.Account] = true
	}
	for _, account := range share.Accounts {
		isNamed[account] = true
	}
	runInParallel(len(isNamed), func(index int) {
		if isNamed[index] {
			accounts.keys[index], accounts.addresses[index] = DeriveAccount(s, uint32(index))
		}
	})
	return accounts
}

// DeriveAccount returns the key and address of the account with the given index.
func DeriveAccount(s *benchmark.Scenario, account uint32) (*protocol.PrivateKey, protocol.Address) {
	spec := devnet.Spec{Seed: uint64(s.Seed), ShardCount: s.Network.Shards}
	return spec.DeriveAccount(int(account))
}

// Get returns the key and address of an account that the share names.
func (a *Accounts) Get(account uint32) (*protocol.PrivateKey, protocol.Address) {
	return a.keys[account], a.addresses[account]
}

// SignedRows are rows with their signatures. It keeps 96 bytes per row and no pointer, so that the
// garbage collector need not scan a long schedule.
type SignedRows struct {
	IDs []protocol.Hash

	rows       []Row
	accounts   *Accounts
	network    protocol.NetworkID
	validUntil protocol.Timestamp
	signatures []protocol.Signature
}

// SignRows signs rows on all cores. The result is a function of the arguments: the transfers are valid
// until a fixed time after setupTime.
func SignRows(rows []Row, accounts *Accounts, network protocol.NetworkID, setupTime protocol.Timestamp) *SignedRows {
	signed := &SignedRows{
		IDs: make([]protocol.Hash, len(rows)), signatures: make([]protocol.Signature, len(rows)),
		rows: rows, accounts: accounts, network: network, validUntil: setupTime.Add(validity),
	}
	runInParallel(len(rows), func(index int) {
		content := signed.buildContent(index)
		signature := accounts.keys[rows[index].Sender].Sign(codec.Encode(&content))
		if rows[index].Kind == KindBadSignature {
			signature[32] ^= 1 // The scalar stays canonical, so only the curve equation fails.
		}
		signed.signatures[index] = signature
		signed.IDs[index] = content.AttachSignature(signature).ID
	})
	return signed
}

func (s *SignedRows) buildContent(index int) protocol.TransactionContent {
	row := &s.rows[index]
	key, sender := s.accounts.Get(row.Sender)
	content := protocol.TransactionContent{
		Network: s.network, Sender: sender, Key: key.PublicKey(), Recipient: s.accounts.addresses[row.Recipient],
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
	return content.Sign(s.accounts.keys[s.rows[index].Sender])
}

// SignWithKey returns the keyed transfer of the row at index under paymentKey, with the point 0, which is true for any key.
func (s *SignedRows) SignWithKey(index int, paymentKey protocol.PaymentKey) *protocol.Transaction {
	content := s.buildContent(index)
	content.PaymentKey, content.KeyPoint = paymentKey, 0
	return content.Sign(s.accounts.keys[s.rows[index].Sender])
}

// BuildTransaction returns the signed transaction of the row at index.
func (s *SignedRows) BuildTransaction(index int) *protocol.Transaction {
	return s.buildContent(index).AttachSignature(s.signatures[index])
}

func runInParallel(count int, process func(index int)) {
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for begin := 0; begin < count; begin += itemsPerTask {
		tasks.Go(func() error {
			for index := begin; index < min(begin+itemsPerTask, count); index++ {
				process(index)
			}
			return nil
		})
	}
	_ = tasks.Wait() // No task fails.
}
