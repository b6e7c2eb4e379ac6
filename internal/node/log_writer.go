package node

import (
	"io"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// logWriteTimeout is how long a caller waits for its line, so that the last lines before an exit are normally written.
	logWriteTimeout   = 100 * time.Millisecond
	maxQueuedLogBytes = 1 << 20
)

// logWriter keeps a blocked reader from stopping the process. While output is behind, it queues lines without waiting, and then drops them.
type logWriter struct {
	output       io.Writer
	droppedLines prometheus.Counter

	mutex     sync.Mutex
	queued    []byte
	isWriting bool
}

// NewLogWriter returns a writer to output that waits at most logWriteTimeout. It registers the count of its dropped lines.
func NewLogWriter(output io.Writer, registerer prometheus.Registerer) io.Writer {
	w := &logWriter{output: output, droppedLines: prometheus.NewCounter(prometheus.CounterOpts{
		Name: "nalora_log_dropped_lines_total",
		Help: "Log lines that were dropped because the log's reader was behind.",
	})}
	registerer.MustRegister(w.droppedLines)
	return w
}

// Write implements io.Writer, and never fails.
func (w *logWriter) Write(line []byte) (int, error) {
	if wasWriting := w.enqueueLine(line); !wasWriting {
		done := make(chan struct{})
		go func() {
			defer close(done)
			for lines := w.takeLines(); len(lines) > 0; lines = w.takeLines() {
				_, _ = w.output.Write(lines) // There is no other output for the error.
			}
		}()
		select {
		case <-done:
		case <-time.After(logWriteTimeout):
		}
	}
	return len(line), nil
}

func (w *logWriter) enqueueLine(line []byte) (wasWriting bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queued) < maxQueuedLogBytes {
		w.queued = append(w.queued, line...)
	} else {
		w.droppedLines.Inc()
	}
	wasWriting, w.isWriting = w.isWriting, true
	return wasWriting
}

func (w *logWriter) takeLines() (lines []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lines, w.queued, w.isWriting = w.queued, nil, len(w.queued) > 0
	return lines
}
