package client

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// errNoRecords is the response of a gateway whose release has no authorizations.
var errNoRecords = errors.New("the gateway does not prove authorizations")

// recordRead adds a query to the reads of an account under one context. Its response is then as recent, and as firmly bound to the
// checkpoint, as a balance.
type recordRead struct {
	query      protocol.RecordQuery
	isOptional bool
	byHeader   sync.Map // Of *protocol.Records that are verified against a header, which itself need not be valid.
}

type recordReadKey struct{}

// findRecordRead returns nil for an ordinary read.
func findRecordRead(ctx context.Context) *recordRead {
	read, _ := ctx.Value(recordReadKey{}).(*recordRead)
	return read
}

func (r *recordRead) encodeQuery() []byte {
	if r == nil {
		return nil
	}
	return codec.Encode(&r.query)
}

// acceptProofs verifies the response of one gateway.
func (r *recordRead) acceptProofs(header *protocol.Header, reader protocol.Address, encoded []byte) error {
	if r == nil || (len(encoded) == 0 && r.isOptional) {
		return nil
	} else if len(encoded) == 0 {
		return errNoRecords
	}
	var proofs protocol.RecordProofs
	if err := codec.Decode(encoded, &proofs); err != nil {
		return err
	}
	records, err := r.query.Verify(header, reader, proofs)
	if err == nil {
		r.byHeader.Store(*header, records)
	}
	return err
}

// run returns the results of readBalance, and the records under the header of its balance, even a stale one.
func (r *recordRead) run(ctx context.Context, readBalance func(context.Context) (*Balance, error)) (*Balance, *protocol.Records, error) {
	balance, err := readBalance(context.WithValue(ctx, recordReadKey{}, r))
	if verified, _ := acceptStale(balance, err); verified != nil {
		if records, isFound := r.byHeader.Load(verified.Header); isFound {
			return balance, records.(*protocol.Records), err
		}
	}
	if err == nil && !r.isOptional {
		err = errNoRecords
	}
	return balance, nil, err
}

// Reserved sums up the open authorizations of a payer.
type Reserved struct {
	Amount             uint64 // In holds. It is not part of the balance.
	AuthorizationCount int    // Holds and mandates.
}

// GetBalanceAndReserved is GetBalance with what the same block reserves, also beside the error of a stale balance. That is nil if
// the gateway's release has no authorizations.
func (a *Account) GetBalanceAndReserved(ctx context.Context) (*Balance, *Reserved, error) {
	balance, records, err := (&recordRead{isOptional: true}).run(ctx, a.GetBalance)
	if records == nil {
		return balance, nil, err
	}
	return balance, &Reserved{Amount: records.Reserve.GetHeldAmount(), AuthorizationCount: records.Reserve.CountSlots()}, err
}

// AuthorizationStatus is the state of an authorization.
type AuthorizationStatus string

// Authorization statuses.
const (
	AuthorizationOpen AuthorizationStatus = "open"
	// AuthorizationExpired permits no capture, and one of the next blocks closes it.
	AuthorizationExpired AuthorizationStatus = "expired"
	// AuthorizationClosed is final. The ledger keeps nothing of a closed authorization but its receipts.
	AuthorizationClosed AuthorizationStatus = "closed"
)

// Authorization is the verified state of an authorization, as one account sees it.
type Authorization struct {
	protocol.AuthorizationState
	Status    AuthorizationStatus
	Time      protocol.Timestamp // Of the block that proves it.
	Remaining uint64             // What captures can take at Time, at most.
	// Guaranteed is Remaining if the account can collect that until the expiry: it is a hold without a hash lock that has started, names
	// the account's key, and permits the account as a payee, and its payer is not frozen. Otherwise it is 0. Only a later freeze of the
	// payer overrides the guarantee.
	Guaranteed uint64
}

func (a *Account) describeAuthorization(state protocol.AuthorizationState, blockTime protocol.Timestamp) *Authorization {
	described, record := &Authorization{AuthorizationState: state, Status: AuthorizationClosed, Time: blockTime}, state.Record
	switch {
	case record == nil:
	case blockTime > record.ExpiresAt:
		described.Status = AuthorizationExpired
	default:
		described.Status, described.Remaining = AuthorizationOpen, record.ComputeRemaining(blockTime)
		if record.IsReserved && record.HashLock.IsZero() && record.StartsAt <= blockTime && !record.IsPayerFrozen &&
			record.CaptureKey == a.config.Signer.PublicKey() && record.PermitsPayee(a.config.Address) {
			described.Guaranteed = described.Remaining
		}
	}
	return described
}

// GetAuthorization returns the current state of any authorization, on any shard. Before delivering, a payee checks Guaranteed, the
// expiry, and that the reference names its order. The error wraps ErrNotFound if the ID names none.
func (a *Account) GetAuthorization(ctx context.Context, id protocol.AuthorizationID) (*Authorization, error) {
	return a.readAuthorization(ctx, id, 0)
}

// readAuthorization is GetAuthorization. It reports fewer than minCaptureCount captures only from a block that follows the call.
func (a *Account) readAuthorization(ctx context.Context, id protocol.AuthorizationID, minCaptureCount uint64) (*Authorization, error) {
	if err := id.Shard.Validate(len(a.client.shards)); err != nil {
		return nil, fmt.Errorf("%w: %w", protocol.ErrInvalidAuthorizationID, err)
	}
	reader, read := a.client.openAnonymousAccount(id.Shard), &recordRead{query: protocol.RecordQuery{Authorization: &id}}
	// The payer may have had its result from a gateway that is further ahead.
	for attempt, readBalance := range []func(context.Context) (*Balance, error){reader.GetBalance, reader.AwaitBalance} {
		balance, records, err := read.run(ctx, readBalance)
		if errors.Is(err, protocol.ErrAuthorizationWithheld) && ctx.Err() == nil && !IsOutage(err) {
			break
		} else if err != nil {
			return nil, err
		}
		if state := records.Authorizations[0]; state.IsClosed ||
			(state.Record != nil && (attempt > 0 || state.CaptureCount >= minCaptureCount)) {
			return a.describeAuthorization(state, balance.Header.Time), nil
		}
	}
	return nil, fmt.Errorf("authorization %s: %w", id, ErrNotFound)
}

// openAnonymousAccount returns an account of shard that does not exist. Gateways prove their newest header to it as to any other.
func (c *Client) openAnonymousAccount(shard protocol.ShardID) *Account {
	key := protocol.GeneratePrivateKey()
	return c.OpenAccount(AccountConfig{Address: protocol.NewAddress(shard, key.PublicKey()), Signer: NewKeySigner(key)})
}

// ListAuthorizations returns those that the account has given. It has each one that is open throughout the call.
func (a *Account) ListAuthorizations(ctx context.Context) (authorizations []*Authorization, _ error) {
	readBalance := func(ctx context.Context) (balance *Balance, err error) {
		err = a.readWithToken(func() error {
			token, err := a.IssueToken(ctx, protocol.ScopeHistory)
			if err == nil {
				balance, err = a.client.GetBalance(ctx, token)
			}
			return err
		})
		return balance, err
	}
	for query := (protocol.RecordQuery{ListsAuthorizations: true}); ; {
		balance, records, err := (&recordRead{query: query}).run(ctx, readBalance)
		if err != nil {
			return nil, err
		}
		for _, state := range records.Authorizations {
			authorizations, query.FirstSlot = append(authorizations, a.describeAuthorization(state, balance.Header.Time)),
				uint64(state.ID.Slot)+1
		}
		if len(records.Authorizations) < protocol.MaxListedAuthorizations {
			return authorizations, nil
		}
	}
}
