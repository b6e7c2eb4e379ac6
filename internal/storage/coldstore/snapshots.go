package coldstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nalora/nalora/protocol"
)

// A snapshot is a sequence of objects, each with one frame for each of its parts. Its marker is an object whose name describes it. The
// marker is written last, once the archive also has every block up to the snapshot.
const (
	snapshotPartsPrefix   = "snapshots/"
	snapshotMarkersPrefix = "snapshot-markers/"
	snapshotIDFormat      = "%016x-%016x-%016x-%016x"
	snapshotMarkerFormat  = snapshotIDFormat + "-%x-%x"

	// A snapshot is due once the objects of later blocks are blockBytesPerSnapshotByte times as large as the previous one. That bounds
	// both the snapshots' share of the archive and the replay of a restore.
	blockBytesPerSnapshotByte = 16
	// concurrentSnapshotObjects of about 1 MiB are transferred at a time.
	concurrentSnapshotObjects = 8
	// A failed upload leaves objects that nothing deletes, so the pause after it doubles up to maxSnapshotRetryInterval.
	maxSnapshotRetryInterval = 6 * time.Hour
)

// SnapshotExporter passes all parts of a snapshot of the committed state to visit, in order.
type SnapshotExporter func(ctx context.Context, visit func(header *protocol.Header, parts [][]byte) error) error

// Snapshot is what the name of a marker claims.
type Snapshot struct {
	Time   protocol.Timestamp
	Height uint64

	branch                  branchID
	writerID                uint64 // Two nodes divide the same state into different parts.
	objectCount, storedSize uint64
	copies                  copySet
}

func (s *Snapshot) getPartsName(prefix string, index uint64) string {
	return prefix + snapshotPartsPrefix + fmt.Sprintf(snapshotIDFormat+"/%08x", s.Time, s.Height, s.branch, s.writerID, index)
}

func (s *Snapshot) getMarkerName(prefix string) string {
	return prefix + snapshotMarkersPrefix +
		fmt.Sprintf(snapshotMarkerFormat, s.Time, s.Height, s.branch, s.writerID, s.objectCount, s.storedSize)
}

// listNames returns the copies that list each name below prefix, and the error of each copy that cannot be listed.
func (a *Archive) listNames(prefix, startAfter string) (names map[string]copySet, failures []error) {
	listings := make([][]string, len(a.config.Copies))
	failures = make([]error, len(a.config.Copies))
	var tasks sync.WaitGroup
	for index, listed := range a.config.Copies {
		tasks.Go(func() {
			ctx, cancel := context.WithCancelCause(a.ctx)
			defer cancel(nil)
			idleTimer := time.AfterFunc(requestTimeout, func() { cancel(context.DeadlineExceeded) })
			defer idleTimer.Stop()
			err := listed.List(ctx, prefix, startAfter, func(name string) {
				if idleTimer.Reset(requestTimeout); len(listings[index]) >= maxExtraNames {
					cancel(errTooManyNames)
				} else {
					listings[index] = append(listings[index], name)
				}
			})
			if err = cmp.Or(context.Cause(ctx), err); err != nil {
				listings[index], failures[index] = nil, fmt.Errorf("list %s: %w", listed, err)
			}
		})
	}
	tasks.Wait()
	names = map[string]copySet{}
	for index, listing := range listings {
		for _, name := range listing {
			names[name] |= 1 << index
		}
	}
	return names, failures
}

// listSnapshots returns the newest first. Block time orders them, because the branch that a restart order has abandoned can be higher.
func (a *Archive) listSnapshots() (snapshots []Snapshot, failures []error) {
	names, failures := a.listNames(a.prefix+snapshotMarkersPrefix, "")
	for name, copies := range names {
		s := Snapshot{copies: copies}
		_, err := fmt.Sscanf(path.Base(name), snapshotMarkerFormat,
			&s.Time, &s.Height, &s.branch, &s.writerID, &s.objectCount, &s.storedSize)
		if err == nil && s.getMarkerName(a.prefix) == name {
			snapshots = append(snapshots, s)
		}
	}
	slices.SortFunc(snapshots, func(left, right Snapshot) int {
		return strings.Compare(right.getMarkerName(""), left.getMarkerName(""))
	})
	return snapshots, failures
}

// snapshotWriter is the state of writeSnapshots.
type snapshotWriter struct {
	isUploader atomic.Bool // This node has uploaded the newest segment of blocks.
	lastErr    atomic.Pointer[error]

	checkedHeight uint64 // The archived height of the last isSnapshotDue.
	previous      Snapshot
	// blockBytes is the size of the objects of blocks from previous up to countedHeight.
	countedHeight, blockBytes uint64
}

func (a *Archiver) writeSnapshots(ctx context.Context) {
	retryInterval := maxRetryInterval
	for interval := pollInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		err := a.writeDueSnapshot(ctx)
		if a.snapshots.lastErr.Store(&err); err == nil {
			interval, retryInterval = pollInterval, maxRetryInterval
		} else {
			interval, retryInterval = retryInterval, min(2*retryInterval, maxSnapshotRetryInterval)
		}
	}
}

// writeDueSnapshot examines the archive once after each segment that this node has uploaded.
func (a *Archiver) writeDueSnapshot(ctx context.Context) error {
	w, archivedHeight := &a.snapshots, a.series[0].archivedHeight.Load()
	if !w.isUploader.Load() || w.checkedHeight == archivedHeight {
		return nil
	}
	if a.isSnapshotDue(archivedHeight) {
		if err := a.writeSnapshot(ctx); err != nil {
			return fmt.Errorf("upload a snapshot: %w", err)
		}
	}
	w.checkedHeight = archivedHeight
	return nil
}

// isSnapshotDue also holds if the newest snapshot is of another branch or in too few copies. It does not while a request fails, which
// the series report.
func (a *Archiver) isSnapshotDue(archivedHeight uint64) bool {
	w, blocks, source := &a.snapshots, a.series[0], a.config.Chain
	snapshots, failures := a.archive.listSnapshots()
	var listed copySet
	for index, err := range failures {
		if err == nil {
			listed |= 1 << index
		}
	}
	index := slices.IndexFunc(snapshots, func(s Snapshot) bool { return s.Time <= source.GetCommitted().Header.Time })
	if !blocks.hasRequiredCopies(listed) || index < 0 {
		return blocks.hasRequiredCopies(listed)
	}
	newest := snapshots[index]
	if newest.Height > source.GetCommitted().Header.Height || !blocks.hasRequiredCopies(newest.copies) {
		return true
	} else if hash, err := source.ReadHeaderHash(newest.Height); err != nil || newBranchID(hash) != newest.branch {
		return err == nil
	}
	if newest.Height != w.previous.Height {
		w.previous, w.countedHeight, w.blockBytes = newest, newest.Height+1, 0
	}
	// A store chooses storedSize, so it counts only up to twice the state's own estimate.
	dueBytes := blockBytesPerSnapshotByte * min(newest.storedSize, 2*source.EstimateSnapshotBytes()+maxReadBytes)
	for w.countedHeight < archivedHeight && w.blockBytes < dueBytes {
		next, isFound := blocks.findSegment(w.countedHeight)
		if !isFound || a.archive.readSegment(a.archive.ctx, blocks.catalog, next.segment, func(stored *object) error {
			w.countedHeight, w.blockBytes = next.End, w.blockBytes+uint64(stored.offsets[stored.countFrames()])
			return nil
		}) != nil {
			return !isFound // A restore cannot pass a hole.
		}
	}
	return w.blockBytes >= dueBytes
}

// snapshotUpload writes the objects of one snapshot to every copy that has taken all earlier ones.
type snapshotUpload struct {
	*Archiver
	mutex sync.Mutex
	Snapshot
	failures []error
}

func (a *Archiver) writeSnapshot(ctx context.Context) error {
	u := &snapshotUpload{Archiver: a}
	u.writerID, u.copies = binary.BigEndian.Uint64(a.config.NodeKey[:]), a.archive.getAllCopies()
	uploads, uploadCtx := errgroup.WithContext(ctx)
	uploads.SetLimit(concurrentSnapshotObjects)
	err := a.config.ExportSnapshot(uploadCtx, func(header *protocol.Header, parts [][]byte) error {
		if u.objectCount == 0 {
			u.Time, u.Height, u.branch = header.Time, header.Height, newBranchID(protocol.HashValue(header))
		}
		name := u.getPartsName(a.archive.prefix, u.objectCount)
		uploads.Go(func() error { return u.uploadObject(name, parts) })
		u.objectCount++
		return nil
	})
	if err = cmp.Or(uploads.Wait(), err); err != nil {
		return err
	}
	for a.series[0].archivedHeight.Load() <= u.Height {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
		}
	}
	return u.uploadObject(u.getMarkerName(a.archive.prefix), nil)
}

// uploadObject fails once fewer than the required copies remain.
func (u *snapshotUpload) uploadObject(name string, frames [][]byte) error {
	data, err := u.archive.encodeObject(frames)
	if err != nil {
		return err
	}
	u.mutex.Lock()
	copies := u.copies
	u.storedSize += uint64(len(data))
	u.mutex.Unlock()
	var requests sync.WaitGroup
	for index, store := range u.archive.config.Copies {
		if copies&(1<<index) == 0 {
			continue
		}
		requests.Go(func() {
			if err := (remoteObject{ctx: u.archive.ctx, store: store, name: name}).uploadAll(data); err != nil {
				u.mutex.Lock()
				defer u.mutex.Unlock()
				u.copies, u.failures = u.copies&^(1<<index), append(u.failures, fmt.Errorf("%s/%s: %w", store, name, err))
			}
		})
	}
	requests.Wait()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.series[0].hasRequiredCopies(u.copies) {
		return nil
	}
	return errors.Join(u.failures...)
}
