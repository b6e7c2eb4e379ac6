package httpserver

import (
	"net/http"
	"time"
)

// minCorkedBytes is the size from which a write consists of at least three TLS records, each of which would end a packet.
const minCorkedBytes = 20 << 10

// writeChunkBytes is the progress that restarts the timeout of a write.
const writeChunkBytes = 32 << 10

// timedWriter aborts a response whose client stops reading. A deadline for each write would cost an
// HTTP/2 stream two messages to its connection's goroutine, so a timer sets one only when it is due.
type timedWriter struct {
	http.ResponseWriter
	serial  *Connection // Nil under HTTP/2, whose own goroutine writes.
	timeout time.Duration
	timer   *time.Timer
	aborted chan struct{}
}

func (w *timedWriter) startTimer() {
	if w.timer != nil {
		w.timer.Reset(w.timeout)
		return
	}
	w.aborted = make(chan struct{}, 1)
	w.timer = time.AfterFunc(w.timeout, func() {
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

func (w *timedWriter) Write(data []byte) (totalCount int, err error) {
	if w.serial != nil && len(data) >= minCorkedBytes {
		setCork(w.serial.TCPConn, true)
		defer setCork(w.serial.TCPConn, false)
	}
	for isDone := false; !isDone; isDone = err != nil || totalCount == len(data) {
		var count int
		count, err = w.writeChunk(data[totalCount:min(len(data), totalCount+writeChunkBytes)])
		totalCount += count
	}
	return totalCount, err
}

func (w *timedWriter) writeChunk(chunk []byte) (int, error) {
	w.startTimer()
	defer w.stopTimer()
	return w.ResponseWriter.Write(chunk)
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
