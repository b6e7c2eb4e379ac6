package host

import (
	"os/exec"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestThrottleLimitsABusyProcessAndEndsWithIt(t *testing.T) {
	busy := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
	require.NoError(t, busy.Start())
	startTime, throttleErrors := time.Now(), make(chan error)
	go func() { throttleErrors <- RunThrottle(busy.Process.Pid, 0.1) }()
	time.Sleep(time.Second)
	process, err := procfs.NewProc(busy.Process.Pid)
	require.NoError(t, err)
	stat, err := process.Stat()
	require.NoError(t, err)
	assert.Less(t, stat.CPUTime()/time.Since(startTime).Seconds(), 0.5)
	require.NoError(t, busy.Process.Kill())
	require.Error(t, busy.Wait())
	require.NoError(t, <-throttleErrors)
	assert.ErrorContains(t, RunThrottle(0, 0.5), "positive pid")
}
