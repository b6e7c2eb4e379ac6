package datagramserver

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// poller is an epoll instance within Go's poller. It holds sockets only while a reader waits for them.
type poller struct{ *os.File }

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return &poller{os.NewFile(uintptr(descriptor), "epoll")}, nil
}

// waitForPacket returns once one of sockets has a datagram. It fails after Close, and if the kernel lacks memory.
func (p *poller) waitForPacket(sockets []*socket) error {
	raw, err := p.SyscallConn()
	if err != nil {
		return err
	}
	changeSockets := func(operation int) error {
		return useDescriptor(raw, func(descriptor int) (err error) {
			for _, changed := range sockets {
				err = errors.Join(err, unix.EpollCtl(descriptor, operation, changed.descriptor, &unix.EpollEvent{Events: unix.EPOLLIN}))
			}
			return err
		})
	}
	if err = changeSockets(unix.EPOLL_CTL_ADD); err == nil {
		err = raw.Read(func(descriptor uintptr) (isDone bool) {
			readyCount, _ := unix.EpollWait(int(descriptor), make([]unix.EpollEvent, 1), 0)
			return readyCount != 0
		})
	}
	return errors.Join(err, changeSockets(unix.EPOLL_CTL_DEL))
}
