package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nalora/nalora/protocol"
)

const (
	// minReportedClockOffset is below every offset that makes a request fail.
	minReportedClockOffset = 3 * time.Second
	// maxClockSampleAge is the time in which a clock that drifts by 100 ppm moves by minReportedClockOffset.
	maxClockSampleAge = minReportedClockOffset * 10_000
	httpDateLayout    = "Mon, 02 Jan 2006 15:04:05 GMT"
)

// ClockError means that the local clock differs from that of every gateway that has responded since it was last set.
// Gateways are not trusted, so it only explains other errors, and never changes a result.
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

// clockSample is the least offset of the local clock that explains the date of one response.
type clockSample struct {
	offset     time.Duration
	receivedAt time.Time // With its monotonic reading.
}

// precedesClockStep reports whether the wall clock has been set, or the machine suspended, between s and now.
func (s *clockSample) precedesClockStep(now time.Time) bool {
	return (now.Round(0).Sub(s.receivedAt) - now.Sub(s.receivedAt)).Abs() >= minReportedClockOffset
}

// clockOffset holds the sample of one gateway's newest response.
type clockOffset struct {
	sample atomic.Pointer[clockSample] // Nil until a response has a date.
}

// recordDate reads an HTTP date, which is rounded down to seconds, and was taken between sentAt and receivedAt.
func (o *clockOffset) recordDate(header string, sentAt, receivedAt time.Time) {
	if date, err := time.Parse(httpDateLayout, header); err == nil {
		o.recordTime(date, sentAt, receivedAt)
	}
}

func (o *clockOffset) recordTime(date, sentAt, receivedAt time.Time) {
	maxOffset := receivedAt.Sub(date)
	minOffset := maxOffset - time.Second - receivedAt.Sub(sentAt)
	o.sample.Store(&clockSample{offset: max(0, minOffset) + min(0, maxOffset), receivedAt: receivedAt})
}

// CheckClock returns a *ClockError if the responses so far show that the local clock is wrong. It performs no I/O.
func (c *Client) CheckClock() error {
	if offset := c.estimateClockOffset(); offset != 0 {
		return &ClockError{offset}
	}
	return nil
}

// estimateClockOffset returns the least offset of the local clock that all current samples show, or 0.
func (c *Client) estimateClockOffset() time.Duration {
	var samples []*clockSample
	now, newestAt := time.Now(), time.Time{}
	for _, opened := range c.gateways.Load().all {
		if sample := opened.clockOffset.sample.Load(); sample != nil && !sample.precedesClockStep(now) {
			if samples = append(samples, sample); sample.receivedAt.After(newestAt) {
				newestAt = sample.receivedAt
			}
		}
	}
	var offsets []time.Duration
	for _, sample := range samples {
		if newestAt.Sub(sample.receivedAt) <= maxClockSampleAge {
			offsets = append(offsets, sample.offset)
		}
	}
	switch {
	case len(offsets) == 0:
	case slices.Min(offsets) >= minReportedClockOffset:
		return slices.Min(offsets)
	case slices.Max(offsets) <= -minReportedClockOffset:
		return slices.Max(offsets)
	}
	return 0
}

// estimateGatewayTime returns the local time, corrected by the offset that the gateways report. It is not verified.
func (c *Client) estimateGatewayTime() time.Time {
	return time.Now().Add(-c.estimateClockOffset()).Round(0)
}

// recordBlockTime raises the verified block time of shard to blockTime.
func (c *Client) recordBlockTime(shard protocol.ShardID, blockTime protocol.Timestamp) {
	for highest := &c.blockTimes[shard]; ; {
		if previous := highest.Load(); previous >= int64(blockTime) || highest.CompareAndSwap(previous, int64(blockTime)) {
			return
		}
	}
}

// estimateBlockTime returns the time from which the validity of a signing counts. Gateways can lower it as far as the
// highest verified block time of shard, and only a verified block time can raise it above the local time.
func (c *Client) estimateBlockTime(shard protocol.ShardID) protocol.Timestamp {
	now := time.Now().Add(-max(0, c.estimateClockOffset()))
	return max(protocol.NewTimestamp(now), protocol.Timestamp(c.blockTimes[shard].Load()))
}

// estimateTokenTime returns the median of the local time, the gateways' time and a verified block time of shard. False
// dates therefore neither obtain a read token for the future nor invalidate the tokens of a correct clock.
func (c *Client) estimateTokenTime(ctx context.Context, shard protocol.ShardID) (time.Time, error) {
	if c.estimateClockOffset() == 0 {
		return time.Now(), nil
	}
	header, err := c.GetHeader(ctx, shard)
	if err != nil {
		return time.Time{}, err
	}
	times := []time.Time{time.Now(), c.estimateGatewayTime(), header.Time.Time()}
	slices.SortFunc(times, time.Time.Compare)
	return times[1], nil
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
