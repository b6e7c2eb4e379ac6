package httpserver

import (
	"errors"
	"syscall"
)

// deferAcceptSeconds is the time for which the kernel holds a silent connection.
const deferAcceptSeconds = 30

// DeferAccept is a net.ListenConfig.Control for protocols in which the client sends first. The kernel then holds as many
// silent connections as its backlog, at no cost for the process.
func DeferAccept(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT, deferAcceptSeconds)
	})
	return errors.Join(err, optionErr)
}
