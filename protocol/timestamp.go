package protocol

import (
	"time"

	"github.com/nalora/nalora/protocol/codec"
)

// Timestamp counts microseconds since the Unix epoch.
type Timestamp int64

// NewTimestamp truncates instant to microseconds.
func NewTimestamp(instant time.Time) Timestamp { return Timestamp(instant.UnixMicro()) }

// Time converts t to UTC.
func (t Timestamp) Time() time.Time { return time.UnixMicro(int64(t)).UTC() }

// Add returns t plus duration.
func (t Timestamp) Add(duration time.Duration) Timestamp {
	return t + Timestamp(duration.Microseconds())
}

// Code implements codec.Value.
func (t *Timestamp) Code(c *codec.Codec) { c.Int64((*int64)(t)) }
