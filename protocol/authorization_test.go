package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

func TestMonthlyPeriodsStartOnTheLastDayOfAShortMonth(t *testing.T) {
	at := func(month time.Month, day, hour int) protocol.Timestamp {
		return protocol.NewTimestamp(time.Date(2027, month, day, hour, 0, 0, 0, time.UTC))
	}
	terms := protocol.AuthorizationTerms{StartsAt: at(1, 31, 12), PeriodMonths: 1}
	for index, start := range []protocol.Timestamp{at(2, 28, 12), at(3, 31, 12), at(4, 30, 12), at(5, 31, 12)} {
		require.EqualValues(t, index, terms.ComputePeriodIndex(start-1))
		require.EqualValues(t, index+1, terms.ComputePeriodIndex(start))
	}
	terms.PeriodMonths = 12
	require.EqualValues(t, []uint64{0, 0, 1}, []uint64{
		terms.ComputePeriodIndex(at(1, 1, 0)), terms.ComputePeriodIndex(at(13, 31, 11)), terms.ComputePeriodIndex(at(13, 31, 12)),
	})
}

func TestAuthorizationIDHasOneTextForm(t *testing.T) {
	id := protocol.AuthorizationID{Shard: 3, Slot: 70_000, Generation: 9, Secret: [16]byte{1, 2, 3}}
	parsed, err := protocol.ParseAuthorizationID(id.String())
	require.NoError(t, err)
	require.Equal(t, id, parsed)
	id.Generation = protocol.MaxSlotGenerations
	for _, text := range []string{"", parsed.String() + "q", protocol.Address{}.String(), id.String()} {
		_, err = protocol.ParseAuthorizationID(text)
		require.ErrorIs(t, err, protocol.ErrInvalidAuthorizationID, text)
	}
}

func TestInvalidAuthorizationsAndCapturesAreRefused(t *testing.T) {
	for name, modify := range map[string]func(*protocol.AuthorizationTerms){
		"":                      func(*protocol.AuthorizationTerms) {},
		"no key":                func(terms *protocol.AuthorizationTerms) { terms.CaptureKey = protocol.PublicKey{} },
		"no amount":             func(terms *protocol.AuthorizationTerms) { terms.Amount = 0 },
		"start after expiry":    func(terms *protocol.AuthorizationTerms) { terms.StartsAt = 9 },
		"hold with a period":    func(terms *protocol.AuthorizationTerms) { terms.IsReserved, terms.PeriodMonths = true, 1 },
		"two periods":           func(terms *protocol.AuthorizationTerms) { terms.PeriodSeconds, terms.PeriodMonths = 1, 1 },
		"mandate with a lock":   func(terms *protocol.AuthorizationTerms) { terms.HashLock[0] = 1 },
		"payee on no shard":     func(terms *protocol.AuthorizationTerms) { terms.Payees = []protocol.Address{{Shard: 2}} },
		"reference is too long": func(terms *protocol.AuthorizationTerms) { terms.Reference = make([]byte, 65) },
	} {
		terms := &protocol.AuthorizationTerms{CaptureKey: protocol.PublicKey{1}, Amount: 5, ExpiresAt: 9}
		modify(terms)
		content := protocol.NewAuthorizeOperation(terms).NewContent(protocol.NetworkID{}, protocol.Address{}, 1, 1)
		content.HasMaxFee = true
		require.Equal(t, name == "", content.Validate(protocol.NetworkID{}, 2) == nil, name)
		content.Amount++
		require.Error(t, content.Validate(protocol.NetworkID{}, 2), name)
	}
	for name, modify := range map[string]func(*protocol.Capture, *uint64){
		"":                func(*protocol.Capture, *uint64) {},
		"number 0":        func(_ *protocol.Capture, number *uint64) { *number = 0 },
		"number too high": func(_ *protocol.Capture, number *uint64) { *number = protocol.MaxCaptures + 1 },
		"no effect":       func(capture *protocol.Capture, _ *uint64) { capture.Legs = nil },
		"sum overflows":   func(capture *protocol.Capture, _ *uint64) { capture.Legs[1].Amount = protocol.MaxAmount },
		"unknown shard":   func(capture *protocol.Capture, _ *uint64) { capture.Legs[1].Recipient.Shard = 2 },
	} {
		capture := &protocol.Capture{Authorization: protocol.AuthorizationID{Generation: 1}, Legs: []protocol.CaptureLeg{{Amount: 1},
			{Amount: 1}}}
		number := uint64(1)
		modify(capture, &number)
		content := capture.NewContent(protocol.NetworkID{}, number, 0, 1)
		require.Equal(t, name == "", content.Validate(protocol.NetworkID{}, 2) == nil, name)
		order := protocol.OrderContent{Account: content.Sender, Recipient: content.Sender, Nonce: content.Nonce, Kind: content.Kind,
			Payload: content.Payload}
		require.Error(t, order.Validate(protocol.NetworkID{}, 2), "a capture is no order")
		content.Sender.KeyHash[0]++
		content.Recipient = content.Sender
		require.Error(t, content.Validate(protocol.NetworkID{}, 2), name)
	}
}

func TestRecordProofBindsItsAttachment(t *testing.T) {
	account := &protocol.Account{Attachment: []byte("attachment")}
	proof := protocol.RecordProof{AccountProof: protocol.AccountProof{
		Account: account, Link: protocol.AccountLink{AddressHash: protocol.HashValue(&account.Address)},
	}}
	header := &protocol.Header{
		Accounts: protocol.NewTree([]protocol.Hash{protocol.HashChildren(protocol.HashValue(&proof.Link), account.ComputeHash())}),
	}
	verify := func() error {
		var decoded protocol.RecordProof
		require.NoError(t, codec.Decode(codec.Encode(&proof), &decoded))
		_, err := decoded.Verify(header, account.Address)
		return err
	}
	require.NoError(t, verify())
	proof.WithholdAttachment()
	require.NoError(t, verify())
	require.NotContains(t, string(codec.Encode(&proof)), "attachment")
	proof.WithheldHash = protocol.Hash{}
	require.ErrorIs(t, verify(), protocol.ErrInvalidProof, "an attachment cannot be denied")
	account.Attachment = []byte("other")
	require.ErrorIs(t, verify(), protocol.ErrInvalidProof)
}
