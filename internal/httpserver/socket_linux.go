package httpserver

import (
	"context"
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// deferAcceptSeconds is the time for which the kernel holds a silent connection.
	deferAcceptSeconds = 30
	// listeningSocketCount multiplies the kernel's backlog, which net.core.somaxconn limits to 4,096 per socket by default. A
	// full backlog drops new connections of all sources, and their clients retransmit only after a second.
	listeningSocketCount = 8
	// userTimeoutMillis closes a connection whose data stays unacknowledged. No write of a feed blocks after its client has vanished,
	// because its messages fit the socket's buffer.
	userTimeoutMillis = 60_000
	// maxUnsentBytes lets a blocked write continue as soon as its client has read that much. The kernel otherwise waits until a third
	// of a send buffer of megabytes is free, so a slow reader would look like a stuck one.
	maxUnsentBytes = 32 << 10
)

// DeferAccept is a net.ListenConfig.Control for protocols in which the client sends first. The kernel then holds as many
// silent connections as its backlog, at no cost for the process.
func DeferAccept(_, _ string, socket syscall.RawConn) error {
	return setOption(socket, unix.IPPROTO_TCP, unix.TCP_DEFER_ACCEPT, deferAcceptSeconds)
}

func setOption(socket syscall.RawConn, level, option, value int) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) { optionErr = unix.SetsockoptInt(int(descriptor), level, option, value) })
	return errors.Join(err, optionErr)
}

func sharePort(socket syscall.RawConn) error {
	return setOption(socket, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
}

// ListenTCP returns a listener for many short connections whose clients send first. It fails if address is in use.
func ListenTCP(ctx context.Context, address string) (net.Listener, error) {
	var sockets []net.Listener
	for len(sockets) < listeningSocketCount {
		socket, err := listenSocket(ctx, address, len(sockets) == 0)
		if err != nil {
			return nil, errors.Join(err, closeListeners(sockets))
		}
		sockets, address = append(sockets, socket), socket.Addr().String()
	}
	return mergeListeners(sockets), nil
}

// listenSocket lets the first socket share its port only after it is bound, so that it cannot join another process's sockets.
func listenSocket(ctx context.Context, address string, isFirst bool) (net.Listener, error) {
	// The server's own timeouts find dead connections, so TCP keep-alives would only cost system calls.
	settings := &net.ListenConfig{KeepAlive: -1, Control: func(network, address string, socket syscall.RawConn) (err error) {
		if !isFirst {
			err = sharePort(socket)
		}
		return errors.Join(err, DeferAccept(network, address, socket),
			setOption(socket, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, userTimeoutMillis),
			setOption(socket, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes))
	}}
	settings.SetMultipathTCP(false) // Its fallback to TCP adds kernel work to each connection.
	listener, err := settings.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	socket, err := listener.(*net.TCPListener).SyscallConn()
	if err == nil {
		// Without quick acknowledgements the server's first reply acknowledges its client's first bytes. Listening resets that option.
		err = errors.Join(sharePort(socket), setOption(socket, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0))
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

func isClosedByPeer(connection syscall.Conn) (isClosed bool) {
	if socket, err := connection.SyscallConn(); err == nil {
		_ = socket.Control(func(descriptor uintptr) { // After a failure the next read reports the state.
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
			isClosed = readyCount > 0
		})
	}
	return isClosed
}

// setCork makes the kernel send only full packets while isCorked holds.
func setCork(connection syscall.Conn, isCorked bool) {
	value := 0
	if isCorked {
		value = 1
	}
	if socket, err := connection.SyscallConn(); err == nil {
		_ = setOption(socket, unix.IPPROTO_TCP, unix.TCP_CORK, value) // It fails only on a closed connection.
	}
}
