//go:build unix

package httplimit

import (
	"errors"
	"os"
	"syscall"
	"time"
)

// idleProbe detects an idle processor of the Go scheduler. The scheduler polls file descriptors when a processor has no
// runnable goroutine, and otherwise only every 10 ms. So the time that a byte takes through a pipe reflects all that
// delays the process: its own work, the kernel's, a CPU quota and competing processes.
type idleProbe struct {
	reader, writer *os.File
	poller         syscall.RawConn
}

func newIdleProbe() (*idleProbe, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	poller, err := reader.SyscallConn()
	return &idleProbe{reader: reader, writer: writer, poller: poller}, err
}

// waitForIdleProcessor returns after timeout at the latest, and at once after Close. It must not be called concurrently.
func (p *idleProbe) waitForIdleProcessor(timeout time.Duration) {
	var buffer [1]byte
	isSent := false
	_ = p.reader.SetReadDeadline(time.Now().Add(timeout)) // These calls fail only after the timeout or Close.
	_ = p.poller.Read(func(uintptr) (isDone bool) {
		if isSent {
			return true
		}
		_, err := p.writer.Write(buffer[:])
		isSent = true
		return err != nil // Without an error the goroutine parks, although the byte is readable.
	})
	_ = p.poller.Control(func(descriptor uintptr) { _, _ = syscall.Read(int(descriptor), buffer[:]) })
}

func (p *idleProbe) Close() error { return errors.Join(p.reader.Close(), p.writer.Close()) }
