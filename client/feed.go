package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// maxProofInterval is the longest silence that a feed permits. It is below the 60 s after which reverse proxies end a response.
	maxProofInterval = 55 * time.Second
	// proofIntervalFactor is how much longer a gateway's interval may be than that of the previous gateway. So a single
	// gateway cannot gain time to withhold an entry by claiming to hold many feeds.
	proofIntervalFactor = 2
)

// Conditions that FeedCallbacks.OnStatus reports.
var (
	// ErrShardStalled means that no gateway proves a recent block. It wraps a *lightclient.StaleError.
	ErrShardStalled = errors.New("the shard has stalled, or no gateway follows it")
	// ErrFeedUnavailable wraps each gateway's error, such as the *RefusalError of one that holds too many feeds, or the Signer's.
	ErrFeedUnavailable = errors.New("no gateway serves the feed")
)

var errLongProofInterval = errors.New("the gateway announces a longer interval between proofs than the previous one")

// FeedCallbacks receive a feed. They run on the goroutine that calls FollowFeed.
type FeedCallbacks struct {
	// OnEntry receives each verified entry. Its error ends the feed.
	OnEntry func(*protocol.Receipt) error
	// OnStatus, if it is not nil, receives ErrShardStalled or ErrFeedUnavailable when that condition begins, and nil when a
	// recent proof ends it. Without such a condition, a silent feed means that the account has no new entry.
	OnStatus func(condition error)
}

// FollowEntries is FollowFeed with visitEntry as OnEntry, and without OnStatus.
func (a *Account) FollowEntries(ctx context.Context, afterSequence uint64, visitEntry func(*protocol.Receipt) error) error {
	return a.FollowFeed(ctx, afterSequence, FeedCallbacks{OnEntry: visitEntry})
}

// FollowFeed delivers each verified entry after the sequence number afterSequence, in order
// and without a gap, and waits for new ones. To resume, store the Sequence of the last handled entry.
// It outlasts failing gateways, a stalled shard and a Signer that restarts, and returns when ctx ends, OnEntry fails, every
// gateway refuses for good, or the client halts.
func (a *Account) FollowFeed(ctx context.Context, afterSequence uint64, callbacks FeedCallbacks) error {
	feed := &feedState{onStatus: callbacks.OnStatus, interval: api.HeartbeatInterval}
	if afterSequence > 0 {
		if err := a.awaitSequence(ctx, afterSequence, feed); err != nil {
			return err
		}
	}
	reader := &entryReader{
		account:  a,
		sequence: afterSequence,
		feed:     feed,
		handleEntry: func(entry *protocol.Receipt) (bool, error) {
			return false, callbacks.OnEntry(entry)
		},
	}
	return a.readWithToken(func() error { return reader.readEntries(ctx) })
}

// awaitSequence repeats CheckSequence while gateways fail or are stale, and reports that to feed.
func (a *Account) awaitSequence(ctx context.Context, sequence uint64, feed *feedState) error {
	for {
		err := a.CheckSequence(ctx, sequence)
		_, isStale := errors.AsType[*lightclient.StaleError](err)
		transientErrors := []error{lightclient.ErrBehind, lightclient.ErrUnconfirmed, lightclient.ErrRetired}
		if !isStale && !IsOutage(err) &&
			!slices.ContainsFunc(transientErrors, func(transient error) bool { return errors.Is(err, transient) }) {
			return err
		}
		if cause := cmp.Or(context.Cause(ctx), context.Cause(a.client.ctx)); cause != nil {
			return cause
		}
		if feed.reportStatus(err); !failover.Sleep(ctx, failover.AddJitter(api.HeartbeatInterval)) {
			return context.Cause(ctx)
		}
	}
}

// issueToken retries once a feed has had a token, and reports the failures to it. A token needs the Signer, and under a wrong
// clock also a gateway.
func (r *entryReader) issueToken(ctx context.Context) (*protocol.ReadToken, error) {
	for {
		token, err := r.account.IssueToken(ctx, protocol.ScopeHistory)
		if err == nil || r.feed == nil || r.feed.source == nil || r.account.client.ctx.Err() != nil {
			return token, err
		}
		if _, isHalted := errors.AsType[*lightclient.ConflictError](err); isHalted {
			return nil, err
		}
		if r.feed.reportStatus(err); !failover.Sleep(ctx, failover.AddJitter(api.HeartbeatInterval)) {
			return nil, context.Cause(ctx)
		}
	}
}

// feedState is what an entryReader keeps about the proofs of an idle account.
type feedState struct {
	onStatus  func(error)
	condition error // ErrShardStalled, ErrFeedUnavailable or nil.

	source *lightclient.Gateway // Of the newest stream.
	// interval is the newest announced one, and previousInterval its value when the stream began.
	interval, previousInterval time.Duration
	staleProofCount            int // Of the newest stream.
}

// orderSources returns the order of one round, in which the gateway of the previous stream comes last. f can be nil.
func (f *feedState) orderSources(sources []*lightclient.Gateway) []*lightclient.Gateway {
	ordered := failover.OrderEndpoints(sources)
	if f != nil && len(ordered) > 0 && ordered[0] == f.source {
		return slices.Concat(ordered[1:], ordered[:1])
	}
	return ordered
}

func (f *feedState) startStream(source *lightclient.Gateway) {
	f.source, f.previousInterval, f.staleProofCount = source, f.interval, 0
}

// reportStatus records the errors of a round in which every gateway failed, or nil for a recent proof.
func (f *feedState) reportStatus(err error) {
	var condition error
	if stale, isStale := errors.AsType[*lightclient.StaleError](err); isStale {
		clockErr, _ := errors.AsType[*ClockError](err)
		if condition, err = ErrShardStalled, stale; clockErr != nil {
			stale.ClockErr = clockErr
		}
	} else if err != nil {
		condition = ErrFeedUnavailable
	}
	if errors.Is(condition, f.condition) {
		return
	}
	if f.condition = condition; condition != nil {
		err = fmt.Errorf("%w: %w", condition, err)
	}
	if f.onStatus != nil {
		f.onStatus(err)
	}
}

// handleIdleProof verifies that the account has no further entry, and returns the timeout for the stream's next message.
func (r *entryReader) handleIdleProof(
	ctx context.Context, source *lightclient.Gateway, message *api.StreamEntriesResponse,
) (timeout time.Duration, err error) {
	client, address, feed, view := r.account.client, r.account.config.Address, r.feed, &protocol.AccountView{}
	if err := codec.Decode(message.GetAccountView(), view); err != nil {
		return 0, err
	}
	err = client.verifier.VerifyEntryCount(ctx, source, view, address, r.sequence)
	switch _, isStale := errors.AsType[*lightclient.StaleError](err); {
	case err == nil:
		r.messageCount++
		feed.reportStatus(nil)
	case isStale && errors.Is(feed.condition, ErrShardStalled) && feed.staleProofCount == 0:
		feed.staleProofCount++ // All gateways are stale, so the feed waits for one interval at each instead of polling them.
	default:
		return 0, err
	}
	feed.interval = min(max(time.Duration(message.GetProofIntervalMs())*time.Millisecond, api.HeartbeatInterval), maxProofInterval)
	if feed.interval > proofIntervalFactor*feed.previousInterval && len(client.getConnections(address.Shard)) > 1 {
		return 0, errLongProofInterval
	}
	return entryTimeout + feed.interval - api.HeartbeatInterval, nil
}
