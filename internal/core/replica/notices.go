package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/consensus"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/ledger/staking"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec"
)

// overdueNoticeResends is the number of times that a member passes a notice to the leader before it complains.
const overdueNoticeResends = 5

var tagNotice = codec.Tag{Domain: "NO", Version: 1}

// noticeMessage is the payload of peer.TopicNotice.
type noticeMessage struct {
	Notice protocol.Notice
}

func (m *noticeMessage) Code(c *codec.Codec) {
	c.Tag(tagNotice)
	m.Notice.Code(c)
}

// noticeKey lets the pool hold one notice of each kind per sender, which bounds it.
type noticeKey struct {
	sender                     peer.ID
	isEvidence, isRestartOrder bool
}

type pooledNotice struct {
	noticeKey
	notice      protocol.Notice
	resendCount int
}

// noticePool holds verified notices until they take effect, and sends this validator's own to the members. Each passes them
// on to the leader, and complains about one that omits them.
type noticePool struct {
	*Replica
	entries []pooledNotice
	// checkedWith is the head against whose registry entries were last checked.
	checkedWith *ledger.Version
	sentAt      time.Time
}

func (p *noticePool) contains(key noticeKey) bool {
	return slices.ContainsFunc(p.entries, func(entry pooledNotice) bool { return entry.noticeKey == key })
}

func (p *noticePool) add(sender peer.ID, notice protocol.Notice) error {
	key := noticeKey{sender: sender, isEvidence: notice.Evidence != nil, isRestartOrder: len(notice.RestartOrder) > 0}
	if p.contains(key) {
		return nil
	}
	err := p.chain.State().CheckNotice(&notice)
	if err == nil {
		p.entries = append(p.entries, pooledNotice{noticeKey: key, notice: notice})
	} else if errors.Is(err, staking.ErrStaleNotice) {
		return nil
	}
	return err
}

func (p *noticePool) addOwn(notice protocol.Notice) {
	if err := p.add(p.self, notice); err != nil {
		p.config.Logger.Error("the ledger refuses this validator's notice", "error", err)
	}
}

func (p *noticePool) handle(from peer.ID, payload []byte) error {
	var message noticeMessage
	if err := codec.Decode(payload, &message); err != nil {
		return err
	}
	return p.add(from, message.Notice)
}

// listPending returns the notices that would take effect on the state's head. It drops those that would
// not, but only while the head is committed, because a speculative block can be rolled back.
func (p *noticePool) listPending() (pending []protocol.Notice) {
	state := p.chain.State()
	head := state.Head()
	isUnchanged := p.checkedWith != nil && p.checkedWith.Registry == head.Registry
	var kept []pooledNotice
	for _, entry := range p.entries {
		if isUnchanged || state.CheckNotice(&entry.notice) == nil {
			pending = append(pending, entry.notice)
			kept = append(kept, entry)
		}
	}
	if len(kept) == len(p.entries) || head.Registry == state.Committed().Registry {
		p.entries, p.checkedWith = kept, head
	} else {
		p.checkedWith = nil
	}
	return pending[:min(len(pending), protocol.MaxBlockNotices)]
}

// HasOverdueNotice implements consensus.Application.
func (a *application) HasOverdueNotice() bool {
	return !a.isExecutionLagging &&
		slices.ContainsFunc(a.notices.entries, func(entry pooledNotice) bool { return entry.resendCount >= overdueNoticeResends })
}

// tick resends the notices once per grace period, and returns when it next must.
func (p *noticePool) tick(now time.Time, status *consensus.Status) time.Time {
	if len(p.entries) == 0 || p.application.isExecutionLagging { // The blocks that wait for execution may hold them.
		return time.Time{}
	}
	if now.Sub(p.sentAt) >= status.GracePeriod {
		p.sentAt = now
		p.listPending()
		for index := range p.entries {
			entry := &p.entries[index]
			entry.resendCount++
			payload := codec.Encode(&noticeMessage{Notice: entry.notice})
			if entry.sender == p.self {
				p.broadcastNotice(payload)
			} else if status.Leader != p.self && entry.resendCount > 1 {
				p.config.Network.Send(status.Leader, peer.TopicNotice, payload)
			}
		}
	}
	return p.sentAt.Add(status.GracePeriod)
}
