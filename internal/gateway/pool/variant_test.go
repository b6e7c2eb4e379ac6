package pool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/gateway/subscription"
	"github.com/nalora/nalora/protocol"
)

// signPayment returns a signing of the payment with key that expires after validity.
func (f *fixture) signPayment(key byte, validity time.Duration, signer *protocol.PrivateKey) *protocol.Transaction {
	content := newContent(1, 0)
	content.HasMaxFee, content.PaymentKey, content.ValidUntil = true, protocol.PaymentKey{key}, protocol.NewTimestamp(f.now).Add(validity)
	return content.Sign(signer)
}

func (f *fixture) listReceivedIDs() (ids []protocol.Hash) {
	for _, batch := range f.received {
		for _, transaction := range batch.Transactions {
			ids = append(ids, transaction.ID)
		}
	}
	return ids
}

func TestSigningsOfOnePaymentShareOneReceiptAndTheShardSeesOne(t *testing.T) {
	f := newFixture(t)
	first, otherPayment := f.signPayment(1, time.Hour, signingKey), f.signPayment(2, time.Hour, signingKey)
	targets := []*subscription.Subscription{f.submit(first), f.submit(f.signPayment(1, 2*time.Hour, signingKey))}
	f.submit(otherPayment)
	f.advanceTime(0)
	targets = append(targets, f.submit(f.signPayment(1, 3*time.Hour, signingKey)))
	f.advanceTime(batchTimeout)
	require.Equal(t, []protocol.Hash{first.ID, otherPayment.ID}, f.listReceivedIDs())
	block := f.commitBlock(2)
	var outcomes []subscription.Outcome
	for _, target := range targets {
		received := target.TakeOutcomes()
		require.Len(t, received, 1)
		outcomes = append(outcomes, received...)
	}
	repeated := subscription.Outcome{Block: block, IsRepeated: true}
	require.ElementsMatch(t, []subscription.Outcome{{Block: block}, repeated, repeated}, outcomes)
	require.Empty(t, slices.Collect(f.entries.listEntries))
}

// Each outcome that is not repeated raises the share of its client's address.
func TestOneFeeEarnsOneOfManyRequestsAResult(t *testing.T) {
	f := newFixture(t)
	payment := f.signPayment(1, time.Hour, signingKey)
	f.submit(payment).Close()
	var targets []*subscription.Subscription
	for range 100 {
		targets = append(targets, f.submit(payment))
	}
	f.advanceTime(0)
	block := f.commitBlock(1)
	for index, target := range targets {
		require.Equal(t, []subscription.Outcome{{Block: block, IsRepeated: index > 0}}, target.TakeOutcomes())
	}
}

func TestNextSigningReplacesOneThatTheShardSkips(t *testing.T) {
	f := newFixture(t)
	valid := f.signPayment(1, time.Hour, signingKey)
	expiring := f.submit(f.signPayment(1, time.Millisecond, signingKey), f.signPayment(1, 2*time.Millisecond, signingKey))
	target := f.submit(valid)
	f.advanceTime(0)
	f.advanceTime(batchTimeout)
	require.Empty(t, f.commitBlock(1).Receipts)
	require.Equal(t, []subscription.Outcome{{Err: errExpired}, {Index: 1, Err: errExpired}}, expiring.TakeOutcomes())
	f.advanceTime(batchTimeout)
	require.Equal(t, []protocol.Hash{valid.ID}, f.listReceivedIDs())
	require.Equal(t, []subscription.Outcome{{Block: f.commitBlock(1)}}, target.TakeOutcomes())
}

func TestSigningIsNotSentIfItsPaymentExecutesDuringItsSignatureCheck(t *testing.T) {
	f := newFixture(t)
	f.submit(f.signPayment(1, time.Hour, signingKey))
	f.advanceTime(0)
	late := f.submit(f.signPayment(1, 2*time.Hour, signingKey))
	f.commitBlock(1)
	f.advanceTime(batchTimeout)
	require.Empty(t, f.messages)
	require.Equal(t, []subscription.Outcome{{Err: ErrConsumed}}, late.TakeOutcomes())
}

func TestKeyThatWasRevokedAfterAdmissionGetsNoOtherReceipt(t *testing.T) {
	f, revokedKey := newFixture(t), protocol.NewPrivateKey([32]byte{2})
	f.submit(f.signPayment(1, time.Hour, signingKey))
	revoked := f.submit(f.signPayment(1, time.Hour, revokedKey))
	f.advanceTime(0)
	f.revokedKey = revokedKey.PublicKey()
	f.commitBlock(1)
	require.Equal(t, []subscription.Outcome{{Err: ErrConsumed}}, revoked.TakeOutcomes())
}

// Anyone can name a sender and guess its nonce, and a forgery holds its reservation until its signature is checked.
func TestForgeriesDoNotUseUpTheLimitsOfTheirSender(t *testing.T) {
	for name, test := range map[string]struct{ forgeryCount, nonceStep int }{"variants": {maxVariants, 0}, "share": {capacity / 2, 1}} {
		t.Run(name, func(t *testing.T) {
			f, forgeries := newFixture(t), make([]*protocol.Transaction, test.forgeryCount)
			for index := range forgeries {
				content := newContent(1, uint64(1+index*test.nonceStep))
				content.Key, content.Amount = signingKey.PublicKey(), uint64(2+index)
				forgeries[index] = content.AttachSignature(protocol.Signature{})
			}
			f.submit(forgeries...)
			target := f.submit(newContent(1, 1).Sign(signingKey))
			f.advanceTime(0)
			require.Equal(t, []subscription.Outcome{{Block: f.commitBlock(1)}}, target.TakeOutcomes())
			require.Zero(t, f.GetStats().Size)
			require.Zero(t, f.senders.buckets)
		})
	}
}

func TestVerifiedVariantsStayWithinTheirLimit(t *testing.T) {
	f, signings := newFixture(t), make([]*protocol.Transaction, maxVariants+1)
	for index := range signings {
		signings[index] = f.signPayment(1, time.Duration(index+1)*time.Hour, signingKey)
	}
	target := f.submit(signings...)
	f.advanceTime(0)
	require.Equal(t, []subscription.Outcome{{Index: maxVariants, Err: ErrVariantLimit}}, target.TakeOutcomes())
	require.Equal(t, maxVariants, f.GetStats().Size)
}
