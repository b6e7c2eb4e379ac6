package dispatch

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nalora/nalora/api"
	"github.com/nalora/nalora/protocol"
)

var (
	connectionLost = &Failure{Err: errors.New("connection lost")}
	overloaded     = &Failure{IsRefusal: true, Code: api.RefusalCode_REFUSAL_CODE_OVERLOADED, RetryAfter: minOverloadDelay}
	wrongKey       = &Failure{IsRefusal: true, Code: api.RefusalCode_REFUSAL_CODE_WRONG_KEY}
	pending        = &Failure{IsRefusal: true, Code: api.RefusalCode_REFUSAL_CODE_PENDING, RetryAfter: time.Second}
	skipped        = &Failure{IsRefusal: true, Code: api.RefusalCode_REFUSAL_CODE_ARCHIVE_SKIPPED}
)

type mockGateway struct {
	operator  string
	hasTicket bool
	history   History
}

func (g *mockGateway) GetOperator() string            { return g.operator }
func (*mockGateway) GetRoundTripTime() time.Duration  { return 0 }
func (g *mockGateway) HasTicket(time.Time) bool       { return g.hasTicket }
func (g *mockGateway) GetHistory(_ time.Time) History { return g.history }

func newGateways(count, ticketCount int) (gateways []Gateway) {
	for index := range count {
		gateways = append(gateways, &mockGateway{operator: strconv.Itoa(index), hasTicket: index < ticketCount})
	}
	return gateways
}

// fixture is the Driver of a lane.
type fixture struct {
	*Lane
	now           time.Time
	started, open []*Attempt
	watched       []Gateway
	nonce         uint64
}

func newFixture(profile *Profile, gateways []Gateway, seed uint64) *fixture {
	f := &fixture{now: time.Unix(1000, 0)}
	f.Lane = NewLane(f.now, profile, gateways, f, rand.New(rand.NewPCG(seed, 0)))
	return f
}

func (f *fixture) StartAttempt(a *Attempt) {
	f.started, f.open = append(f.started, a), append(f.open, a)
}
func (f *fixture) CloseAttempt(a *Attempt) {
	f.open = slices.Delete(f.open, slices.Index(f.open, a), slices.Index(f.open, a)+1)
}
func (f *fixture) StartWatch(gateway Gateway) { f.watched = append(f.watched, gateway) }
func (*fixture) SearchGateways(bool)          {}
func (*fixture) IsAwaitingWitnesses() bool    { return false }

func (f *fixture) addTransfer() *Transfer {
	f.nonce++
	content := protocol.TransactionContent{Nonce: f.nonce, ValidUntil: protocol.NewTimestamp(f.now.Add(time.Hour))}
	transfer := &Transfer{Transaction: content.AttachSignature(protocol.Signature{})}
	f.AddTransfer(transfer)
	return transfer
}

// awaitAttempt advances the time to the start of the next attempt.
func (f *fixture) awaitAttempt() (attempt *Attempt, delay time.Duration) {
	startedAt, count := f.now, len(f.started)
	for deadline := f.Tick(f.now); len(f.started) == count; deadline = f.Tick(f.now) {
		if !deadline.After(f.now) {
			panic("the lane has no attempt and no future deadline")
		}
		f.now = deadline
	}
	return f.started[count], f.now.Sub(startedAt)
}

func startPhone(gatewayCount, ticketCount int, seed uint64) (*fixture, *Attempt) {
	f := newFixture(&Phone, newGateways(gatewayCount, ticketCount), seed)
	f.addTransfer()
	first, _ := f.awaitAttempt()
	return f, first
}

func TestConcurrentRefusedHandshakesRaiseTheDelayOnce(t *testing.T) {
	f := newFixture(&Phone, newGateways(1, 0), 0)
	for _, expected := range []time.Duration{0, minOverloadDelay, 4 * minOverloadDelay, 5 * time.Second, 5 * time.Second} {
		attempt := &Attempt{lane: f.Lane, route: f.routes[0], stage: StageHandshaking, overloadCount: f.overloadCount}
		for range 3 {
			require.Equal(t, expected, attempt.recordFailure(f.now, connectionLost))
		}
	}
}

func TestPhonesWhoseHeldRequestsFailTogetherRetryAtDifferentTimes(t *testing.T) {
	delays := make([]time.Duration, 200)
	for index := range delays {
		f, held := startPhone(1, 0, uint64(index))
		held.HandleStall(f.now, f.now.Add(protocol.StallProofLifetime))
		held.HandleFailure(f.now, connectionLost)
		_, delays[index] = f.awaitAttempt()
	}
	require.Less(t, slices.Max(delays), maxReconnectDelay)
	require.Greater(t, slices.Max(delays)-slices.Min(delays), maxReconnectDelay/2)
}

func TestBrowserKeepsOnlyItsNewestAttemptAndOneAtAnotherGateway(t *testing.T) {
	for _, gatewayCount := range []int{2, 3} {
		f := newFixture(&Browser, newGateways(gatewayCount, 0), 0)
		f.addTransfer()
		for range 4 {
			f.awaitAttempt()
		}
		for range 6 {
			newest, _ := f.awaitAttempt()
			require.Len(t, f.open, 2)
			require.Same(t, newest, f.open[1])
			require.NotSame(t, newest.Gateway, f.open[0].Gateway)
		}
	}
}

func TestRepeatedBatchAtOneGatewayKeepsTheAttemptAtAnother(t *testing.T) {
	f := newFixture(&Submissions, newGateways(2, 0), 0)
	f.addTransfer()
	first, _ := f.awaitAttempt()
	second, _ := f.awaitAttempt()
	f.now = f.now.Add(overdueDelay)
	second.hedgeTransfers(f.now)
	f.now = f.now.Add(time.Second)
	third := f.startAttempt(f.now, first.route, f.takeRetries())
	require.Equal(t, []*Attempt{first, second, third}, f.open)
}

func TestStallProofEndsTheBackoffOfEarlierFailures(t *testing.T) {
	f, held := startPhone(1, 0, 0)
	for range 6 { // The gateway holds the request, and then stops.
		held.HandleStall(f.now, f.now.Add(protocol.StallProofLifetime))
		held.HandleFailure(f.now, connectionLost)
		var delay time.Duration
		held, delay = f.awaitAttempt()
		require.Less(t, delay, maxReconnectDelay)
	}
}

func TestStoppedGatewaysDoNotRaiseTheOverloadDelayInAStall(t *testing.T) {
	f := newFixture(&Phone, newGateways(1, 0), 0)
	f.stall.expiresAt = f.now.Add(protocol.StallProofLifetime)
	fail := func(stage Stage) time.Duration {
		attempt := &Attempt{lane: f.Lane, route: f.routes[0], stage: stage, overloadCount: f.overloadCount}
		return attempt.recordFailure(f.now, connectionLost)
	}
	for range 10 {
		require.LessOrEqual(t, fail(StageConnecting), Phone.maxRetryDelay)
	}
	require.Zero(t, fail(StageHandshaking))
}

func TestOverloadReplyKeepsAPhoneOnDatagrams(t *testing.T) {
	f, attempt := startPhone(3, 3, 0)
	for index := range 12 {
		if index%3 == 0 { // The other requests are dropped.
			attempt.HandleConfirmation(f.now)
			require.False(t, attempt.HandleRefusal(f.now, 0, overloaded, false))
		}
		attempt, _ = f.awaitAttempt()
		require.True(t, attempt.UsesDatagrams && attempt.IsDeferred, index)
	}
}

func TestOverloadRepliesKeepAPhoneFromGatewaysWithoutATicketOnlyBriefly(t *testing.T) {
	for seed := range uint64(20) {
		f, attempt := startPhone(3, 1, seed)
		for attempt.UsesDatagrams {
			attempt.HandleConfirmation(f.now)
			attempt.HandleRefusal(f.now, 0, overloaded, false)
			attempt, _ = f.awaitAttempt()
		}
		waited := f.now.Sub(f.started[0].startedAt)
		require.True(t, waited >= maxDatagramDeferral && waited < overdueDelay-time.Second, waited)
	}
}

func TestPhoneWhoseGatewaysReplyWithoutAResultPostponesItsHandshakes(t *testing.T) {
	for seed := range uint64(40) {
		ticketCount, isOverloaded := 2+int(seed%2), seed%4 < 2
		f, attempt := startPhone(4, ticketCount, seed)
		for ; attempt.UsesDatagrams; attempt, _ = f.awaitAttempt() {
			if attempt.HandleConfirmation(f.now); isOverloaded {
				attempt.HandleRefusal(f.now, 0, overloaded, false)
			}
		}
		require.False(t, attempt.Gateway.HasTicket(f.now))
		waited, expected := f.now.Sub(f.started[0].startedAt), time.Duration(ticketCount-1)*operatorDeferral
		require.True(t, waited >= expected && waited < expected+time.Second, "seed %d: %s", seed, waited)
	}
}

func TestGatewaysThatFailAfterTheirRepliesPostponeNoHandshake(t *testing.T) {
	for seed := range uint64(20) {
		f, attempt := startPhone(3, 2, seed)
		for ; attempt.UsesDatagrams; attempt, _ = f.awaitAttempt() {
			attempt.HandleConfirmation(f.now)
			attempt.HandleRefusal(f.now, 0, pending, false)
		}
		require.Equal(t, f.started[0].startedAt, f.now)
	}
}

func TestSilenceOfOneGatewayBesideAnothersReplyCausesNoHandshake(t *testing.T) {
	f, first := startPhone(3, 3, 0)
	first.HandleConfirmation(f.now)
	second, delay := f.awaitAttempt()
	require.Equal(t, confirmedTimeout, delay)
	third, _ := f.awaitAttempt()
	require.True(t, second.IsUnanswered() && third.UsesDatagrams)
}

func TestOnlyACompletedHandshakePostponesTheHedgeOfAnHTTPSRequest(t *testing.T) {
	for expected, stages := range map[time.Duration][]Stage{
		700 * time.Millisecond: {StageWaiting}, 1500 * time.Millisecond: {StageHandshaking, StageWaiting},
	} {
		f, first := startPhone(3, 0, 0)
		for _, stage := range stages {
			first.HandleStage(f.now, stage)
		}
		_, delay := f.awaitAttempt()
		require.Equal(t, expected, delay)
	}
}

func TestUnansweredDatagramIsHedgedOverHTTPS(t *testing.T) {
	f, first := startPhone(3, 3, 0)
	hedge, delay := f.awaitAttempt()
	require.True(t, first.UsesDatagrams && !hedge.UsesDatagrams && hedge.Gateway != first.Gateway)
	require.Equal(t, Phone.datagramTimeout, delay)
}

func TestLateConfirmationCancelsOnlyAHedgeThatHasNotStartedItsHandshake(t *testing.T) {
	f, first := startPhone(3, 3, 0)
	f.awaitAttempt()
	first.HandleConfirmation(f.now)
	require.Equal(t, []*Attempt{first}, f.open)
	next, _ := f.awaitAttempt()
	require.True(t, next.UsesDatagrams)
	require.Equal(t, confirmedTimeout, f.now.Sub(first.startedAt))

	f, first = startPhone(3, 3, 0)
	hedge, _ := f.awaitAttempt()
	hedge.HandleStage(f.now, StageHandshaking)
	first.HandleConfirmation(f.now)
	require.Equal(t, []*Attempt{first, hedge}, f.open)
}

func TestPhoneWithoutAnyResponseAlternatesTransportsAndKeepsOneOldDial(t *testing.T) {
	f, first := startPhone(4, 4, 0)
	oldestDial, _ := f.awaitAttempt()
	third, _ := f.awaitAttempt()
	require.True(t, first.UsesDatagrams && !oldestDial.UsesDatagrams && third.UsesDatagrams)
	for range 6 {
		f.awaitAttempt()
		isOldDial := func(a *Attempt) bool { return a.isDialing() && f.now.Sub(a.startedAt) >= minDialLifetime }
		require.False(t, slices.ContainsFunc(f.open[slices.Index(f.open, oldestDial)+1:], isOldDial))
		require.False(t, oldestDial.IsClosed())
		dials := slices.DeleteFunc(slices.Clone(f.open), func(a *Attempt) bool { return !a.isDialing() })
		require.LessOrEqual(t, len(dials), 3, "the oldest dial, and two within minDialLifetime")
	}
}

func TestPhoneStartsAtTheGatewayWithTheBestHistory(t *testing.T) {
	expected := []Gateway{
		&mockGateway{hasTicket: true, history: History{Latency: lagMargin}},
		&mockGateway{history: History{IsConnected: true}},
		&mockGateway{},
		&mockGateway{hasTicket: true, history: History{Latency: 2 * lagMargin}},
		&mockGateway{hasTicket: true, history: History{IsFailing: true}},
	}
	for seed := range uint64(10) {
		for index, ordered := range newFixture(&Phone, expected, seed).routes {
			require.Same(t, expected[index], ordered.Gateway)
		}
	}
}

func TestStallNearTheEndOfAnEpochIsWatchedAtEveryOtherOperator(t *testing.T) {
	for needsWitnesses, expectedCount := range map[bool]int{false: 1, true: 3} {
		f, held := startPhone(4, 4, 0)
		for range 3 {
			held.HandleStall(f.now, f.now.Add(protocol.StallProofLifetime))
			held.WatchStall(needsWitnesses)
		}
		require.Len(t, f.watched, expectedCount)
		require.False(t, slices.Contains(f.watched, held.Gateway))
	}
}

func TestLackOfFundsNeedsEveryGatewaysWordUntilItsTimeout(t *testing.T) {
	unknownSender := &Failure{IsRefusal: true, Code: api.RefusalCode_REFUSAL_CODE_UNKNOWN_SENDER}
	for _, profile := range []*Profile{&Phone, &Submissions} {
		for isOneDown, minDuration := range map[bool]time.Duration{false: 0, true: fundsTimeout} {
			gateways := newGateways(3, 0)
			f := newFixture(profile, gateways, 0)
			f.addTransfer()
			for hasEnded := false; !hasEnded; {
				if attempt, _ := f.awaitAttempt(); isOneDown && attempt.Gateway == gateways[0] {
					attempt.HandleFailure(f.now, connectionLost)
				} else {
					hasEnded = attempt.HandleRefusal(f.now, 0, unknownSender, false)
				}
			}
			waited := f.now.Sub(f.started[0].startedAt)
			require.True(t, waited >= minDuration && waited < minDuration+time.Second && len(f.started) >= 3, waited)
		}
	}
}

func TestRefusalBeforeTheArchiveDoesNotCountTwice(t *testing.T) {
	for seed := range uint64(20) {
		gateways := newGateways(2, 0)
		f := newFixture(&Submissions, gateways, seed)
		f.addTransfer()
		for range 10 {
			if attempt, _ := f.awaitAttempt(); attempt.Gateway == gateways[0] {
				require.False(t, attempt.HandleRefusal(f.now, 0, wrongKey, false))
			} else if !attempt.ReadsArchive {
				attempt.HandleRefusal(f.now, 0, skipped, false)
			} else {
				attempt.HandleFailure(f.now, connectionLost)
			}
		}
	}
}

func TestFailedStandbyIsRepeatedBeforeTheProofExpires(t *testing.T) {
	f, held := startPhone(3, 3, 0)
	expiresAt := f.now.Add(protocol.StallProofLifetime)
	held.HandleStall(f.now, expiresAt)
	held.WatchStall(false)
	f.HandleWatchEnd(f.now, f.watched[0], true)
	for range 1 + maxStandbyRetries {
		standby, _ := f.awaitAttempt()
		require.True(t, standby.Gateway == f.watched[0] && f.now.Before(expiresAt))
		standby.HandleFailure(f.now, connectionLost)
	}
	f.awaitAttempt()
	require.Equal(t, expiresAt, f.now)
}

// Whatever the gateways do, each transfer ends at most once, and honest gateways afterwards end all of them.
func TestEveryTransferEndsExactlyOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		profile, gateways := rapid.SampledFrom([]*Profile{&Phone, &Browser, &Submissions}).Draw(t, "profile"), newGateways(5, 2)
		f, endCounts := newFixture(profile, gateways[:3], rapid.Uint64().Draw(t, "seed")), map[*Transfer]int{}
		endCounts[f.addTransfer()] = 0
		for range rapid.IntRange(0, 200).Draw(t, "step count") {
			f.Tick(f.now)
			f.applyRandomEvent(t, gateways, endCounts)
		}
		isIdle := func() bool { return f.isIdle() && (f.archive == nil || f.archive.isIdle()) }
		for end, tickCount := f.now.Add(time.Minute), 0; !isIdle(); tickCount++ {
			deadline := f.Tick(f.now)
			for _, attempt := range f.open {
				for index, transfer := range attempt.Transfers {
					if deadline = f.now; attempt.HandleResult(f.now, index) {
						endCounts[transfer]++
					}
				}
			}
			f.now = pickLatest(f.now, deadline)
			require.True(t, f.now.Before(end) && tickCount < 1000)
			require.False(t, deadline.IsZero() && !isIdle(), "a waiting transfer has no deadline")
		}
		require.Empty(t, f.Close(f.now))
		for _, count := range endCounts {
			require.Equal(t, 1, count)
		}
		for _, used := range f.routes {
			require.Equal(t, []int{0, 0, 0}, []int{used.inFlightCount, used.unansweredCount, len(used.attempts)})
		}
	})
}

func (f *fixture) applyRandomEvent(t *rapid.T, gateways []Gateway, endCounts map[*Transfer]int) {
	attempt := rapid.SampledFrom(f.started[max(0, len(f.started)-4):]).Draw(t, "attempt")
	index, isSingle := rapid.IntRange(0, len(attempt.Transfers)-1).Draw(t, "index"), f.profile.maxBatchTransfers == 1
	switch event := rapid.IntRange(0, 11).Draw(t, "event"); {
	case event < 3:
		f.now = f.now.Add(time.Duration(rapid.IntRange(1, 3000).Draw(t, "milliseconds")) * time.Millisecond)
	case event < 6:
		if attempt.HandleRefusal(f.now, index, []*Failure{overloaded, wrongKey, skipped}[event-3], false) {
			endCounts[attempt.Transfers[index]]++
		}
	case event == 6:
		attempt.HandleFailure(f.now, connectionLost)
	case event == 7:
		first := rapid.IntRange(0, 2).Draw(t, "first gateway")
		f.SetGateways(f.now, gateways[first:first+3])
	case event == 8 && isSingle:
		if attempt.HandleStall(f.now, f.now.Add(protocol.StallProofLifetime)) {
			attempt.WatchStall(true)
		}
	case event == 9 && isSingle:
		attempt.HandleRelease(f.now)
	case isSingle:
		f.HandleWatchEnd(f.now, rapid.SampledFrom(gateways).Draw(t, "watched"), event == 10)
	case event == 8:
		if attempt.HandleResult(f.now, index) {
			endCounts[attempt.Transfers[index]]++
		}
	default:
		endCounts[f.addTransfer()] = 0
	}
}
