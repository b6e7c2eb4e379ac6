package record

import (
	"context"
	"time"

	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

// Clock counts microseconds from the common start time.
type Clock struct{ Start time.Time }

// Now returns the current offset.
func (c Clock) Now() int64 { return time.Since(c.Start).Microseconds() }

// Convert returns the offset of a block time or of another process's clock reading.
func (c Clock) Convert(instant protocol.Timestamp) int64 {
	return int64(instant - protocol.NewTimestamp(c.Start))
}

// WaitUntil waits for the offset micros, and reports false if ctx ended first.
func (c Clock) WaitUntil(ctx context.Context, micros int64) bool {
	return failover.Sleep(ctx, time.Duration(micros-c.Now())*time.Microsecond)
}
