package simulation

import (
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/upgrade"
	"github.com/nalora/nalora/protocol"
)

// upgradeDriver upgrades the hosts of a run. It needs a second protocol version, so only the build tag version6 has one.
type upgradeDriver interface {
	startUpgrade(w *world)
	createTracker(p *process) *upgrade.Tracker
	wrapComponent(p *process) peer.Component
	// checkReceipt reports whether the new version has added the operation of receipt, which the ledger model then skips.
	checkReceipt(s *shard, result *ledger.Result, receipt *protocol.Receipt) bool
	// findUnconverged describes what the upgrade still lacks, or returns "".
	findUnconverged() (reason string)
}

// createUpgradeTracker returns nil in a run without an upgrade.
func (p *process) createUpgradeTracker() *upgrade.Tracker {
	if driver := p.host.shard.plan.upgrade; driver != nil {
		return driver.createTracker(p)
	}
	return nil
}
