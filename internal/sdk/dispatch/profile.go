// Package dispatch decides when a client sends a transfer, to which gateway, and in which batch. It performs no I/O, reads no clock
// and verifies nothing, so the simulator runs it too.
//
// A Lane holds the transfers that wait for one shard, and starts Attempts through its Driver. An attempt owns its transfers until it
// fails or times out. One that has timed out stays open and can still deliver their results, so every timeout is a hedge. The
// transports differ only in their Profile.
//
// Nothing here is safe for concurrent use. The driver calls Lane.Tick after each other call, and at the deadline that Tick returns.
package dispatch

import "time"

// Stage is how far an attempt has come.
type Stage uint8

// Stages of an attempt.
const (
	StageConnecting Stage = iota
	StageHandshaking
	StageWaiting
	StageDebited // The response will also bring the credit.
)

// Profile describes what a request of a transport costs.
type Profile struct {
	// An attempt times out after its stage's timeout, or latencyFactor times the lane's latency if that is longer, plus two round trips.
	// From the second round of timeouts on, that doubles up to maxTimeout.
	stageTimeouts [StageDebited + 1]time.Duration
	// datagramTimeout replaces that of StageConnecting until the first reply to a datagram. It is 0 without datagrams.
	datagramTimeout time.Duration
	initialLatency  time.Duration
	maxTimeout      time.Duration
	// maxAge moves transfers that a gateway leaves unresolved while it responds to others.
	maxAge time.Duration
	// The delays after failures grow up to these.
	maxRetryDelay, maxOverloadDelay time.Duration

	batchInterval     time.Duration
	maxBatchTransfers int
	maxRouteAttempts  int
	sentStage         Stage // From this stage on, the gateway may hold the request.
}

var (
	// Phone sends one transfer, by datagram or over a connection of its own. Its maxTimeout exceeds the time for which a gateway
	// holds a request, so a long stall leaves one attempt open.
	Phone = Profile{
		stageTimeouts: [...]time.Duration{500 * time.Millisecond, 450 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond},
		maxTimeout:    30 * time.Second, maxRetryDelay: 500 * time.Millisecond, maxOverloadDelay: 5 * time.Second,
		maxBatchTransfers: 1, maxRouteAttempts: 1, sentStage: StageWaiting, datagramTimeout: 220 * time.Millisecond,
	}
	// Browser is Phone with fetch, which shows no stages.
	Browser = Phone.derive(func(p *Profile) {
		p.stageTimeouts[StageConnecting], p.sentStage, p.datagramTimeout = 1500*time.Millisecond, StageConnecting, 0
	})
	// Submissions sends batches over open connections.
	Submissions = Profile{
		stageTimeouts: [...]time.Duration{500 * time.Millisecond, 0, 0, 0}, initialLatency: 500 * time.Millisecond,
		maxTimeout: 2 * time.Second, maxAge: 6 * time.Second,
		maxRetryDelay: 125 * time.Millisecond, maxOverloadDelay: 500 * time.Millisecond,
		batchInterval: 5 * time.Millisecond, maxBatchTransfers: 2048, maxRouteAttempts: maxRouteWindow / probeSize,
	}
	// Credits has fewer batches, because every client asks every shard, and a credit is certified a block or more after its debit.
	Credits = Submissions.derive(func(p *Profile) { p.batchInterval = 20 * time.Millisecond })
	// archive is for transfers whose results a gateway must read from the archive.
	archive = Submissions.derive(func(p *Profile) {
		p.stageTimeouts[StageConnecting], p.maxTimeout, p.maxAge = 4*time.Second, 64*time.Second, 64*time.Second
		p.maxBatchTransfers, p.maxRouteAttempts = 64, 4
	})
)

func (p Profile) derive(change func(*Profile)) Profile {
	change(&p)
	return p
}
