package node

import "golang.org/x/sys/unix"

// lowPriorityNiceness leaves a thread a tenth of a core beside a busy one.
const lowPriorityNiceness = 10

func lowerThreadPriority() {
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), lowPriorityNiceness) // It fails if the priority is already lower.
}
