package waiting

import (
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/gateway/follower"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/protocol"
)

const (
	// MinNoticeDelay is the time after a stall's first block in which a gateway without a backlog delivers a waiting result.
	MinNoticeDelay = time.Second
	// MaxBlockInterval exceeds the interval between the blocks of an idle shard.
	MaxBlockInterval = 2 * time.Second
	// entryCost estimates the CPU time of a push after a stall, with its share of the blocks and the polls.
	entryCost = 100 * time.Microsecond
	// minBacklogCount is the number of entries from which Config.OnBacklog runs.
	minBacklogCount = 1024
	// catchUpInterval is how often a gateway that has no view yet checks for one.
	catchUpInterval = 100 * time.Millisecond
)

// isEpochOverdue reports whether the next new block closes the epoch of view. A notice then waits for that block.
func isEpochOverdue(view *follower.View) bool {
	return protocol.NewTimestamp(time.Now()) >= view.Version.Committee.Document.EndsAt
}

// StartWatch waits for the end of the stall at height of epoch. With the height 0 the notice is due at once. All watches in the table
// wait for the same block, so a commit need not examine them. It therefore reports false and ends the entry if the gateway lacks the
// block at height. It requires the mutex.
func (e *Entry) StartWatch(epoch, height uint64) (isStarted bool) {
	if e.epoch, e.height = epoch, height; !e.startWaiting(WatchBytes) {
		return true
	}
	e.table.addWatch(e) // A commit after the next line then finds it.
	if e.table.config.Follower.GetView().Tip.Header.Height < height {
		e.Finish()
		return false
	}
	e.PushDueNotice()
	return true
}

// IsWatch reports whether the entry has been started as a watch. It requires the mutex.
func (e *Entry) IsWatch() bool { return e.work == nil }

// GetWatch returns the arguments of StartWatch.
func (e *Entry) GetWatch() (epoch, height uint64) { return e.epoch, e.height }

// PushDueNotice ends a watch whose stall has ended, ahead of its turn. The gateway's own backlog estimates that of the client's
// gateway. It requires the mutex.
func (e *Entry) PushDueNotice() {
	t := e.table
	view := t.config.Follower.GetView()
	if e.isFinished || !e.IsWatch() || e.height > 0 &&
		(view.Tip.Header.Height <= e.height || view.Version.Committee.Document.Epoch <= e.epoch && isEpochOverdue(view)) {
		return
	}
	delay := MinNoticeDelay + time.Duration(t.backlogCount.Load())*entryCost/time.Duration(t.config.CoreCount)
	notice := &single.Notice{DelayMillis: uint64(delay.Milliseconds())}
	_, notice.ClosingHash = t.config.FindEpochEnd(e.epoch)
	e.pushUpdate(Update{Stage: datagram.StageFinal, Notice: notice})
}

// addWatch and removeWatch require the mutex of watch.
func (t *Table) addWatch(watch *Entry) {
	t.watchMutex.Lock()
	defer t.watchMutex.Unlock()
	watch.watchIndex, t.watches = int32(len(t.watches)), append(t.watches, watch)
}

func (t *Table) removeWatch(watch *Entry) {
	t.watchMutex.Lock()
	defer t.watchMutex.Unlock()
	if index, last := watch.watchIndex, len(t.watches)-1; int(index) <= last && t.watches[index] == watch {
		t.watches[index], t.watches[last].watchIndex = t.watches[last], index
		t.watches[last], t.watches = nil, t.watches[:last]
	}
}

func (t *Table) takeWatches() (watches []*Entry) {
	t.watchMutex.Lock()
	defer t.watchMutex.Unlock()
	watches, t.watches = t.watches, nil
	return watches
}

// releaseWatches passes the watches to the workers after each commit.
func (t *Table) releaseWatches() {
	view := t.config.Follower.GetView()
	for ; view == nil; view = t.config.Follower.GetView() {
		if !failover.Sleep(t.ctx, catchUpInterval) {
			return
		}
	}
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-view.Replaced():
		}
		previous := view
		view = t.config.Follower.GetView()
		hasResumed := view.ArrivedAt.Sub(previous.ArrivedAt) > MaxBlockInterval
		if t.config.OnBacklog != nil && hasResumed && t.entryCount.Load() >= minBacklogCount {
			t.backlogs.Do(func() { t.tasks.Go(t.config.OnBacklog) })
		}
		if view.Version.Committee.Document.Epoch == previous.Version.Committee.Document.Epoch && isEpochOverdue(view) {
			continue
		}
		if watches := t.takeWatches(); len(watches) > 0 {
			t.backlogCount.Store(t.entryCount.Load())
			t.queue.pushNotices(watches)
		}
	}
}
