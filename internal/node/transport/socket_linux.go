package transport

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setAcknowledgeTimeout makes the kernel fail connection when sent data stays unacknowledged for timeout.
func setAcknowledgeTimeout(connection *net.TCPConn, timeout time.Duration) error {
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	var optionErr error
	err = raw.Control(func(descriptor uintptr) {
		optionErr = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(err, optionErr)
}

// delayedAckReader lets the acknowledgement of a message share the packet of its reply. Linux otherwise acknowledges each message
// by itself for a while after any reply has taken 40 ms. That is a fifth of the packets of agreement: see journal/leader-cost.md.
type delayedAckReader struct {
	io.Reader
	raw syscall.RawConn
}

// newDelayedAckReader returns connection itself unless that is a socket.
func newDelayedAckReader(connection net.Conn) io.Reader {
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		if raw, err := tcpConnection.SyscallConn(); err == nil {
			return &delayedAckReader{connection, raw}
		}
	}
	return connection
}

// Read sets the option every time, because the kernel resets it. A failure costs only packets.
func (r *delayedAckReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	_ = r.raw.Control(disableQuickAck)
	return count, err
}

func disableQuickAck(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0)
}
