package meter

import (
	"context"
	"encoding/binary"
	"net"
	"time"

	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

const (
	probeCount = 16
	// measurementTimeout bounds the connection and all its probes.
	measurementTimeout = 4 * time.Second
)

// ServeClock responds to each byte that MeasureClockOffset sends with getTime, until listener is closed.
func ServeClock(listener net.Listener, getTime func() time.Time) {
	for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
		go func() {
			defer connection.Close()
			for err := connection.SetDeadline(time.Now().Add(measurementTimeout)); err == nil; {
				if _, err = connection.Read(make([]byte, 1)); err == nil {
					err = binary.Write(connection, binary.BigEndian, getTime().UnixMicro())
				}
			}
		}()
	}
}

// MeasureClockOffset compares this host's clock with that of the ServeClock at address, by the probe with the shortest round trip.
func MeasureClockOffset(ctx context.Context, address string) (best record.ClockOffset, isMeasured bool) {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return best, false
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	for range probeCount {
		var remoteMicros int64
		sentAt := time.Now()
		if _, err := connection.Write([]byte{0}); err != nil || binary.Read(connection, binary.BigEndian, &remoteMicros) != nil {
			break
		}
		if roundTripMicros := time.Since(sentAt).Microseconds(); !isMeasured || roundTripMicros < best.RoundTripMicros {
			offsetMicros := sentAt.UnixMicro() + roundTripMicros/2 - remoteMicros
			best, isMeasured = record.ClockOffset{OffsetMicros: offsetMicros, RoundTripMicros: roundTripMicros}, true
		}
	}
	return best, isMeasured
}
