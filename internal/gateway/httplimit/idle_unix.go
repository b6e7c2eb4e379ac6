//go:build unix

package httplimit

import (
	"errors"
	"os"
	"syscall"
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

// waitForIdleProcessor must not be called concurrently. It returns at once after Close.
func (p *idleProbe) waitForIdleProcessor() {
	var buffer [1]byte
	isSent := false
	_ = p.poller.Read(func(descriptor uintptr) (isDone bool) {
		if !isSent {
			isSent = true
			_, err := p.writer.Write(buffer[:])
			return err != nil // Without an error the goroutine parks, although the byte is readable.
		}
		_, _ = syscall.Read(int(descriptor), buffer[:]) // It cannot block, and the pipe holds the byte.
		return true
	})
}

func (p *idleProbe) Close() error { return errors.Join(p.reader.Close(), p.writer.Close()) }
