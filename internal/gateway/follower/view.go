package follower

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol"
)

// retainedViews covers 20 s at the highest block rate.
const retainedViews = 1024

// maxLag is about twice the time from a proposal to its commit at a gateway of a saturated shard.
const maxLag = 600 * time.Millisecond

// View is the shard under one certified header. It is immutable.
type View struct {
	Tip       *protocol.CertifiedHeader
	Version   *ledger.Version // Its header is that of Tip.
	ArrivedAt time.Time
	// TransactionCount and CreditCount cover the blocks since the previous view.
	TransactionCount, CreditCount int

	replaced chan struct{}
}

// Replaced is closed once a newer view exists.
func (v *View) Replaced() <-chan struct{} { return v.replaced }

// newView trims the certificate of tip, unless its epoch has closed. With 25 members, a result then fits two datagrams.
func newView(now time.Time, tip *protocol.CertifiedHeader, version *ledger.Version) *View {
	if document := &version.Committee.Document; document.Epoch == tip.Header.Epoch {
		tip = &protocol.CertifiedHeader{Header: tip.Header, Certificate: tip.Certificate.Trim(document)}
	}
	return &View{Tip: tip, Version: version, ArrivedAt: now}
}

// ProvePeerCommittee proves the stake document that the state records for the shard peer.
func (v *View) ProvePeerCommittee(peer protocol.ShardID) *protocol.PeerCommitteeProof {
	return &protocol.PeerCommitteeProof{
		Header: *v.Tip, Channel: v.Version.BuildChannelTable().ProveChannel(peer), Document: *v.Version.PeerDocuments[peer],
	}
}

// viewHistory holds the newest views.
type viewHistory struct {
	mutex sync.RWMutex
	views []*View // Oldest first.
}

func (h *viewHistory) appendView(view *View) {
	// The signer bitmap aliases the message that brought the blocks, which a retained view must not keep alive.
	view.Tip, view.replaced = new(*view.Tip), make(chan struct{})
	view.Tip.Certificate.Signers = slices.Clone(view.Tip.Certificate.Signers)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.views) > 0 {
		close(h.views[len(h.views)-1].replaced)
	}
	h.views = append(h.views[max(0, len(h.views)+1-retainedViews):], view)
}

func (h *viewHistory) listViews() []*View {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return slices.Clip(h.views)
}

// GetView returns the newest view, or nil until the gateway has caught up for the first time. Afterwards
// the view can become stale, which its header's time shows.
func (f *Follower) GetView() *View {
	if views := f.history.listViews(); len(views) > 0 {
		return views[len(views)-1]
	}
	return nil
}

// IsLagging reports whether the newest block arrived over maxLag after its time. A fast clock also causes that.
func (f *Follower) IsLagging() bool {
	view := f.GetView()
	return view != nil && view.ArrivedAt.Sub(view.Tip.Header.Time.Time()) > maxLag
}

// ListViews returns the retained views above afterHeight, oldest first. The caller must not modify the list.
func (f *Follower) ListViews(afterHeight uint64) []*View {
	views := f.history.listViews()
	return views[sort.Search(len(views), func(index int) bool { return views[index].Tip.Header.Height > afterHeight }):]
}

// WaitForView returns the newest view as soon as isSufficient accepts it, or nil when ctx ends first.
// The gateway must have caught up.
func (f *Follower) WaitForView(ctx context.Context, isSufficient func(*View) bool) *View {
	for {
		view := f.GetView()
		if isSufficient(view) {
			return view
		}
		select {
		case <-view.replaced:
		case <-ctx.Done():
			return nil
		}
	}
}
