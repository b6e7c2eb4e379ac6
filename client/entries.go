package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/internal/sdk/failover"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	// entryTimeout is the largest timeout for a stream's next message. Waiting reduces that timeout, each entry
	// adds timeoutPerEntry, and the proof that there are no more entries restores it. A full page of 1,024
	// entries restores it too, and a feed gets that proof each second, or after the longer
	// interval that the previous one announced.
	entryTimeout    = 4 * time.Second
	timeoutPerEntry = 4 * time.Millisecond
	entryRetryDelay = 500 * time.Millisecond
	// maxFailedRounds ends a statement after this many rounds over all gateways without a new entry.
	maxFailedRounds = 3
	// A round in which no gateway was fast enough, and one was reading the archive, does not count. It doubles entryTimeout and
	// quadruples timeoutPerEntry, up to maxSlowRounds times. So a slow gateway is tolerated only if there is no faster one.
	maxSlowRounds = 6
)

var (
	errEntriesEnded = fmt.Errorf("%w: the stream ended early", lightclient.ErrIncomplete)
	errEntryGap     = errors.New("the retention of every gateway has deleted the next entry")
)

// entryReader reads the entries of one account without a gap, across any number of gateways.
type entryReader struct {
	account     *Account
	start, end  protocol.Timestamp // Hints for the gateway, or 0.
	feed        *feedState         // Nil unless the reader follows the account.
	endsAtGap   bool               // The reader ends with errEntryGap if every gateway has deleted the next entry.
	handleEntry func(*protocol.Receipt) (isDone bool, err error)

	sequence     uint64 // Of the last handled entry.
	messageCount int    // Of verified messages.
	slowRounds   int
	hasHeartbeat bool // In the current stream.
	isDone       bool
	result       error // Of handleEntry, once isDone.
}

func (r *entryReader) readEntries(ctx context.Context) error {
	client, shard := r.account.client, r.account.config.Address.Shard
	if _, err := client.verifier.GetCheckpoint(shard); err != nil {
		return err
	}
	for failedRounds, silentRounds := 1, 0; ; failedRounds++ {
		gateways, initialMessageCount := client.gateways.Load(), r.messageCount
		round, err := r.runRound(ctx, gateways, entryTimeout<<max(r.slowRounds, min(failedRounds-1, silentRounds, maxFailedRounds)))
		if r.isDone || err != nil {
			return err
		}
		if silentRounds++; round.hasStaleProof {
			silentRounds = 0
		}
		switch err = errors.Join(round.errs...); {
		case client.gateways.Load() != gateways:
			failedRounds = 0
			continue
		case round.expiredCount == max(1, round.sourceCount):
			return errEntryGap
		case round.isSlow && r.slowRounds < maxSlowRounds:
			failedRounds, r.slowRounds = 0, r.slowRounds+1
		case r.messageCount > initialMessageCount || len(round.errs) < round.sourceCount:
			failedRounds = 0 // A stream that worked may end with a refusal, because its token expired.
		case round.isRefused || (r.feed == nil && failedRounds >= maxFailedRounds):
			return client.explainError(err)
		case r.feed != nil:
			r.feed.reportStatus(client.explainError(err))
		}
		if !failover.Sleep(ctx, failover.AddJitter(max(entryRetryDelay, failover.FindRetryAfter(err)))) {
			return context.Cause(ctx)
		}
	}
}

// entryRound is the result of one stream from each gateway.
type entryRound struct {
	errs                      []error
	sourceCount, expiredCount int
	isRefused                 bool // No error permits a retry.
	hasStaleProof             bool // A gateway has sent one in time, so the link is fast enough.
	isSlow                    bool // A stream has timed out while its gateway was reading the archive.
}

// runRound ends early if the reader is done, or the client's gateways change. Its error ends the reader.
func (r *entryReader) runRound(ctx context.Context, gateways *gatewaySet, firstTimeout time.Duration) (entryRound, error) {
	client, sources := r.account.client, listSources(gateways.byShard[r.account.config.Address.Shard])
	round := entryRound{sourceCount: len(sources), isRefused: true}
	for _, source := range r.feed.orderSources(sources) {
		err := r.readStream(ctx, source, firstTimeout)
		switch _, isHalted := errors.AsType[*lightclient.ConflictError](err); {
		case r.isDone:
			return round, r.result
		case isHalted:
			return round, err
		case ctx.Err() != nil:
			return round, context.Cause(ctx)
		case errors.Is(err, errLongProofInterval):
			continue
		}
		if round.errs = append(round.errs, fmt.Errorf("%s: %w", source, err)); r.endsAtGap && isHistoryExpired(err) {
			round.expiredCount++
			continue
		}
		source.GetHealth().RecordFailure(time.Now(), err)
		refusal, isRefusal := errors.AsType[*RefusalError](err)
		round.isRefused = round.isRefused && isRefusal && refusal.RetryAfter == 0
		_, isStale := errors.AsType[*lightclient.StaleError](err)
		round.hasStaleProof = round.hasStaleProof || isStale
		round.isSlow = round.isSlow || (r.hasHeartbeat && errors.Is(err, errNoProgress))
		if len(round.errs) >= min(searchOperatorCount, len(sources)) {
			client.discovery.SearchGateways(ctx)
		}
		if client.gateways.Load() != gateways {
			break
		}
	}
	return round, nil
}

// readStream returns nil only if the reader is done. firstTimeout bounds the wait for the first message. It doubles after
// each round in which all gateways failed without a stale proof, because a slow link can exceed entryTimeout.
func (r *entryReader) readStream(ctx context.Context, source *lightclient.Gateway, firstTimeout time.Duration) error {
	token, err := r.issueToken(ctx)
	if err != nil {
		r.isDone, r.result = true, err
		return nil
	}
	streamCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	deadline := time.Now().Add(firstTimeout)
	watchdog := time.AfterFunc(firstTimeout, func() { cancel(errNoProgress) })
	defer watchdog.Stop()
	request := &api.StreamEntriesRequest{
		Token:          codec.Encode(token),
		AfterSequence:  r.sequence,
		EndTimeUs:      int64(r.end),
		SendHeartbeats: true,
	}
	r.hasHeartbeat = false
	if r.feed != nil {
		request.Follow, request.MaxProofIntervalMs = true, uint32(maxProofInterval.Milliseconds())
		r.feed.startStream(source)
	}
	if r.sequence == 0 {
		request.StartTimeUs = int64(r.start)
	}
	for message, err := range listMessages[*api.StreamEntriesResponse](getService(source).StreamEntries(streamCtx, request)) {
		if err != nil {
			return errors.Join(context.Cause(streamCtx), err)
		}
		if len(message.GetReceiptProof())+len(message.GetReceipts())+len(message.GetAccountView()) == 0 {
			r.hasHeartbeat = true // It proves nothing, so it extends no timeout.
			continue
		}
		watchdog.Stop() // A slow handleEntry is not the gateway's failure.
		timeout := time.Until(deadline) + time.Duration(len(message.GetReceipts())+1)*timeoutPerEntry<<(2*r.slowRounds)
		timeout = min(timeout, entryTimeout<<r.slowRounds)
		if r.feed != nil && len(message.GetReceiptProof())+len(message.GetReceipts()) == 0 {
			if timeout, err = r.handleIdleProof(ctx, source, message); err == nil {
				r.slowRounds, r.hasHeartbeat = 0, false
			}
		} else if err = r.handleMessage(ctx, source, message); err == nil {
			r.messageCount++
		}
		if err != nil || r.isDone {
			cancel(nil)
			return err
		}
		deadline = time.Now().Add(timeout)
		watchdog.Reset(timeout)
	}
	return errEntriesEnded
}

// verifyMessage returns the entries of a message.
func (r *entryReader) verifyMessage(
	ctx context.Context, source *lightclient.Gateway, message *api.StreamEntriesResponse,
) ([]protocol.Receipt, error) {
	client, address := r.account.client, r.account.config.Address
	if len(message.GetReceiptProof()) > 0 {
		proof, err := client.verifyReceipts(ctx, source, message.GetReceiptProof())
		if err != nil {
			return nil, err
		}
		return lightclient.VerifyEntries(address, message.GetReceipts(), &proof.Receipts[0])
	}
	view := &protocol.AccountView{}
	switch err := codec.Decode(message.GetAccountView(), view); {
	case err != nil:
		return nil, err
	case len(message.GetReceipts()) != 1:
		return nil, errEntriesEnded
	}
	if err := client.verifier.VerifyHeader(ctx, source, &view.Header); err != nil {
		return nil, err
	}
	newest, err := lightclient.VerifyNewestEntry(view, address, message.GetReceipts()[0])
	if err != nil {
		return nil, err
	}
	return []protocol.Receipt{*newest}, nil
}

func (r *entryReader) handleMessage(ctx context.Context, source *lightclient.Gateway, message *api.StreamEntriesResponse) error {
	entries, err := r.verifyMessage(ctx, source, message)
	if len(entries) == 0 {
		return err
	}
	// An entry before the period's start proves that nothing which it skips belongs to the period.
	if first := &entries[0]; first.Sequence != r.sequence+1 && (r.sequence > 0 || first.Time >= r.start) {
		return fmt.Errorf("%w: sequence %d follows %d", lightclient.ErrIncomplete, first.Sequence, r.sequence)
	}
	for index := 0; index < len(entries) && !r.isDone; index++ {
		r.sequence = entries[index].Sequence
		r.isDone, r.result = r.handleEntry(&entries[index])
		r.isDone = r.isDone || r.result != nil
	}
	return nil
}
