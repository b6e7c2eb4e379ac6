package protocol

import (
	"fmt"

	"github.com/nalora/nalora/protocol/codec"
)

// MaxListedAuthorizations bounds the authorizations in the response to one RecordQuery.
const MaxListedAuthorizations = 16

// RecordQuery accompanies the read of an account, and asks for proofs of authorizations under the same header.
type RecordQuery struct {
	// Authorization selects that one, whichever account is read. If it is nil, the query is for the account's Reserve.
	Authorization *AuthorizationID
	// ListsAuthorizations adds to the Reserve its first authorizations from FirstSlot on. It needs ScopeHistory.
	ListsAuthorizations bool
	FirstSlot           uint64
}

// Code implements codec.Value.
func (q *RecordQuery) Code(c *codec.Codec) {
	codec.Optional(c, &q.Authorization, (*AuthorizationID).Code)
	c.Bool(&q.ListsAuthorizations)
	if c.Varint(&q.FirstSlot); q.FirstSlot>>32 != 0 {
		c.Failf("first slot %d exceeds 32 bits", q.FirstSlot)
	}
}

// RecordProofs is the response to a RecordQuery.
type RecordProofs []RecordProof

// Code implements codec.Value.
func (p *RecordProofs) Code(c *codec.Codec) {
	codec.List(c, (*[]RecordProof)(p), 1+MaxListedAuthorizations, (*RecordProof).Code)
}

func (q *RecordQuery) listSlots(reserve Reserve) (slots []uint32) {
	position := reserve.FindPosition(uint32(q.FirstSlot))
	for ; q.ListsAuthorizations && position < reserve.CountSlots() && len(slots) < MaxListedAuthorizations; position++ {
		slots = append(slots, reserve.GetSlot(position))
	}
	return slots
}

// Prove returns the response for the account of reader. It withholds the authorization in a slot unless that is the requested one.
func (q *RecordQuery) Prove(reader Address, proveAccount func(Address) AccountProof) RecordProofs {
	if id := q.Authorization; id != nil {
		proof := RecordProof{AccountProof: proveAccount(ComputeSlotAddress(reader.Shard, id.Slot))}
		if state := newSlotState(id.Slot, proof.Account); state.Record == nil || state.ID != *id {
			proof.WithholdAttachment()
		}
		return RecordProofs{proof}
	}
	proofs := RecordProofs{{AccountProof: proveAccount(ComputeReserveAddress(reader))}}
	if account := proofs[0].Account; account != nil {
		for _, slot := range q.listSlots(account.Attachment) {
			proofs = append(proofs, RecordProof{AccountProof: proveAccount(ComputeSlotAddress(reader.Shard, slot))})
		}
	}
	return proofs
}

// AuthorizationState is what one header proves about an authorization. With neither Record nor IsClosed, it has not been created.
type AuthorizationState struct {
	ID           AuthorizationID
	Record       *Authorization // Nil unless it is open.
	CaptureCount uint64         // Only with Record.
	IsClosed     bool           // No further capture can ever execute.
}

func newSlotState(slot uint32, account *Account) (state AuthorizationState) {
	if account != nil {
		if state.Record = DecodeAuthorization(account.Attachment); state.Record != nil {
			state.ID = NewAuthorizationID(account.Address.Shard, slot, account.Nonces.Highest, state.Record.TransactionID)
			state.CaptureCount = account.Nonces.Highest - state.ID.GetNonce(0)
		}
	}
	return state
}

// Records is the verified response to a RecordQuery.
type Records struct {
	Reserve        Reserve
	Authorizations []AuthorizationState
}

// ErrAuthorizationWithheld means that a slot holds an authorization of the requested generation, and that the proof lacks it.
// Either the ID has a wrong secret, or the gateway lies.
var ErrAuthorizationWithheld = fmt.Errorf("%w: the gateway knows no authorization with this ID", ErrInvalidProof)

// Verify checks proofs, the response for the account of reader, against header.
func (q *RecordQuery) Verify(header *Header, reader Address, proofs RecordProofs) (*Records, error) {
	if len(proofs) == 0 {
		return nil, fmt.Errorf("%w: the response has no proof of a record", ErrInvalidProof)
	}
	if id := q.Authorization; id != nil {
		state, err := verifySlot(header, *id, &proofs[0])
		return &Records{Authorizations: []AuthorizationState{state}}, err
	}
	records := new(Records)
	// The embedded proof fails if the attachment is withheld.
	if account, err := proofs[0].AccountProof.Verify(header, ComputeReserveAddress(reader)); err != nil {
		return nil, err
	} else if account != nil {
		records.Reserve = account.Attachment
	}
	slots := q.listSlots(records.Reserve)
	if len(proofs) != 1+len(slots) {
		return nil, fmt.Errorf("%w: the response has %d authorizations, expected %d", ErrInvalidProof, len(proofs)-1, len(slots))
	}
	for position, slot := range slots {
		account, err := proofs[1+position].AccountProof.Verify(header, ComputeSlotAddress(reader.Shard, slot))
		if err != nil {
			return nil, err
		}
		state := newSlotState(slot, account)
		if state.Record == nil {
			return nil, fmt.Errorf("%w: slot %d of the reserve is empty", ErrInvalidProof, slot)
		}
		records.Authorizations = append(records.Authorizations, state)
	}
	return records, nil
}

func verifySlot(header *Header, id AuthorizationID, proof *RecordProof) (AuthorizationState, error) {
	account, err := proof.Verify(header, id.ComputeAddress())
	if err != nil || account == nil {
		return AuthorizationState{ID: id}, err
	}
	switch state, highest := newSlotState(id.Slot, account), account.Nonces.Highest; {
	case state.Record != nil && state.ID == id:
		return state, nil
	case highest >= id.GetClosingNonce():
		return AuthorizationState{ID: id, IsClosed: true}, nil
	case highest >= id.GetNonce(0) && !proof.WithheldHash.IsZero():
		return AuthorizationState{ID: id}, ErrAuthorizationWithheld
	}
	return AuthorizationState{ID: id}, nil
}
