package client

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/protocol"
)

// minReportedClockOffset is below every offset that makes a request fail.
const minReportedClockOffset = 3 * time.Second

// ClockError means that the local clock differs from that of every gateway that has answered. Gateways are not
// trusted, so it only explains other errors, and never changes a result.
type ClockError struct {
	Offset time.Duration // Positive if the local clock is ahead.
}

func (e *ClockError) Error() string {
	direction := "ahead of"
	if e.Offset < 0 {
		direction = "behind"
	}
	return fmt.Sprintf("this machine's clock is %s %s the gateways' clocks; set it correctly", e.Offset.Abs().Round(time.Second), direction)
}

// clockOffset is the least offset of the local clock that explains the date of one gateway's newest response.
type clockOffset struct {
	measured atomic.Pointer[time.Duration] // Nil until a response has a date.
}

// recordDate reads an HTTP date, which is rounded down to seconds, and was taken between sentAt and receivedAt.
func (o *clockOffset) recordDate(header string, sentAt, receivedAt time.Time) {
	if date, err := http.ParseTime(header); err == nil {
		o.measured.Store(new(max(0, sentAt.Sub(date.Add(time.Second))) + min(0, receivedAt.Sub(date))))
	}
}

// CheckClock returns a *ClockError if the responses so far show that the local clock is wrong. It performs no I/O.
func (c *Client) CheckClock() error {
	var offsets []time.Duration
	for _, opened := range slices.Concat(c.connections...) {
		if offset := opened.clockOffset.measured.Load(); offset != nil {
			offsets = append(offsets, *offset)
		}
	}
	switch {
	case len(offsets) == 0:
	case slices.Min(offsets) >= minReportedClockOffset:
		return &ClockError{slices.Min(offsets)}
	case slices.Max(offsets) <= -minReportedClockOffset:
		return &ClockError{slices.Max(offsets)}
	}
	return nil
}

// explainError adds the result of CheckClock to err, unless err is nil or has one.
func (c *Client) explainError(err error) error {
	if _, isExplained := errors.AsType[*ClockError](err); err == nil || isExplained {
		return err
	}
	if clockErr := c.CheckClock(); clockErr != nil {
		return fmt.Errorf("%w; %w", err, clockErr)
	}
	return err
}

// explainResult adds to err, which ended the wait for content in status, why each gateway that it waited for has failed.
// Those failures are only text, so that they change no caller's classification of err.
func (c *Client) explainResult(content *protocol.TransactionContent, status Status, err error) error {
	shard := content.Sender.Shard
	if status == StatusDebited {
		shard = content.Recipient.Shard
	}
	if err == nil || (status != StatusUnknown && status != StatusDebited) || int(shard) >= len(c.connections) {
		return c.explainError(err)
	}
	for _, opened := range c.connections[shard] {
		if failure := opened.streamErr.Load(); failure != nil {
			err = fmt.Errorf("%w\n%s (%s)", err, (*failure).Error(), opened.gateway.URL)
		}
	}
	return c.explainError(err)
}
