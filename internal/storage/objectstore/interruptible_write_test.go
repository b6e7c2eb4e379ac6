package objectstore_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/storage/objectstore"
)

// delayedStore ignores the context of a write, as a file system does.
type delayedStore struct {
	objectstore.Store
	delay time.Duration
}

func (s delayedStore) Put(context.Context, string, []byte) error {
	time.Sleep(s.delay)
	return nil
}

func TestInterruptedPutWaitsOnlyForAResponsiveStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		putWithTimeout := func(delay time.Duration) (time.Duration, error) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			startedAt := time.Now()
			err := objectstore.NewInterruptible(delayedStore{delay: delay}).Put(ctx, "object", nil)
			return time.Since(startedAt), err
		}
		elapsed, err := putWithTimeout(2 * time.Second)
		require.NoError(t, err)
		require.Equal(t, 2*time.Second, elapsed)

		elapsed, err = putWithTimeout(time.Minute)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, 3*time.Second, elapsed)
		time.Sleep(time.Minute)
	})
}
