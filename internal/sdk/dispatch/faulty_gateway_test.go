package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api"
)

func TestLateRefusalBesideOneFromTheArchiveDoesNotCountTwice(t *testing.T) {
	for seed := range uint64(20) {
		f := newFixture(&Submissions, newGateways(2, 0), seed)
		f.addTransfer()
		late, _ := f.awaitAttempt()
		attempt, _ := f.awaitAttempt()
		for ; !attempt.ReadsArchive; attempt, _ = f.awaitAttempt() {
			attempt.HandleRefusal(f.now, 0, skipped, false)
		}
		require.False(t, late.HandleRefusal(f.now, 0, wrongKey, false))
		for range 10 {
			if attempt.Gateway == late.Gateway {
				require.False(t, attempt.HandleRefusal(f.now, 0, wrongKey, false), "seed %d", seed)
			} else {
				attempt.HandleFailure(f.now, connectionLost)
			}
			attempt, _ = f.awaitAttempt()
		}
	}
}

func TestPhoneThatLosesUDPAfterOverloadRepliesFallsBackToHTTPS(t *testing.T) {
	f, attempt := startPhone(3, 3, 0)
	for range 3 {
		attempt.HandleRefusal(f.now, 0, overloaded, false)
		attempt, _ = f.awaitAttempt()
	}
	for deadline := f.now.Add(30 * time.Second); attempt.KeepsDatagrams; attempt, _ = f.awaitAttempt() {
		require.True(t, f.now.Before(deadline), "no attempt may use HTTPS")
		attempt.HandleFailure(f.now, connectionLost)
	}
}

func TestAnotherRefusalDoesNotShortenTheWaitForFunds(t *testing.T) {
	unknownSender := &Failure{IsRefusal: true, Code: api.RefusalCode_REFUSAL_CODE_UNKNOWN_SENDER}
	for seed := range uint64(20) {
		gateways := newGateways(3, 0)
		f := newFixture(&Phone, gateways, seed)
		f.addTransfer()
		refusals := map[Gateway]*Failure{gateways[1]: unknownSender, gateways[2]: wrongKey}
		for hasEnded := false; !hasEnded; {
			if attempt, _ := f.awaitAttempt(); attempt.Gateway == gateways[0] {
				attempt.HandleFailure(f.now, connectionLost)
			} else {
				hasEnded = attempt.HandleRefusal(f.now, 0, refusals[attempt.Gateway], false)
			}
		}
		require.GreaterOrEqual(t, f.now.Sub(f.started[0].startedAt), fundsTimeout)
	}
}

// awaitLateHedge fails each attempt at the honest one of two gateways until the timeouts have doubled four times.
func awaitLateHedge(profile *Profile, seed uint64) (f *fixture, silent Gateway) {
	f = newFixture(profile, newGateways(2, 0), seed)
	f.addTransfer()
	attempt, _ := f.awaitAttempt()
	for silent = attempt.Gateway; f.timeoutCount < 5 || attempt.Gateway == silent; attempt, _ = f.awaitAttempt() {
		if attempt.Gateway != silent {
			attempt.HandleFailure(f.now, connectionLost)
		}
	}
	attempt.HandleFailure(f.now, connectionLost)
	return f, silent
}

func TestSilentGatewayHoldsALateHedgeOnlyForTheBackoffOfAnother(t *testing.T) {
	for seed := range uint64(20) {
		f, silent := awaitLateHedge([]*Profile{&Browser, &Phone}[seed%2], seed)
		require.NotEmpty(t, f.open)
		failedAt := f.now
		for attempt, _ := f.awaitAttempt(); attempt.Gateway == silent; {
			attempt, _ = f.awaitAttempt()
		}
		require.LessOrEqual(t, f.now.Sub(failedAt), maxBackoff*5/4, "until the next attempt at the honest gateway")
	}
}

func TestRetriesAtAStoppedGatewayCauseNoRequestToAnother(t *testing.T) {
	f, running := awaitLateHedge(&Browser, 0)
	const duration = 10 * time.Minute
	requestCount := 0
	for end := f.now.Add(duration); f.now.Before(end); {
		if attempt, _ := f.awaitAttempt(); attempt.Gateway == running {
			requestCount++
		} else {
			attempt.HandleFailure(f.now, connectionLost)
		}
	}
	require.LessOrEqual(t, requestCount, int(duration/Browser.maxTimeout)+1)
}
