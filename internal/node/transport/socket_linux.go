package transport

import (
	"errors"
	"net"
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
