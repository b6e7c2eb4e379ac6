package exchange

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/api/single"
)

const roundTripTime = 80 * time.Millisecond

// fixture plays the gateway of one exchange.
type fixture struct {
	*Exchange
	t   *testing.T
	now time.Time
}

func newFixture(t *testing.T) *fixture {
	request := datagram.Request{Transfer: &single.TransferRequest{Transaction: []byte("transfer")}}
	f := &fixture{Exchange: New(datagram.Grant{Keys: datagram.GenerateKeys()}, request, roundTripTime), t: t, now: time.Unix(1000, 0)}
	require.Zero(t, f.awaitRequest().delay)
	return f
}

type sentRequest struct {
	*datagram.Request
	delay time.Duration
}

func (f *fixture) awaitRequest() sentRequest {
	delay := max(0, f.GetDeadline().Sub(f.now))
	f.now = f.now.Add(delay)
	packet, err := f.Tick(f.now)
	require.NoError(f.t, err)
	sealed, err := datagram.ParseRequest(packet)
	require.NoError(f.t, err)
	request, err := sealed.Open(&f.grant.Keys.Request)
	require.NoError(f.t, err)
	return sentRequest{request, delay}
}

func (f *fixture) sealReply(reply datagram.Reply) [][]byte {
	packets, err := datagram.SealReply(nil, &f.grant.Keys.Reply, &f.id, &reply)
	require.NoError(f.t, err)
	return slices.Collect(slices.Chunk(packets, datagram.PacketBytes))
}

// deliver returns the messages that the exchange passes on.
func (f *fixture) deliver(stage datagram.Stage, messages ...string) (passed []string) {
	reply := datagram.Reply{Stage: stage}
	for _, message := range messages {
		reply.Messages = append(reply.Messages, []byte(message))
	}
	handled, err := f.HandlePacket(f.now, f.sealReply(reply)[0])
	require.NoError(f.t, err)
	if handled != nil {
		for _, message := range handled.Messages {
			passed = append(passed, string(message))
		}
	}
	return passed
}

func TestSilentGatewayGetsRisingCountersAndThenATimeout(t *testing.T) {
	f := newFixture(t)
	startedAt := f.now
	for counter := uint64(2); counter <= maxUnansweredCount; counter++ {
		sent := f.awaitRequest()
		require.Equal(t, counter, sent.Counter)
		require.GreaterOrEqual(t, sent.delay, roundTripTime+resultDelay)
	}
	_, err := f.Tick(f.GetDeadline())
	require.ErrorIs(t, err, ErrTimeout)
	require.Less(t, f.GetDeadline().Sub(startedAt), 9*time.Second)
}

func TestCreditThatOvertakesItsDebitCausesARepeat(t *testing.T) {
	f := newFixture(t)
	require.Empty(t, f.deliver(datagram.StageCredited, "credit"))
	sent := f.awaitRequest()
	require.True(t, sent.delay == 0 && !sent.HasResult)
	require.Equal(t, []string{"debit"}, f.deliver(datagram.StageDebited, "debit"))
	require.Empty(t, f.deliver(datagram.StageDebited, "debit"))
	require.Empty(t, f.deliver(datagram.StageWaiting, "late stall report"))
	require.True(t, f.awaitRequest().HasResult)
	require.Equal(t, []string{"credit"}, f.deliver(datagram.StageCredited, "credit"))
	require.True(t, f.IsDone())
	require.Empty(t, f.deliver(datagram.StageFinal, "repeated"))
}

func TestTokenThatADebitAsksForIsNotRepeatedBeforeThePoll(t *testing.T) {
	f, token := newFixture(t), datagram.AddressToken{1}
	_, err := f.HandlePacket(f.now, f.sealReply(datagram.Reply{Stage: datagram.StageDebited, NeedsToken: true, AddressToken: token})[0])
	require.NoError(t, err)
	sent := f.awaitRequest()
	require.True(t, sent.delay == 0 && sent.HasResult && sent.AddressToken == token)
	require.GreaterOrEqual(t, f.awaitRequest().delay, minPollInterval)
	require.Less(t, f.awaitRequest().delay, minPollInterval)
}

func TestLostTokenIsRepeatedOnceTheCreditIsWithheld(t *testing.T) {
	f, token := newFixture(t), datagram.AddressToken{1}
	for _, stage := range []datagram.Stage{datagram.StageDebited, datagram.StageWaiting} {
		_, err := f.HandlePacket(f.now, f.sealReply(datagram.Reply{Stage: stage, NeedsToken: true, AddressToken: token})[0])
		require.NoError(t, err)
		sent := f.awaitRequest()
		require.Equal(t, token, sent.AddressToken)
		require.LessOrEqual(t, sent.delay, roundTripTime+resultDelay)
	}
}

func TestLostFragmentIsRequestedBeforeTheTimeout(t *testing.T) {
	f := newFixture(t)
	reply, err := f.HandlePacket(f.now, f.sealReply(datagram.Reply{Messages: [][]byte{make([]byte, datagram.PacketBytes)}})[0])
	require.True(t, reply == nil && err == nil)
	require.Less(t, f.awaitRequest().delay, roundTripTime)
}

func TestOnlyAVerifiedStallSpacesThePolls(t *testing.T) {
	f := newFixture(t)
	for range 10 {
		f.deliver(datagram.StageWaiting, "unverified report")
		require.Less(t, f.awaitRequest().delay, 3*time.Second)
	}
	expiresAt := f.now.Add(18 * time.Second)
	f.RecordStall(f.now, 4, expiresAt)
	sent := f.awaitRequest()
	require.True(t, sent.delay == 0 && sent.NextEpoch == 5)
	f.deliver(datagram.StageWaiting)
	require.InDelta(t, 9.5, f.awaitRequest().delay.Seconds(), 1.5)
	for f.now.Before(expiresAt) {
		f.deliver(datagram.StageWaiting)
		f.awaitRequest()
	}
	require.Less(t, f.now.Sub(expiresAt), 3*time.Second)
}

func TestGatewayCannotKeepAClientSendingWithoutDelay(t *testing.T) {
	f := newFixture(t)
	for index := range byte(2 * maxPromptRepeats) {
		token := datagram.AddressToken{index + 1}
		_, err := f.HandlePacket(f.now, f.sealReply(datagram.Reply{NeedsToken: true, AddressToken: token})[0])
		require.NoError(t, err)
		sent := f.awaitRequest()
		require.Equal(t, token, sent.AddressToken)
		require.Equal(t, index < maxPromptRepeats, sent.delay == 0)
	}
}

func TestReplayedReplyPostponesNeitherRequestsNorTheTimeout(t *testing.T) {
	f := newFixture(t)
	captured := f.sealReply(datagram.Reply{Stage: datagram.StageWaiting})[0]
	for end := f.now.Add(time.Minute); f.now.Before(end); f.now = f.now.Add(100 * time.Millisecond) {
		_, err := f.HandlePacket(f.now, captured)
		require.NoError(t, err)
		if _, err = f.Tick(f.now); err != nil {
			require.ErrorIs(t, err, ErrTimeout)
			require.EqualValues(t, 1+maxUnansweredCount, f.request.Counter)
			return
		}
	}
	require.Fail(t, "the exchange has no timeout", "it has sent %d requests in a minute", f.request.Counter)
}

func TestOnlyARejectionOfThisExchangeEndsIt(t *testing.T) {
	f := newFixture(t)
	for _, packet := range [][]byte{nil, []byte("noise"), datagram.FormatRejection(&datagram.ExchangeID{})} {
		reply, err := f.HandlePacket(f.now, packet)
		require.True(t, reply == nil && err == nil)
	}
	_, err := f.HandlePacket(f.now, datagram.FormatRejection(&f.id))
	require.ErrorIs(t, err, datagram.ErrRejected)
}

func TestUnansweredPollsOfAStallAreSpaced(t *testing.T) {
	f := newFixture(t)
	f.deliver(datagram.StageWaiting, "report")
	f.RecordStall(f.now, 4, f.now.Add(18*time.Second))
	f.awaitRequest()
	for range maxUnansweredCount - 1 {
		require.Greater(t, f.awaitRequest().delay, maxPollInterval)
	}
}
