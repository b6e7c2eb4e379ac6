package client

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type recordingConn struct {
	net.Conn
	writes chan string
}

func (c recordingConn) Write(data []byte) (int, error) {
	c.writes <- string(data)
	return len(data), nil
}

func TestSecondFlightWaitsBrieflyForTheFirstRequest(t *testing.T) {
	for delay, expected := range map[time.Duration][]string{
		0:                    {"hello", "finished request", "body"},
		2 * finishedHoldTime: {"hello", "finished ", "request", "body"},
	} {
		synctest.Test(t, func(t *testing.T) {
			writes := make(chan string, 8)
			conn := &coalescingConn{Conn: recordingConn{writes: writes}}
			for _, data := range []string{"hello", "finished ", "request", "body"} {
				byteCount, err := conn.Write([]byte(data))
				require.NoError(t, err)
				require.Equal(t, len(data), byteCount)
				time.Sleep(delay)
			}
			time.Sleep(2 * finishedHoldTime)
			synctest.Wait()
			close(writes)
			var actual []string
			for data := range writes {
				actual = append(actual, data)
			}
			require.Equal(t, expected, actual)
		})
	}
}

func TestDelayAfterARefusedHandshakeDoublesUpToItsBound(t *testing.T) {
	var backoff refusalBackoff
	for _, doublingCount := range []int{0, 1, 2, 3, 4, 4} {
		minDelay, previousCount := busyRetryDelay<<doublingCount, backoff.count.Load()
		for range 3 { // Concurrent requests.
			require.InDelta(t, minDelay+minDelay/8, backoff.recordRefusal(previousCount), float64(minDelay/8))
		}
	}
}
