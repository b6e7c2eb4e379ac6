package host

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/protocol"
)

const (
	journalFileName = "processes-v1.jsonl"
	sampleInterval  = time.Second
	// eventHostStarted marks a start of the host's own process, which ended every node that it had run.
	eventHostStarted record.EventKind = "host_started"
)

// journalEntry is an event, a sample in which the node leads, or else a usage sample of the node's current process.
type journalEntry struct {
	Time        protocol.Timestamp `json:"time_us"`
	Process     benchmark.Process  `json:"process,omitzero"`
	Event       record.EventKind   `json:"event,omitempty"`
	IsLeader    bool               `json:"leader,omitempty"`
	CPUMicros   int64              `json:"cpu_us,omitempty"`
	RSSBytes    int64              `json:"rss_bytes,omitempty"`
	MaxRSSBytes int64              `json:"max_rss_bytes,omitempty"`
	DiskBytes   int64              `json:"disk_bytes,omitempty"`
}

// journal keeps the events and samples of a host's nodes on disk, so that they outlive a power loss.
type journal struct {
	file       *os.File
	mutex      sync.Mutex
	err        error
	isReopened bool // This host has started before in the same run.
}

func openJournal(directory string) (*journal, error) {
	file, err := os.OpenFile(filepath.Join(directory, journalFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	j := &journal{file: file, isReopened: info.Size() > 0}
	j.appendEntry(journalEntry{Event: eventHostStarted})
	return j, nil
}

func (j *journal) close() { _ = j.file.Close() } // Its content has been read back by now.

func (j *journal) recordEvent(process benchmark.Process, kind record.EventKind) {
	j.appendEntry(journalEntry{Process: process, Event: kind})
}

func (j *journal) appendEntry(entry journalEntry) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	entry.Time = protocol.NewTimestamp(time.Now())
	line, err := json.Marshal(entry)
	if err == nil {
		_, err = j.file.Write(append([]byte{'\n'}, line...)) // The leading newline ends a torn line.
	}
	if err != nil {
		j.err = err
	}
}

// readEntries returns the entries of all starts of this host. A failed write is an error, and a torn line is not.
func (j *journal) readEntries() (entries []journalEntry, err error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	text, err := os.ReadFile(j.file.Name())
	if err = errors.Join(j.err, err); err != nil {
		return nil, fmt.Errorf("journal: %w", err)
	}
	for line := range bytes.Lines(text) {
		var entry journalEntry
		if json.Unmarshal(line, &entry) == nil {
			entries = append(entries, entry)
		}
	}
	return entries, nil
}

// sampleUsage records the usage of every running node at the start and once per sampleInterval.
func (r *runner) sampleUsage(ctx context.Context) {
	interval := sampleInterval.Microseconds()
	for offset := int64(0); r.clock.WaitUntil(ctx, offset); offset = (r.clock.Now()/interval + 1) * interval {
		for _, n := range r.nodes {
			n.recordUsage()
		}
		if !r.isLocal() {
			r.recordError(r.journal.file.Sync())
		}
	}
}

// recordUsage records nothing if the node has no process.
func (n *nodeRunner) recordUsage() {
	running := n.supervisor.GetProcess(n.node)
	if running == nil {
		return
	}
	process, err := procfs.NewProc(running.PID())
	if err != nil {
		return
	}
	stat, statErr := process.Stat()
	status, statusErr := process.NewStatus()
	diskBytes, _ := n.measureDisk() // collectNodes reports an unreadable directory.
	if statErr == nil && statusErr == nil {
		n.journal.appendEntry(journalEntry{
			Process:     n.process,
			CPUMicros:   int64(stat.CPUTime() * 1e6),
			RSSBytes:    int64(status.VmRSS),
			DiskBytes:   diskBytes,
			MaxRSSBytes: int64(status.VmHWM),
		})
	}
}
