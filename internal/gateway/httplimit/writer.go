package httplimit

import (
	"net/http"
	"time"
)

// WriteTimeout is the longest time for which a client may block one write of a response.
const WriteTimeout = 10 * time.Second

// timedWriter aborts a response whose client stops reading. A deadline for each write would cost an
// HTTP/2 stream two messages to its connection's goroutine, so a timer sets one only when it is due.
type timedWriter struct {
	http.ResponseWriter
	timer   *time.Timer
	aborted chan struct{}
}

func (w *timedWriter) startTimer() {
	if w.timer != nil {
		w.timer.Reset(WriteTimeout)
		return
	}
	w.aborted = make(chan struct{}, 1)
	w.timer = time.AfterFunc(WriteTimeout, func() {
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now()) // The blocked write reports the failure.
		w.aborted <- struct{}{}
	})
}

// stopTimer waits for a timer that has fired, because the writer must not be used after the handler returns.
func (w *timedWriter) stopTimer() {
	if !w.timer.Stop() {
		<-w.aborted
	}
}

func (w *timedWriter) Write(data []byte) (int, error) {
	w.startTimer()
	defer w.stopTimer()
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher.
func (w *timedWriter) Flush() {
	w.startTimer()
	defer w.stopTimer()
	_ = http.NewResponseController(w.ResponseWriter).Flush() // The next Write reports the failure.
}
