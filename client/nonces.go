package client

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const lockRetryDelay = 2 * time.Millisecond

var tagNonceCounter = codec.Tag{Domain: "NC", Version: 1}

// NonceAllocator hands out the nonces of one account. All processes that pay from an account must share
// one, and it must be durable: Account.Pay treats two payments with the same nonce, recipient, amount and
// reference as one payment.
type NonceAllocator interface {
	// ReserveNonces returns the first of count consecutive nonces that are above highestUsed and above
	// every nonce that it has returned before, also before a restart. It stores them durably before it returns.
	ReserveNonces(ctx context.Context, count, highestUsed uint64) (first uint64, err error)
}

// nonceCounter is the highest reserved nonce.
type nonceCounter uint64

func (n *nonceCounter) Code(c *codec.Codec) {
	c.Tag(tagNonceCounter)
	c.Uint64((*uint64)(n))
}

type fileAllocator struct {
	mutex sync.Mutex // Spares the goroutines of one process from polling the file lock.
	path  string
}

// NewFileAllocator returns a durable allocator that keeps its counter in directory. Processes share it
// through a file lock, and machines do if their shared file system supports flock.
func NewFileAllocator(directory string, network protocol.NetworkID, address protocol.Address) NonceAllocator {
	return &fileAllocator{path: filepath.Join(directory, fmt.Sprintf("%s-%s.nonce", network, address))}
}

func (a *fileAllocator) ReserveNonces(ctx context.Context, count, highestUsed uint64) (uint64, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err := os.MkdirAll(filepath.Dir(a.path), 0o700); err != nil {
		return 0, err
	}
	lock := flock.New(a.path + ".lock")
	if _, err := lock.TryLockContext(ctx, lockRetryDelay); err != nil {
		return 0, fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	defer lock.Close()
	var counter nonceCounter
	if _, err := readRecord(a.path, &counter); err != nil {
		return 0, err
	}
	first := max(uint64(counter), highestUsed) + 1
	counter = nonceCounter(first + count - 1)
	return first, writeRecord(a.path, &counter)
}

// ReserveNonces returns the first of count consecutive unused nonces from AccountConfig.Nonces.
func (a *Account) ReserveNonces(ctx context.Context, count uint64) (first uint64, err error) {
	balance, err := acceptStale(a.GetBalance(ctx))
	if err != nil {
		return 0, fmt.Errorf("read the highest used nonce: %w", err)
	}
	return a.config.Nonces.ReserveNonces(ctx, count, balance.Account.Nonces.Highest)
}
