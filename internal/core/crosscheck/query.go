package crosscheck

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/retry"
	"github.com/nalora/nalora/protocol"
)

// responsesPerShard is the number of another shard's members whose responses one validator awaits. Validators begin at
// different members, and pass on what they are shown, so a committee together hears from most of that shard.
const responsesPerShard = 2

// witnessQuery asks the followers and the other shards for the newest header of one epoch.
type witnessQuery struct {
	isStarted    bool
	epoch        uint64
	recipients   map[peer.ID]bool // Have been sent a request.
	responders   []peer.ID
	aheadSources []peer.ID // The responders that have shown a header above the tip.
	remoteCounts []int     // The number of responders, by shard.
	attemptCount int
	sendAt       time.Time
	cursors      []*Cursor // The highest verified one, by shard.
}

// QueryWitnesses starts asking for the current epoch, unless it has, and reports whether every witness has responded. It is
// cheap to repeat. A witness that stays silent is asked again at growing intervals until the epoch ends.
func (w *Witness) QueryWitnesses() (isComplete bool) {
	q := &w.query
	if epoch := w.getDocument().Epoch; !q.isStarted || q.epoch != epoch {
		*q = witnessQuery{
			isStarted: true, epoch: epoch, remoteCounts: make([]int, len(w.credited)),
			cursors: make([]*Cursor, len(w.credited)), recipients: map[peer.ID]bool{},
		}
	}
	return len(w.listAwaitedPeers()) == 0
}

// listAwaitedPeers returns the recipients of the next attempt.
func (w *Witness) listAwaitedPeers() []peer.ID {
	q := &w.query
	hasResponded := func(id peer.ID) bool { return slices.Contains(q.responders, id) }
	awaited := slices.DeleteFunc(slices.Clone(w.config.Directory.ListFollowers()), hasResponded)
	selfIndex := max(0, slices.Index(w.config.Chain.GetCommitted().Committee.Directory.NodeKeys, w.config.Self))
	for index, responseCount := range q.remoteCounts {
		shard := protocol.ShardID(index)
		members := w.config.Directory.GetCommittee(shard).Directory.NodeKeys
		switch requiredCount := min(responsesPerShard, len(members)); {
		case shard == w.shard:
		case w.cursorsSince != nil && w.GetCursor(shard) == nil:
			awaited = append(awaited, members...)
		case w.cursorsSince == nil && responseCount < requiredCount:
			for offset := range requiredCount {
				awaited = append(awaited, members[((selfIndex+q.attemptCount)*responsesPerShard+offset)%len(members)])
			}
		}
	}
	return awaited
}

func (w *Witness) tickQuery(now time.Time) time.Time {
	q := &w.query
	if !q.isStarted || q.epoch != w.getDocument().Epoch || w.evidence != nil {
		return time.Time{}
	}
	if now.Before(q.sendAt) {
		return q.sendAt
	}
	for _, id := range w.listAwaitedPeers() {
		q.recipients[id] = true
		w.sendRequest(id)
	}
	if w.aheadHeader != nil { // A download can end early, as after a snapshot.
		for _, source := range q.aheadSources {
			w.config.ObserveHeader(now, w.aheadHeader, source)
		}
	}
	q.attemptCount++
	q.sendAt = now.Add(min(retry.MinTimeout*time.Duration(max(2, q.attemptCount-2)), retry.MaxTimeout))
	return q.sendAt
}

func (w *Witness) handleResponse(now time.Time, from peer.ID, shard protocol.ShardID, response *message) error {
	q, document := &w.query, w.getDocument()
	w.compareHeader(from, response.header)
	if !q.isStarted || response.epoch != document.Epoch || q.epoch != document.Epoch {
		return nil
	}
	if shard != w.shard && !q.recipients[from] { // Otherwise two faulty members could end the wait of every validator.
		return nil
	}
	if err := w.recordCursor(shard, response.cursor); err != nil {
		return err
	}
	if slices.Contains(q.responders, from) {
		return nil
	}
	switch header := response.header; {
	case header == nil:
	case header.Header.Epoch > document.Epoch:
		w.config.ObserveLaterCertificate(&header.Certificate)
	case header.Header.Epoch == document.Epoch && header.Header.Height > w.config.Chain.GetCommitted().Header.Height:
		if err := header.Verify(w.network, document); err != nil {
			return err
		}
		w.aheadHeader = pickHigher(w.aheadHeader, header)
		q.aheadSources = append(q.aheadSources, from)
		w.config.ObserveHeader(now, header, from)
	}
	q.responders = append(q.responders, from)
	q.remoteCounts[shard]++
	return nil
}
