package mobile

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"unicode/utf8"

	"github.com/nalora/nalora/internal/sdk/appwallet"
	"github.com/nalora/nalora/internal/storage/atomicfile"
)

const pendingFileSuffix = ".json"

// pendingStore has one durable file per payment, which is a Payment in JSON.
type pendingStore struct {
	directory string
	mutex     sync.Mutex
}

func (s *pendingStore) buildPath(key string) string {
	return filepath.Join(s.directory, fmt.Sprintf("%x%s", sha256.Sum256([]byte(key)), pendingFileSuffix))
}

func readPayment(path string) (*Payment, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	payment := &Payment{}
	if err := json.Unmarshal(data, payment); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return payment, nil
}

// addPayment refuses to change a stored payment, because a signing with its deadline and fee limit can still execute.
func (s *pendingStore) addPayment(payment Payment) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	path := s.buildPath(payment.Key)
	if stored, err := readPayment(path); err == nil && *stored != payment {
		return fmt.Errorf("%w: the key %q names another pending payment", appwallet.ErrInvalidInput, payment.Key)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	data, err := json.Marshal(payment)
	if err != nil {
		return err
	}
	if !utf8.ValidString(payment.Key) || !utf8.ValidString(payment.Reference) { // JSON would alter them.
		return fmt.Errorf("%w: Key and Reference must be UTF-8", appwallet.ErrInvalidInput)
	}
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	return errors.Join(atomicfile.SyncDirectory(filepath.Dir(s.directory)), atomicfile.WriteBytes(path, data, 0o600))
}

func (s *pendingStore) listPayments() (payments []*Payment, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entries, err := os.ReadDir(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		if filepath.Ext(entry.Name()) != pendingFileSuffix {
			continue
		}
		payment, err := readPayment(filepath.Join(s.directory, entry.Name()))
		if err != nil {
			return nil, err
		}
		payments = append(payments, payment)
	}
	return payments, nil
}

// removePayment need not be durable: a payment that returns is only resumed, which reports its result again.
func (s *pendingStore) removePayment(key string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := os.Remove(s.buildPath(key)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
