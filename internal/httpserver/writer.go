package httpserver

import (
	"net/http"
	"time"
)

// minCorkedBytes is the size from which a write consists of at least three TLS records, each of which would end a packet.
const minCorkedBytes = 20 << 10

// timedWriter aborts a response whose client stops reading. A deadline for each write would cost an
// HTTP/2 stream two messages to its connection's goroutine, so a timer sets one only when it is due.
type timedWriter struct {
	http.ResponseWriter
	serial  *Connection // Nil under HTTP/2, whose own goroutine writes.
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
	if w.serial != nil && len(data) >= minCorkedBytes {
		setCork(w.serial.TCPConn, true)
		defer setCork(w.serial.TCPConn, false)
	}
	return w.ResponseWriter.Write(data)
}

// FlushError is called by http.ResponseController.
func (w *timedWriter) FlushError() error {
	w.startTimer()
	defer w.stopTimer()
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// Flush implements http.Flusher.
func (w *timedWriter) Flush() { _ = w.FlushError() } // The next Write reports the failure.

// Unwrap is called by http.ResponseController.
func (w *timedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
