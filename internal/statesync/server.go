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
	// maxPeerJobs admits a request for blocks, one for parts and one for the backfill.
	maxPeerJobs = 3
	// maxRunningJobs bounds the share of the cores and the disk that all requesters take together.
	maxRunningJobs = 2
	// targetRunBytes bounds the time for which one run occupies its receiver's event loop.
	targetRunBytes = 1 << 20
	// blockOverheadBytes expresses the fixed cost of a block as a size.
	blockOverheadBytes = 4096
)

var errTooFarBehind = errors.New("a snapshot is cheaper than these blocks")

type server struct {
	subscribers []subscriber
	jobs        []*job // In order of arrival, so that requesters take turns.
}

// job is a request that waits or runs.
type job struct {
	requester peer.ID
	requestID uint64
	isRunning bool
	run       func(now time.Time, done func(now time.Time, response []byte, err error))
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
		if header.Kind == KindUnsubscribe {
			return nil
		}
		s.server.subscribers = append(s.server.subscribers, subscriber{from, now.Add(statusLifetime)})
		fallthrough
	case KindPoll:
		s.sendMessage(from, KindStatus, header.RequestID, nil)
		if s.needsOffer(now, header.Height) {
			s.sendInventory(from, 0)
		}
		return nil
	case KindGetParts:
		return s.serveParts(now, from, header, body)
	default:
		return s.serveRange(now, from, header, body)
	}
}

// enqueueJob drops a repeated request, and any beyond maxPeerJobs.
func (s *Syncer) enqueueJob(now time.Time, added *job) {
	peerJobCount := 0
	for _, queued := range s.server.jobs {
		if queued.requester == added.requester {
			if peerJobCount++; peerJobCount == maxPeerJobs || queued.requestID == added.requestID {
				return
			}
		}
	}
	s.server.jobs = append(s.server.jobs, added)
	s.startJobs(now)
}

func (s *Syncer) startJobs(now time.Time) {
	for {
		index := slices.IndexFunc(s.server.jobs, func(queued *job) bool { return !queued.isRunning })
		if index < 0 || index >= maxRunningJobs {
			return
		}
		started := s.server.jobs[index]
		started.isRunning = true
		started.run(now, func(now time.Time, response []byte, err error) {
			s.server.jobs = slices.DeleteFunc(s.server.jobs, func(queued *job) bool { return queued == started })
			if err != nil {
				s.config.Logger.Debug("refusing a sync request", "peer", started.requester, "reason", err)
				response = s.newEnvelope(KindRefusal, started.requestID).EncodeMessage(nil)
			}
			s.config.Network.Send(started.requester, peer.TopicSync, response)
			s.startJobs(now)
		})
	}
}

func (s *Syncer) serveParts(now time.Time, from peer.ID, header Envelope, body []byte) error {
	var query chain.PartRequest
	if err := codec.Decode(body, &query); err != nil {
		return err
	}
	s.enqueueJob(now, &job{requester: from, requestID: header.RequestID, run: func(now time.Time, done func(time.Time, []byte, error)) {
		s.chain.ServeParts(now, from, query, func(now time.Time, parts chain.PartList, err error) {
			done(now, s.newEnvelope(KindData, header.RequestID).EncodeMessage(&parts), err)
		})
	}})
	return nil
}

func (s *Syncer) serveRange(now time.Time, from peer.ID, header Envelope, body []byte) error {
	var query RangeRequest
	if err := codec.Decode(body, &query); err != nil {
		return err
	}
	s.enqueueJob(now, &job{requester: from, requestID: header.RequestID, run: func(_ time.Time, done func(time.Time, []byte, error)) {
		var response []byte
		var err error
		responseHeader := s.newEnvelope(KindData, header.RequestID)
		s.config.Executor.Go(func() {
			var data codec.Value
			if data, err = s.readRange(header.Kind, query); err == nil {
				response = responseHeader.EncodeMessage(data)
			}
		}, func(now time.Time) { done(now, response, err) })
	}})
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
		if height := s.getHeight(); height > query.FirstHeight {
			blockBytes := s.chain.EstimateBytesFrom(query.FirstHeight) + (height-query.FirstHeight)*blockOverheadBytes
			if blockBytes > max(query.Limit, s.chain.EstimateSnapshotBytes()) {
				return nil, errTooFarBehind
			}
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
