package node

import "golang.org/x/sys/unix"

// lowPriorityNiceness leaves a thread a sixteenth of a core beside a busy one.
const lowPriorityNiceness = 12

func lowerThreadPriority() {
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), lowPriorityNiceness) // It fails if the priority is already lower.
}
