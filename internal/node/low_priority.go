package node

import (
	"runtime"
	"sync"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
)

// lowPriorityExecutor runs each job on a thread of its own, which the kernel preempts for the process's other threads.
// It runs one job at a time, so that one of the spareProcessors remains.
type lowPriorityExecutor struct {
	executor peer.Executor
	mutex    sync.Mutex
}

// newLowPriorityExecutor returns executor itself without spareProcessors, because a preempted thread keeps its Go processor.
func newLowPriorityExecutor(executor peer.Executor, coreCount int) peer.Executor {
	if runtime.GOMAXPROCS(0) <= coreCount {
		return executor
	}
	return &lowPriorityExecutor{executor: executor}
}

// Go implements peer.Executor. e.executor must start a goroutine per job.
func (e *lowPriorityExecutor) Go(work func(), done func(now time.Time)) {
	e.executor.Go(func() {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		runtime.LockOSThread() // The thread ends with the goroutine, since it may not raise its priority again.
		lowerThreadPriority()
		work()
	}, done)
}
