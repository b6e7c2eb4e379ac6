package proxy

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/statement"
)

const (
	// heartbeatInterval is half of the shortest common idle timeout of a load balancer.
	heartbeatInterval = 15 * time.Second
	// maxHeartbeatSpaces keeps a line below the 64 KiB at which common line readers fail. It lasts for over 5 days.
	maxHeartbeatSpaces = 32 << 10
)

// feedStatus is a line of a feed that reports its condition.
type feedStatus struct {
	Status  string `json:"feed_status"`
	Message string `json:"message,omitempty"`
}

func newFeedStatus(condition error) feedStatus {
	switch {
	case condition == nil:
		return feedStatus{Status: "current"}
	case errors.Is(condition, client.ErrShardStalled):
		return feedStatus{Status: "stalled", Message: condition.Error()}
	}
	return feedStatus{Status: "unavailable", Message: condition.Error()}
}

func (s *server) handleFeed(writer http.ResponseWriter, request *http.Request) error {
	query, err := parseQuery(request, "after", "status")
	if err != nil {
		return err
	}
	afterSequence, err := strconv.ParseUint(cmp.Or(query.Get("after"), "0"), 10, 64)
	if err != nil {
		return newInvalidRequestError(errors.New("after: expected the sequence number of an entry"))
	}
	hasStatus, err := parseFlag(query, "status")
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), s.Timeout)
	defer cancel()
	if err := s.Account.CheckSequence(ctx, afterSequence); errors.Is(err, client.ErrUnknownSequence) {
		return newInvalidRequestError(fmt.Errorf("after: %w", err))
	} else if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/x-ndjson")
	stream := &streamWriter{ResponseWriter: writer}
	if _, err := stream.Write(nil); err != nil { // Sends the status line without waiting for an entry.
		return stream.finishStream(err)
	}
	feed, stopHeartbeats := startFeedWriter(stream, hasStatus)
	err = statement.Follow(request.Context(), feed, statement.FormatJSON, s.Account, afterSequence, feed.reportStatus)
	stopHeartbeats()
	return stream.finishStream(err)
}

// feedWriter writes the lines of a feed, and a heartbeat after each heartbeatInterval without one.
type feedWriter struct {
	output    io.Writer
	hasStatus bool

	mutex      sync.Mutex
	timer      *time.Timer // Nil once the feed has ended.
	status     feedStatus
	spaceCount int // Since the last line.
}

// startFeedWriter returns a writer that does not use output after stopHeartbeats has returned.
func startFeedWriter(output io.Writer, hasStatus bool) (_ *feedWriter, stopHeartbeats func()) {
	w := &feedWriter{output: output, hasStatus: hasStatus, status: newFeedStatus(nil)}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.timer = time.AfterFunc(heartbeatInterval, w.writeHeartbeat)
	return w, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.timer.Stop()
		w.timer = nil
	}
}

// Write takes one whole line.
func (w *feedWriter) Write(line []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.spaceCount = 0
	defer w.timer.Reset(heartbeatInterval)
	return w.output.Write(line)
}

func (w *feedWriter) reportStatus(condition error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.status = newFeedStatus(condition); w.hasStatus {
		w.writeStatus()
	}
}

// writeStatus requires the mutex. A failed write ends the request's context.
func (w *feedWriter) writeStatus() {
	_ = json.NewEncoder(w.output).Encode(w.status)
	w.timer.Reset(heartbeatInterval)
}

// writeHeartbeat repeats the status. A reader that has not asked for it parses each line as an entry, so it gets a space,
// which JSON permits before the next one.
func (w *feedWriter) writeHeartbeat() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case w.timer == nil:
	case w.hasStatus:
		w.writeStatus()
	case w.spaceCount < maxHeartbeatSpaces:
		w.spaceCount++
		_, _ = io.WriteString(w.output, " ")
		w.timer.Reset(heartbeatInterval)
	}
}
