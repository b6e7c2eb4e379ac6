package httplimit

import (
	"time"

	"golang.org/x/sys/windows"
)

func readProcessCPUTime() time.Duration {
	const tick = 100 * time.Nanosecond
	var created, exited, kernel, user windows.Filetime
	_ = windows.GetProcessTimes(windows.CurrentProcess(), &created, &exited, &kernel, &user) // It fails only for an invalid handle.
	highTicks := int64(kernel.HighDateTime) + int64(user.HighDateTime)
	return time.Duration(highTicks<<32+int64(kernel.LowDateTime)+int64(user.LowDateTime)) * tick
}
