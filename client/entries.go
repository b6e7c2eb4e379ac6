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
	isDone       bool
	result       error // Of handleEntry, once isDone.
}

func (r *entryReader) readEntries(ctx context.Context) error {
	client, shard := r.account.client, r.account.config.Address.Shard
	if _, err := client.verifier.GetCheckpoint(shard); err != nil {
		return err
	}
	for failedRounds := 1; ; failedRounds++ {
		gateways := client.gateways.Load()
		sources := listSources(gateways.byShard[shard])
		var errs []error
		isRefused, expiredCount, initialMessageCount := true, 0, r.messageCount
		for _, source := range r.feed.orderSources(sources) {
			err := r.readStream(ctx, source, entryTimeout<<min(failedRounds-1, maxFailedRounds))
			switch _, isHalted := errors.AsType[*lightclient.ConflictError](err); {
			case r.isDone:
				return r.result
			case isHalted:
				return err
			case ctx.Err() != nil:
				return context.Cause(ctx)
			case r.endsAtGap && isHistoryExpired(err):
				expiredCount, errs = expiredCount+1, append(errs, fmt.Errorf("%s: %w", source, err))
				continue
			case errors.Is(err, errLongProofInterval):
				continue
			}
			source.GetHealth().RecordFailure(time.Now(), err)
			refusal, isRefusal := errors.AsType[*RefusalError](err)
			isRefused = isRefused && isRefusal && refusal.RetryAfter == 0
			errs = append(errs, fmt.Errorf("%s: %w", source, err))
			if len(errs) >= min(searchOperatorCount, len(sources)) {
				client.discovery.SearchGateways(ctx)
			}
			if client.gateways.Load() != gateways {
				break
			}
		}
		if client.gateways.Load() != gateways {
			failedRounds = 0
			continue
		}
		if expiredCount > 0 && expiredCount == len(sources) {
			return errEntryGap
		}
		// A stream that worked may end with a refusal, because its token expired.
		err := errors.Join(errs...)
		if r.messageCount > initialMessageCount || len(errs) < len(sources) {
			failedRounds, isRefused = 0, false
		} else if r.feed != nil && !isRefused {
			r.feed.reportStatus(client.explainError(err))
		}
		if isRefused || (r.feed == nil && failedRounds >= maxFailedRounds) {
			return r.account.client.explainError(err)
		}
		if !failover.Sleep(ctx, failover.AddJitter(max(entryRetryDelay, failover.FindRetryAfter(err)))) {
			return context.Cause(ctx)
		}
	}
}

// readStream returns nil only if the reader is done. firstTimeout bounds the wait for the first message. It doubles after
// each round in which all gateways failed, because a connection can take longer than entryTimeout on a slow link.
func (r *entryReader) readStream(ctx context.Context, source *lightclient.Gateway, firstTimeout time.Duration) error {
	token, err := r.account.IssueToken(ctx, protocol.ScopeHistory)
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
		Token:         codec.Encode(token),
		AfterSequence: r.sequence,
		EndTimeUs:     int64(r.end),
	}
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
		watchdog.Stop() // A slow handleEntry is not the gateway's failure.
		timeout := time.Until(deadline) + time.Duration(len(message.GetReceipts())+1)*timeoutPerEntry
		timeout = min(timeout, entryTimeout)
		if r.feed != nil && len(message.GetReceiptProof())+len(message.GetReceipts()) == 0 {
			timeout, err = r.handleIdleProof(ctx, source, message)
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
