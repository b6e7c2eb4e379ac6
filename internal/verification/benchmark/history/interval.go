package history

// Interval is the time from BeginMicros to EndMicros.
type Interval struct{ BeginMicros, EndMicros int64 }

// Contains reports whether micros is in the half-open interval.
func (i Interval) Contains(micros int64) bool { return i.BeginMicros <= micros && micros < i.EndMicros }

// Overlaps reports whether the intervals share an instant.
func (i Interval) Overlaps(other Interval) bool {
	return i.BeginMicros < other.EndMicros && other.BeginMicros < i.EndMicros
}

// ComputeLength returns the length in microseconds.
func (i Interval) ComputeLength() int64 { return i.EndMicros - i.BeginMicros }
