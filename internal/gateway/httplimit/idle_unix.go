//go:build unix

package httplimit

import (
	"errors"
	"os"
	"syscall"
	"time"
)

// busyPollInterval is how often the Go scheduler polls file descriptors while no processor is idle.
const busyPollInterval = 10 * time.Millisecond

// idleProbe detects an idle processor of the Go scheduler. The scheduler polls file descriptors when a processor has no
// runnable goroutine, and otherwise seldom. So the time that a byte takes through a pipe reflects all that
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

// waitForIdleProcessor returns at once after Close, and at the latest once the process has run for about timeout. A process under a CPU
// quota therefore waits longer, up to maxStarvedWait. It must not be called concurrently.
func (p *idleProbe) waitForIdleProcessor(timeout time.Duration) {
	const maxStarvedWait = 100 * time.Millisecond
	busyWait := min(timeout, busyPollInterval) * 3 / 4
	for startedAt, startCPUTime := time.Now(), measureCPUTime(); time.Since(startedAt) < maxStarvedWait; {
		sentAt := time.Now()
		if p.passByte(timeout); time.Since(sentAt) < busyWait || measureCPUTime()-startCPUTime >= busyWait {
			return
		}
	}
}

func measureCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (p *idleProbe) passByte(timeout time.Duration) {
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
