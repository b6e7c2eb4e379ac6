package objectstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// maxAttempts is small, because the caller has other copies to try.
	maxAttempts = 5
	// firstRetryPause bounds the random pause after the first attempt, and doubles with each further one.
	firstRetryPause = 25 * time.Millisecond
)

// ErrThrottled means that the store has refused every attempt of a request as too many. It says nothing about the object.
var ErrThrottled = errors.New("the store limits the rate of requests")

// sendWithRetries repeats request while the store responds with a status that S3 defines as temporary. The client's own retries
// would also repeat requests to a store that cannot be reached.
func (b *Bucket) sendWithRetries(ctx context.Context, request func() error) error {
	for attempt := 1; ; attempt++ {
		err := request()
		response := minio.ToErrorResponse(err)
		isThrottled := response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests
		switch {
		case !isThrottled && response.StatusCode != http.StatusInternalServerError:
			return b.convertError(err)
		case attempt == maxAttempts && isThrottled:
			return fmt.Errorf("%w: %w", ErrThrottled, err)
		case attempt == maxAttempts:
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(rand.N(firstRetryPause << (attempt - 1))):
		}
	}
}
