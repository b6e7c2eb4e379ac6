package upgrade

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

const (
	statementInterval = 2 * time.Second
	// statementLifetime tolerates the restart of a gateway.
	statementLifetime = 10 * time.Second
	// startupTimeout is how long a validator that has just started waits for statements before it announces a lower version.
	startupTimeout = 2 * statementInterval
	// maxForwardedAge bounds the replay of a statement by an upstream, and the offset of the clock of a gateway behind one.
	maxForwardedAge = time.Minute
	maxStatements   = protocol.MaxGatewaysPerShard
)

// Config holds the dependencies of a Tracker.
type Config struct {
	NetworkID     protocol.NetworkID
	Key           *protocol.PrivateKey // The node key.
	Name, Release string
	Version       uint64 // The newest protocol version that the node supports.
	Network       peer.VersionedNetwork
	Logger        *slog.Logger
	ListFollowers func() []peer.ID // It may be nil.
	// OffsiteGateways are followers, of which one must survive an activation: the shard's recovery depends on it.
	OffsiteGateways []peer.ID
}

type record struct {
	signedStatement
	receivedAt time.Time
}

// Tracker sends a gateway's version to its sources, and records the versions of a node's followers. It is the peer.Component for
// the payloads for which IsMessage holds.
type Tracker struct {
	config                Config
	self                  peer.ID
	listSources           func() []peer.ID // Nil for a validator.
	records               []record
	startedAt, nextSendAt time.Time
}

// NewTracker returns a tracker that knows no gateway's version.
func NewTracker(config Config) *Tracker {
	if config.ListFollowers == nil {
		config.ListFollowers = func() []peer.ID { return nil }
	}
	return &Tracker{config: config, self: config.Key.PublicKey()}
}

// SendStatements makes t the tracker of a gateway that follows the result of listSources.
func (t *Tracker) SendStatements(listSources func() []peer.ID) { t.listSources = listSources }

// Handle implements peer.Component. It ignores a sender that is no follower, because a member need not serve every gateway.
func (t *Tracker) Handle(now time.Time, from peer.ID, _ peer.Topic, payload []byte) error {
	if !slices.Contains(t.config.ListFollowers(), from) {
		return nil
	}
	received, err := t.decodeMessage(payload)
	if err != nil {
		return err
	}
	t.records = slices.DeleteFunc(t.records, func(stored record) bool { return now.Sub(stored.receivedAt) > maxForwardedAge })
	for index := range received.Statements {
		if err := t.storeStatement(now, from, &received.Statements[index]); err != nil {
			return err
		}
	}
	return nil
}

func (t *Tracker) storeStatement(now time.Time, from peer.ID, received *signedStatement) error {
	index, isForwarded := t.findRecord(received.NodeKey), received.NodeKey != from
	// A gateway also forwards the statements of gateways that only its sources list.
	isNeeded := slices.Contains(t.config.ListFollowers(), received.NodeKey) ||
		(t.listSources != nil && received.NodeKey != t.self && (index >= 0 || len(t.records) < maxStatements))
	isReplay := now.Sub(received.CreatedAt.Time()).Abs() > maxForwardedAge ||
		(index >= 0 && received.CreatedAt <= t.records[index].CreatedAt)
	switch {
	case !isNeeded || (isForwarded && isReplay):
	case received.Network != t.config.NetworkID || !received.NodeKey.Verify(codec.Encode(&received.statement), &received.Signature):
		return fmt.Errorf("%w in the version statement of gateway %s", protocol.ErrInvalidSignature, received.NodeKey)
	case index < 0 && !isForwarded: // The statements that one follower forwards cannot displace another's own from a message.
		t.records = slices.Insert(t.records, 0, record{*received, now})
	case index < 0:
		t.records = append(t.records, record{*received, now})
	default:
		t.records[index] = record{*received, now}
	}
	return nil
}

func (t *Tracker) findRecord(id peer.ID) int {
	return slices.IndexFunc(t.records, func(stored record) bool { return stored.NodeKey == id })
}

func (r *record) isCurrent(now time.Time) bool { return now.Sub(r.receivedAt) <= statementLifetime }

// Tick implements peer.Component.
func (t *Tracker) Tick(now time.Time) time.Time {
	t.startedAt = peer.PickEarliest(t.startedAt, now)
	if t.listSources == nil || now.Before(t.nextSendAt) {
		return t.nextSendAt
	}
	t.nextSendAt = now.Add(statementInterval)
	own := statement{
		Network: t.config.NetworkID, NodeKey: t.self, Name: t.config.Name, Release: t.config.Release,
		Version: t.config.Version, CreatedAt: protocol.NewTimestamp(now),
	}
	sent := &message{Statements: []signedStatement{{own, t.config.Key.Sign(codec.Encode(&own))}}}
	for index := range t.records {
		if stored := &t.records[index]; stored.isCurrent(now) && len(sent.Statements) < maxStatements {
			sent.Statements = append(sent.Statements, stored.signedStatement)
		}
	}
	t.sendMessage(sent, t.listSources())
	return t.nextSendAt
}

// ListGateways describes each follower.
func (t *Tracker) ListGateways(now time.Time) (gateways []health.Gateway) {
	for _, id := range t.config.ListFollowers() {
		gateway := health.Gateway{NodeKey: id}
		if index := t.findRecord(id); index >= 0 {
			if gateway.Name = t.records[index].Name; t.records[index].isCurrent(now) {
				gateway.Release, gateway.ProtocolVersion = t.records[index].Release, t.records[index].Version
			}
		}
		gateway.Name = cmp.Or(gateway.Name, id.String())
		gateways = append(gateways, gateway)
	}
	return gateways
}
