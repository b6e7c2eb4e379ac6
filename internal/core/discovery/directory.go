package discovery

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// Archive reads the epoch changes of the node's own shard. It is called off the event loop.
type Archive interface {
	// ReadEpochChange returns the change that closes epoch.
	ReadEpochChange(epoch uint64) (*protocol.EpochChange, error)
}

// Contact is a peer with a configured address.
type Contact struct {
	NodeKey peer.ID
	Address string
}

// Config holds the dependencies of a Directory.
type Config struct {
	Genesis *protocol.Genesis
	Shard   protocol.ShardID
	Key     *protocol.PrivateKey
	Address string // The address that this node advertises.
	Seeds   []Contact
	// Upstreams replace the validators of Shard as the peers that this node polls and stays connected to.
	Upstreams []Contact
	Followers []peer.ID
	FS        vfs.FS
	Path      string // Of the file that caches committees and addresses, in an existing directory.
	Archive   Archive
	Network   peer.Network
	Executor  peer.Executor
	Random    *rand.Rand
	Logger    *slog.Logger
	Publish   func(peer.Routes) // Receives each new table of routes. It may be nil.
}

// Directory is the peer.Component for peer.TopicDirectory.
type Directory struct {
	config        Config
	network       protocol.NetworkID
	self          peer.ID
	shards        []shardState
	memberShards  map[peer.ID]protocol.ShardID // Of the newest and previous committees.
	records       map[peer.ID]*Record          // The records of members, candidates, referrals, followers and this node.
	candidates    []peer.ID
	formerMembers []peer.ID
	relayPeers    []peer.ID
	isAbandoned   func(closing *protocol.CertifiedHeader) bool // Nil until RefuseAbandoned.

	isStarted          bool
	hasReplacedRecord  bool
	shouldAnnounce     bool
	areRoutesStale     bool
	archiveReaders     map[peer.ID]bool // The peers for which a read is in progress.
	unknownReadLimiter *rate.Limiter
	nextPushAt         time.Time
	hasUnpushedUpdates bool
	poller             poller
	saver              saver
}

// Open returns a directory that starts from the file at config.Path, or from the genesis if the file is
// absent or damaged.
func Open(config Config) (*Directory, error) {
	if int(config.Shard) >= len(config.Genesis.Shards) {
		return nil, fmt.Errorf("%w %d: the genesis has %d shards", protocol.ErrUnknownShard, config.Shard, len(config.Genesis.Shards))
	}
	if err := checkAddress(config.Address); err != nil {
		return nil, err
	}
	d := &Directory{
		config: config, network: config.Genesis.ComputeNetworkID(), self: config.Key.PublicKey(),
		shards: make([]shardState, len(config.Genesis.Shards)), records: map[peer.ID]*Record{},
		poller: poller{nextReverseAt: map[peer.ID]time.Time{}}, archiveReaders: map[peer.ID]bool{},
		unknownReadLimiter: rate.NewLimiter(unknownReadsPerSecond, unknownReadsPerSecond),
	}
	for index := range d.shards {
		d.shards[index].committee = config.Genesis.BuildCommittee(protocol.ShardID(index))
	}
	if err := d.loadFile(); err != nil {
		config.Logger.Warn("ignoring the directory cache; seeds will replace it", "path", config.Path, "error", err)
	}
	d.indexMembers()
	d.publishRoutes()
	return d, nil
}

// GetCommittee returns the newest verified committee of shard, or nil if there is no such shard.
func (d *Directory) GetCommittee(shard protocol.ShardID) *protocol.Committee {
	if int(shard) >= len(d.shards) {
		return nil
	}
	return d.shards[shard].committee
}

// GetEpochChange returns the change that closes closedEpoch of shard if it is among the newest few, or nil. Any goroutine may
// call it, so that the unauthenticated requests of wallets do not reach the event loop.
func (d *Directory) GetEpochChange(shard protocol.ShardID, closedEpoch uint64) *protocol.EpochChange {
	if int(shard) < len(d.shards) {
		if changes := d.shards[shard].listChangesFrom(closedEpoch); len(changes) > 0 {
			return changes[0]
		}
	}
	return nil
}

// FindShard returns the shard whose newest or previous committee has the node key id.
func (d *Directory) FindShard(id peer.ID) (shard protocol.ShardID, isMember bool) {
	shard, isMember = d.memberShards[id]
	return shard, isMember
}

// IsCandidate reports whether id was in the last call of SetCandidates.
func (d *Directory) IsCandidate(id peer.ID) bool { return slices.Contains(d.candidates, id) }

// Observe adopts an epoch change that the caller has verified. It may skip epochs, and an old one is ignored.
func (d *Directory) Observe(change *protocol.EpochChange) {
	shard := change.Next.Document.Shard
	if d.shards[shard].adoptChange(change) {
		d.handleCommitteeChange(shard, d.isContactFor(shard))
	}
}

// RefuseAbandoned makes the directory ignore a peer's epoch change for whose closing header isAbandoned holds, unless another
// change follows for which it does not.
func (d *Directory) RefuseAbandoned(isAbandoned func(closing *protocol.CertifiedHeader) bool) {
	d.isAbandoned = isAbandoned
}

// ObserveDocuments takes verified stake documents, of which any may be nil, as starting points, so that only
// the epoch change that introduces each must be fetched. It is cheap when none is new.
func (d *Directory) ObserveDocuments(documents []*protocol.StakeDocument) {
	for _, document := range documents {
		if document != nil && document.Epoch > d.shards[document.Shard].getNextClosedEpoch()+1 {
			d.shards[document.Shard].anchor = document
			d.poller.resetInterval()
		}
	}
}

// SetCandidates admits the node keys that are about to join this node's shard, and connects to them.
func (d *Directory) SetCandidates(ids []peer.ID) {
	if slices.Equal(ids, d.candidates) {
		return
	}
	d.shouldAnnounce = d.shouldAnnounce || (slices.Contains(ids, d.self) && !d.IsCandidate(d.self))
	d.candidates, d.areRoutesStale = slices.Clone(ids), true
	d.poller.resetInterval()
}

// SetFormerMembers accepts connections from validators that have left this node's shard, and may still
// have blocks to hand over. It does not connect to them.
func (d *Directory) SetFormerMembers(ids []peer.ID) {
	if !slices.Equal(ids, d.formerMembers) {
		d.formerMembers, d.areRoutesStale = slices.Clone(ids), true
	}
}

// IsFormerMember reports whether SetFormerMembers has named id.
func (d *Directory) IsFormerMember(id peer.ID) bool { return slices.Contains(d.formerMembers, id) }

// SetConfiguredPeers replaces Config.Followers and Config.Seeds.
func (d *Directory) SetConfiguredPeers(followers []peer.ID, seeds []Contact) {
	d.config.Followers, d.config.Seeds, d.areRoutesStale = followers, seeds, true
	d.poller.resetInterval()
}

// ListFollowers returns the configured followers. The caller must not modify them.
func (d *Directory) ListFollowers() []peer.ID { return d.config.Followers }

// IsSeed reports whether id is a configured seed.
func (d *Directory) IsSeed(id peer.ID) bool {
	return slices.Contains(listContactKeys(d.config.Seeds), id)
}

// IsFollower reports whether id is a configured follower.
func (d *Directory) IsFollower(id peer.ID) bool { return slices.Contains(d.config.Followers, id) }

// SetRelayPeers keeps bulk connections to ids open, so that a slice never waits for a handshake.
func (d *Directory) SetRelayPeers(ids []peer.ID) {
	if !slices.Equal(ids, d.relayPeers) {
		d.relayPeers, d.areRoutesStale = slices.Clone(ids), true
	}
}

// Handle implements peer.Component.
func (d *Directory) Handle(now time.Time, from peer.ID, _ peer.Topic, payload []byte) error {
	var received Message
	if err := codec.Decode(payload, &received); err != nil {
		return err
	}
	if err := received.validate(len(d.shards)); err != nil {
		return err
	}
	d.signFirstRecord(now)
	updates, err := d.verifyMessage(now, from, &received)
	if err != nil {
		return err
	}
	d.poller.warnAt = time.Time{}
	hasUpdates := false
	for index := range updates {
		hasUpdates = d.applyUpdate(now, &updates[index], received.Shard != d.config.Shard) || hasUpdates
	}
	if len(received.Summaries) > 0 {
		d.serveRequest(now, from, &received)
	}
	d.followUpMessage(now, from, &received, hasUpdates)
	return nil
}

// Tick implements peer.Component.
func (d *Directory) Tick(now time.Time) time.Time {
	d.signFirstRecord(now)
	if d.areRoutesStale {
		d.publishRoutes()
	}
	if d.shouldAnnounce {
		d.shouldAnnounce = false
		d.sendMessage(&Message{Sections: d.buildOwnRecordSections()}, d.listShardPeers()...)
	}
	return peer.PickEarliest(d.pollPeers(now), d.pushUpdates(now), d.saveFile(now))
}

func (d *Directory) handleCommitteeChange(shard protocol.ShardID, shouldForward bool) {
	d.indexMembers()
	d.areRoutesStale, d.saver.isDirty = true, true
	d.poller.nextOverdueAt = time.Time{}
	if shouldForward || shard == d.config.Shard {
		d.shards[shard].hasUnpushedChange, d.hasUnpushedUpdates = true, true
	}
}

func (d *Directory) sendMessage(sent *Message, recipients ...peer.ID) {
	sent.Shard = d.config.Shard
	payload := codec.Encode(sent)
	for _, recipient := range recipients {
		d.config.Network.Send(recipient, peer.TopicDirectory, payload)
	}
}
