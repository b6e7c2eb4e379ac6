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
	return setTCPOption(socket, syscall.TCP_DEFER_ACCEPT, deferAcceptSeconds)
}

func setTCPOption(socket syscall.RawConn, option, value int) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, option, value)
	})
	return errors.Join(err, optionErr)
}

// delayFirstAck lets a server's first reply acknowledge its client's first bytes. Listening resets the option, so it is set afterwards.
func delayFirstAck(listener syscall.Conn) error {
	socket, err := listener.SyscallConn()
	if err != nil {
		return err
	}
	return setTCPOption(socket, syscall.TCP_QUICKACK, 0)
}
