package node

import (
	"runtime"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
)

// lowPriorityExecutor runs each job on a thread of its own, which the kernel preempts for the process's other threads.
type lowPriorityExecutor struct{ peer.Executor }

// newLowPriorityExecutor returns executor itself without spareProcessors, because a preempted thread keeps its Go processor.
func newLowPriorityExecutor(executor peer.Executor, coreCount int) peer.Executor {
	if runtime.GOMAXPROCS(0) <= coreCount {
		return executor
	}
	return lowPriorityExecutor{executor}
}

// Go implements peer.Executor. The embedded one must start a goroutine per job.
func (e lowPriorityExecutor) Go(work func(), done func(now time.Time)) {
	e.Executor.Go(func() {
		runtime.LockOSThread() // The thread ends with the goroutine, since it may not raise its priority again.
		lowerThreadPriority()
		work()
	}, done)
}
