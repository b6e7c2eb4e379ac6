package coldstore

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const probeRetryInterval = 10 * time.Second

// independenceState is the result of the last probe of the copies.
type independenceState struct {
	mutex   sync.Mutex
	copies  copySet // They are different stores.
	retryAt time.Time
	lastErr atomic.Pointer[error] // Nil if every probed copy has passed.
}

// retryIndependence repeats a failed probe when that is due. Otherwise its error would last until the next release.
func (a *Archiver) retryIndependence(now time.Time) {
	state := &a.independence
	if state.lastErr.Load() == nil || !state.mutex.TryLock() {
		return
	}
	isDue := !now.Before(state.retryAt)
	if state.mutex.Unlock(); isDue {
		_ = a.checkIndependence(now, a.archive.getAllCopies()) // GetStatus reports it.
	}
}

// checkIndependence fails unless RequiredCopies of copies are different stores. It writes another value to one name in each, so
// that of two addresses of one store only one returns its own.
func (a *Archiver) checkIndependence(now time.Time, copies copySet) error {
	state := &a.independence
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if (state.copies&copies).countCopies() >= RequiredCopies && (state.lastErr.Load() == nil || now.Before(state.retryAt)) {
		return nil
	}
	var values [maxCopies][]byte
	var failures []error
	probeCopies := func(request func(probe remoteObject, value *[]byte) error) {
		for index, store := range a.archive.config.Copies {
			if copies&(1<<index) == 0 {
				continue
			}
			probe := remoteObject{ctx: a.archive.ctx, store: store, name: fmt.Sprintf("%sprobes/%s", a.archive.prefix, a.config.NodeKey)}
			if err := a.archive.runUnlessSuspended(index, func() error { return request(probe, &values[index]) }); err != nil {
				copies, failures = copies&^(1<<index), append(failures, fmt.Errorf("%s: %w", store, err))
			}
		}
	}
	probeCopies(func(probe remoteObject, value *[]byte) error {
		*value = []byte(rand.Text())
		return probe.uploadAll(*value)
	})
	probeCopies(func(probe remoteObject, value *[]byte) error {
		stored, err := probe.downloadAll(nil, int64(len(*value)))
		if err == nil && !bytes.Equal(stored, *value) {
			err = errors.New("it is the same store as another copy")
		}
		return err
	})
	err := errors.Join(failures...)
	state.copies, state.retryAt = copies, now.Add(probeRetryInterval)
	if state.lastErr.Store(nil); err != nil {
		state.lastErr.Store(&err)
	}
	if copies.countCopies() >= RequiredCopies {
		return nil
	}
	return err
}
