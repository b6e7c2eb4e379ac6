package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/internal/core/upgrade"
	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/protocol"
)

const (
	// versionFileName is in the data and the signer directory once a version above protocol.FirstRollingVersion is active.
	versionFileName   = "protocol-version"
	versionFileFormat = "version %d in epoch %d\n"
	versionRetryDelay = 10 * time.Second
)

func (n *Node) createUpgradeTracker(context.Context) error {
	n.Upgrades = upgrade.NewTracker(upgrade.Config{
		NetworkID: n.Genesis.ComputeNetworkID(), Key: n.Key, Name: n.getName(), Release: GetRelease(), Version: protocol.Version,
		OffsiteGateways: n.Config.OffsiteGateways,
		Network:         n.Network, Logger: n.Logger, ListFollowers: func() []peer.ID { return n.role.Directory.ListFollowers() },
	})
	return nil
}

func (n *Node) getName() string { return cmp.Or(n.Config.Name, n.Config.Advertise) }

func (n *Node) listVersionPaths() []string {
	return []string{filepath.Join(n.Config.DataDirectory, versionFileName), filepath.Join(n.Config.SignerDirectory, versionFileName)}
}

// checkStoredVersion refuses directories that may hold records of a later version, before anything mistakes those for damage.
func (n *Node) checkStoredVersion(context.Context) error {
	for _, path := range n.listVersionPaths() {
		text, err := os.ReadFile(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		document := &protocol.StakeDocument{Shard: n.Config.Shard}
		if _, err := fmt.Sscanf(string(text), versionFileFormat, &document.ProtocolVersion, &document.Epoch); err != nil {
			n.Logger.Warn("the version file is damaged, and will be written again", "path", path, "error", err)
		} else if err := ledger.CheckSupport(document, protocol.Version); err != nil {
			return err
		}
	}
	return nil
}

// versionGuard stops a node whose shard has activated a version that it lacks, and records each activation on its disks.
type versionGuard struct {
	*Node
	stop            context.CancelCauseFunc
	recordedVersion uint64
	retryAt         time.Time
}

func (n *Node) startVersionGuard(stop context.CancelCauseFunc) *versionGuard {
	guard := &versionGuard{Node: n, stop: stop, recordedVersion: protocol.FirstRollingVersion}
	// No block of the next epoch is executed before the listeners of the closing block have returned.
	n.observed.OnCommit(func(now time.Time, _ []*ledger.Result, _ *protocol.CertifiedHeader) { guard.checkVersion(now) })
	return guard
}

// checkVersion also reads the directory, which verifies epoch changes that the chain has not reached and perhaps cannot decode.
func (g *versionGuard) checkVersion(now time.Time) {
	document := &cmp.Or(g.observed.GetStoredCommittee(), g.observed.GetCommitted().Committee).Document
	if newest := &g.role.Directory.GetCommittee(g.Config.Shard).Document; newest.ProtocolVersion > document.ProtocolVersion {
		document = newest
	}
	if document.ProtocolVersion <= g.recordedVersion || now.Before(g.retryAt) {
		return
	}
	var err error
	content := fmt.Appendf(nil, versionFileFormat, document.ProtocolVersion, document.Epoch)
	for _, path := range g.listVersionPaths() {
		err = errors.Join(err, atomicfile.WriteBytes(path, content, 0o600))
	}
	if err != nil {
		g.retryAt = now.Add(versionRetryDelay)
		g.Logger.Warn("cannot record the active protocol version", "error", err)
	} else {
		g.recordedVersion = document.ProtocolVersion
	}
	if err := ledger.CheckSupport(document, protocol.Version); err != nil {
		g.stop(err)
	} else {
		g.Logger.Info("a protocol version is active", "protocol_version", document.ProtocolVersion, "epoch", document.Epoch)
	}
}
