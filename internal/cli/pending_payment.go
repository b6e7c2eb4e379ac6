package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
)

const (
	pendingDirectoryName = "pending"
	pendingRecordSuffix  = ".json"
	// maxRepeatDelay is the time after a command's last run within which an equal command is taken for its repetition. Later, its
	// user may have learned the result elsewhere, and may intend a second payment.
	maxRepeatDelay    = time.Hour
	lockRetryInterval = 20 * time.Millisecond
	outageRetryDelay  = 500 * time.Millisecond
)

// pendingRecord holds the random key of a transaction from before its first signing until a command has reported its result.
type pendingRecord struct {
	Key       string    `json:"key"`
	LastRunAt time.Time `json:"last_run_at"`
}

// pendingPayment is the locked record of a command without --key. There is one per content, so equal commands run one after another.
type pendingPayment struct {
	pendingRecord
	isResumed bool
	path      string
	lock      *flock.Flock
}

// retryDuringOutage repeats read until a gateway responds or ctx ends.
func retryDuringOutage[T any](ctx context.Context, read func() (T, error)) (T, error) {
	for {
		value, err := read()
		if !client.IsOutage(err) {
			return value, err
		}
		if !failover.Sleep(ctx, failover.AddJitter(outageRetryDelay)) {
			return value, errors.Join(err, context.Cause(ctx))
		}
	}
}

// generateKey returns a random payment key. It reads the account's key count, because a stored one that other hosts have made stale
// would cost a download of the account's keys.
func generateKey(ctx context.Context, account *client.Account) (string, error) {
	return retryDuringOutage(ctx, func() (string, error) {
		if err := account.RefreshKeyCount(ctx); err != nil {
			return "", err
		}
		return account.GenerateKey(ctx)
	})
}

// openPendingPayment returns the key of an equal transaction whose result no command has reported, or else a new key. That key is
// durable when it returns. content has only the kind, recipient, amount and payload. The caller must call close.
func openPendingPayment(ctx context.Context, run walletRun, content protocol.TransactionContent) (*pendingPayment, error) {
	directory := run.getCommandDirectory(pendingDirectoryName)
	if err := store.MakeDirectory(vfs.Default, directory); err != nil {
		return nil, fmt.Errorf("the state directory %s is not writable: %w", run.stateDirectory, err)
	}
	pending := &pendingPayment{path: filepath.Join(directory, protocol.HashValue(&content).String()+pendingRecordSuffix)}
	if err := pending.acquireLock(ctx, !isInteractive(run.command)); err != nil {
		return nil, fmt.Errorf("nothing was signed, because an equal command is still running: %w", err)
	}
	if err := pending.storeKey(ctx, run); err != nil {
		pending.close()
		return nil, err
	}
	return pending, nil
}

// acquireLock repeats until it has locked the file that is at the lock's path, because each holder deletes its file.
// A person who repeats a command that hangs intends no second payment, so only a script may wait for the lock.
func (p *pendingPayment) acquireLock(ctx context.Context, mayWait bool) error {
	for p.lock = flock.New(p.path + ".lock"); ; {
		switch isLocked, err := p.lock.TryLock(); {
		case err != nil:
			return err
		case !isLocked && !mayWait:
			return errors.New("wait for its result, or pass a new --key to pay a second time")
		case !isLocked && !failover.Sleep(ctx, lockRetryInterval):
			return context.Cause(ctx)
		case !isLocked:
			continue
		}
		locked, err := p.lock.Stat()
		if current, statErr := os.Stat(p.lock.Path()); err == nil && statErr == nil && os.SameFile(locked, current) {
			return nil
		}
		if err := errors.Join(err, p.lock.Unlock()); err != nil {
			return err
		}
	}
}

func (p *pendingPayment) close() {
	_ = os.Remove(p.lock.Path()) // Windows refuses that, and the next command reuses the file.
	_ = p.lock.Unlock()
}

func (p *pendingPayment) storeKey(ctx context.Context, run walletRun) (err error) {
	if p.pendingRecord, err = readPendingRecord(p.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("the record of an equal command is unreadable; check the statement, and then delete it: %w", err)
	}
	if p.isResumed = err == nil; p.isResumed && time.Since(p.LastRunAt).Abs() > maxRepeatDelay {
		if err := p.checkOldRecord(ctx, run); err != nil {
			return err
		}
	}
	if p.isResumed {
		run.command.PrintErrf("Resuming the equal command of %s, which reported no final result. Only a new --key pays a second time.\n",
			p.LastRunAt.Format(time.RFC3339))
	} else if p.Key, err = generateKey(ctx, run.account); err != nil {
		return err
	}
	p.LastRunAt = time.Now()
	data, err := json.Marshal(p.pendingRecord)
	if err != nil {
		return err
	}
	return atomicfile.WriteBytes(p.path, data, 0o600)
}

// checkOldRecord refuses to guess whether a payment that has executed is to be confirmed or to be made again.
func (p *pendingPayment) checkOldRecord(ctx context.Context, run walletRun) error {
	if run.command.Flags().Lookup("key") == nil { // Such a command moves no money, so it is never intended twice.
		return nil
	}
	result, err := retryDuringOutage(ctx, func() (client.Result, error) { return run.account.LookUpKey(ctx, p.Key) })
	switch {
	case errors.Is(err, client.ErrNotFound):
		return nil
	case result.Status == client.StatusRejected || result.Status == client.StatusNotExecuted:
		p.isResumed = false
		return nil
	}
	return errors.Join(fmt.Errorf("nothing was signed: an equal command of %s reported no final result, and its payment is now %s. "+
		"Run this command with %s to finish that one; a run after that, or with a new --key, is a second payment",
		p.LastRunAt.Format(time.RFC3339), result.Status, formatIdentityFlag(client.Result{Key: p.Key})), err)
}

func readPendingRecord(path string) (record pendingRecord, _ error) {
	data, err := os.ReadFile(path)
	if err == nil && (json.Unmarshal(data, &record) != nil || record.Key == "") {
		err = fmt.Errorf("%s is damaged", path)
	}
	return record, err
}

// removePendingRecord deletes the record of the key of result, unless that transaction can still execute or awaits its credit.
// Call it after result has been printed, so that a process that is killed before that leaves the record.
func removePendingRecord(run walletRun, result client.Result) error {
	if result.Receipt == nil || result.Status == client.StatusDebited {
		return nil
	}
	directory := run.getCommandDirectory(pendingDirectoryName)
	entries, _ := os.ReadDir(directory) // It does not exist if every command has had a --key.
	for _, entry := range entries {
		path := filepath.Join(directory, entry.Name())
		if filepath.Ext(path) != pendingRecordSuffix {
			continue
		}
		if record, err := readPendingRecord(path); err == nil && record.Key == result.Key {
			return removeDurably(path)
		}
	}
	return nil
}

// removeDurably keeps a record from returning after a power loss, which would make the next equal payment a repetition.
func removeDurably(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return atomicfile.SyncDirectory(filepath.Dir(path))
}
