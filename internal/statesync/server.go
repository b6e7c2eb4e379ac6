package statesync

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/chain"
	"github.com/nalora/nalora/internal/ledger"
	"github.com/nalora/nalora/internal/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	maxSubscribers       = 256
	subscriptionLifetime = 3 * subscriptionInterval
	// A well-behaved peer has one download and one backfill request outstanding.
	maxJobsPerPeer = 2
	maxJobs        = 16
	// targetRunBytes bounds the time for which one run occupies its receiver's event loop.
	targetRunBytes = 1 << 20
	// blockOverheadBytes expresses the fixed cost of a block as a size.
	blockOverheadBytes = 4096
)

var errTooFarBehind = errors.New("a snapshot is cheaper than these blocks")

type server struct {
	subscribers []subscriber
	jobs        []request
}

type subscriber struct {
	id        peer.ID
	expiresAt time.Time
}

func (s *Syncer) handleRequest(now time.Time, from peer.ID, header Envelope, body []byte) error {
	if !s.config.MayServe(from) {
		return fmt.Errorf("%w: %s", ErrNotPermitted, from)
	}
	switch header.Kind {
	case KindSubscribe, KindUnsubscribe:
		s.server.subscribers = slices.DeleteFunc(s.server.subscribers, func(entry subscriber) bool {
			return entry.id == from || now.After(entry.expiresAt)
		})
		if header.Kind == KindUnsubscribe || len(s.server.subscribers) == maxSubscribers {
			return nil
		}
		s.server.subscribers = append(s.server.subscribers, subscriber{from, now.Add(subscriptionLifetime)})
		fallthrough
	case KindPoll:
		s.sendMessage(from, KindStatus, 0, nil)
		if s.needsOffer(now, header.Height) {
			s.sendInventory(from)
		}
		return nil
	case KindGetParts:
		return s.serveParts(now, from, header, body)
	default:
		return s.serveRange(from, header, body)
	}
}

// admitRequest reserves a job for the request, or answers why it does not.
func (s *Syncer) admitRequest(from peer.ID, header Envelope) bool {
	job, peerJobCount := request{from, header.RequestID}, 0
	for _, running := range s.server.jobs {
		if running.source == from {
			peerJobCount++
		}
	}
	switch {
	case slices.Contains(s.server.jobs, job):
		s.sendMessage(from, KindWorking, header.RequestID, nil)
	case len(s.server.jobs) == maxJobs || peerJobCount == maxJobsPerPeer:
		s.sendMessage(from, KindBusy, header.RequestID, nil)
	default:
		s.server.jobs = append(s.server.jobs, job)
		return true
	}
	return false
}

// finishRequest releases the job, and sends answer or, after an error, a refusal.
func (s *Syncer) finishRequest(to peer.ID, header Envelope, answer []byte, err error) {
	s.server.jobs = slices.DeleteFunc(s.server.jobs, func(job request) bool { return job == request{to, header.RequestID} })
	if err != nil {
		s.config.Logger.Debug("refusing a sync request", "peer", to, "kind", header.Kind, "reason", err)
		answer = s.newEnvelope(KindRefusal, header.RequestID).EncodeMessage(nil)
	}
	s.config.Network.Send(to, peer.TopicSync, answer)
}

func (s *Syncer) serveParts(now time.Time, from peer.ID, header Envelope, body []byte) error {
	var query chain.PartRequest
	if err := codec.Decode(body, &query); err != nil || !s.admitRequest(from, header) {
		return err
	}
	s.chain.ServeParts(now, query, func(parts chain.PartList, err error) {
		s.finishRequest(from, header, s.newEnvelope(KindData, header.RequestID).EncodeMessage(&parts), err)
	})
	return nil
}

func (s *Syncer) serveRange(from peer.ID, header Envelope, body []byte) error {
	var query RangeRequest
	if err := codec.Decode(body, &query); err != nil || !s.admitRequest(from, header) {
		return err
	}
	var answer []byte
	var err error
	answerHeader := s.newEnvelope(KindData, header.RequestID)
	s.config.Executor.Go(func() {
		var data codec.Value
		if data, err = s.readRange(header.Kind, query); err == nil {
			answer = answerHeader.EncodeMessage(data)
		}
	}, func(time.Time) { s.finishRequest(from, header, answer, err) })
	return nil
}

// readRange runs off the loop.
func (s *Syncer) readRange(kind Kind, query RangeRequest) (codec.Value, error) {
	switch kind {
	case KindGetHashes:
		return s.chain.ReadHashRun(query.FirstHeight, query.Limit)
	case KindGetBackfill:
		return s.readRuns(max(query.FirstHeight, s.chain.GetFirstHeight()))
	default:
		height := s.getHeight()
		if height > query.FirstHeight &&
			s.chain.EstimateBytesFrom(query.FirstHeight)+(height-query.FirstHeight)*blockOverheadBytes > query.Limit {
			return nil, errTooFarBehind
		}
		return s.readRuns(query.FirstHeight)
	}
}

// readRuns continues past the ends of epochs, so that short epochs do not cost a round trip each.
func (s *Syncer) readRuns(firstHeight uint64) (*RunList, error) {
	var runs RunList
	for remainingBytes := targetRunBytes; remainingBytes > 0 && len(runs) < maxMessageRuns; {
		run, err := s.chain.ReadRun(firstHeight, remainingBytes)
		if err != nil && len(runs) == 0 {
			return nil, err
		}
		if err != nil {
			break // The earlier runs are an answer by themselves.
		}
		runs = append(runs, *run)
		if !run.Last.Certified.Header.IsClosing() {
			break
		}
		firstHeight += uint64(len(run.Blocks))
		remainingBytes -= estimateRunBytes(run)
	}
	return &runs, nil
}

// publishBlocks sends newly finalized blocks to the subscribers. If they do not fit one run, it sends
// only the height, and the subscribers pull them.
func (s *Syncer) publishBlocks(now time.Time, results []*ledger.Result, tip *protocol.CertifiedHeader) {
	s.server.subscribers = slices.DeleteFunc(s.server.subscribers, func(entry subscriber) bool { return now.After(entry.expiresAt) })
	if len(s.server.subscribers) == 0 {
		return
	}
	payload := s.newEnvelope(KindStatus, 0).EncodeMessage(nil)
	if run := chain.NewRun(results, tip); run != nil {
		payload = s.newEnvelope(KindFeed, 0).EncodeMessage(&RunList{*run})
	}
	for _, entry := range s.server.subscribers {
		s.config.Network.Send(entry.id, peer.TopicFeed, payload)
	}
}
