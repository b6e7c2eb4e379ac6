package httplimit

import (
	"runtime"
	"time"
)

// idleProbe yields to the runnable goroutines, because the Go scheduler does not poll pipes on Windows.
type idleProbe struct{}

func newIdleProbe() (*idleProbe, error) { return &idleProbe{}, nil }

func (*idleProbe) waitForIdleProcessor(time.Duration) { runtime.Gosched() }

func (*idleProbe) Close() error { return nil }
