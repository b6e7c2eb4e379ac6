package coldstore

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/nalora/nalora/protocol"
)

// The blocks that a restart ceremony has reverted stay in the archive, and their certificates stay valid. So every node uploads the
// first block after a ceremony at once, as an object of blocks under a name of its own.
const (
	restartsPrefix    = "restarts/"
	restartNameFormat = "%016x-%016x-%016x"
)

// Restart is what the name of such an object claims. Epoch and Height are those of the block, and View is that of the order.
type Restart struct {
	View, Epoch, Height uint64

	copies copySet
}

func (r *Restart) getName(prefix string) string {
	return prefix + restartsPrefix + fmt.Sprintf(restartNameFormat, r.View, r.Epoch, r.Height)
}

// IsRedundant reports whether RequiredCopies list r.
func (r *Restart) IsRedundant() bool { return r.copies.countCopies() >= RequiredCopies }

// writeRestarts repeats an upload until every copy has taken it. The series report a failing copy.
func (a *Archiver) writeRestarts(ctx context.Context) {
	var restart Restart
	for interval := pollInterval; ; {
		if registry := a.config.Chain.GetCommitted().Registry; registry.RestartView != restart.View {
			restart, interval = Restart{View: registry.RestartView, Height: registry.RestartHeight + 1}, pollInterval
		}
		if restart.View != 0 && restart.copies != a.archive.getAllCopies() {
			a.uploadRestart(&restart)
			interval = min(2*interval, maxRetryInterval)
		} else {
			interval = pollInterval
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
	}
}

// uploadRestart adds the copies that take the object to restart.copies. A node that lacks the block leaves it to the others.
func (a *Archiver) uploadRestart(restart *Restart) {
	frames, err := a.buildBlocks(segment{Begin: restart.Height, End: restart.Height + 1})
	if err != nil {
		return
	}
	header, headerErr := a.config.Chain.ReadHeader(restart.Height)
	data, err := a.archive.encodeObject(frames)
	if err != nil || headerErr != nil {
		return
	}
	restart.Epoch = header.Epoch
	for _, index := range (a.archive.getAllCopies() &^ restart.copies).listIndexes() {
		target := remoteObject{ctx: a.archive.ctx, store: a.archive.config.Copies[index], name: restart.getName(a.archive.prefix)}
		if target.uploadAll(data) == nil {
			restart.copies |= 1 << index
		}
	}
}

// ListRestarts returns the oldest first.
func (r *Recovery) ListRestarts() (restarts []Restart, _ error) {
	names, failures := r.archive.listNames(r.archive.prefix+restartsPrefix, "")
	for name, copies := range names {
		restart := Restart{copies: copies}
		_, err := fmt.Sscanf(path.Base(name), restartNameFormat, &restart.View, &restart.Epoch, &restart.Height)
		if err == nil && restart.getName(r.archive.prefix) == name && restart.Height+1 > 1 {
			restarts = append(restarts, restart)
		}
	}
	slices.SortFunc(restarts, func(left, right Restart) int { return cmp.Compare(left.getName(""), right.getName("")) })
	return restarts, r.recordFailures(failures)
}

// ReadRestart returns the first copy of restart whose block has the order's notice, and whose certificate verifies under document.
func (r *Recovery) ReadRestart(restart *Restart, document *protocol.StakeDocument) (*Segment, error) {
	claimed := claim{segment: segment{Begin: restart.Height, End: restart.Height + 1}, copies: restart.copies}
	return r.readAnyCopy(claimed, restart.getName(r.archive.prefix), func(loaded *Segment) error {
		if notices := loaded.Blocks[0].Body.Notices; len(notices) == 0 || notices[0].RestartView != restart.View {
			return fmt.Errorf("%w: its block has no restart notice of view %d", errInvalid, restart.View)
		}
		return loaded.Proofs[0].Certified.Verify(r.archive.config.Network, document)
	})
}
