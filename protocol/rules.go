package protocol

import (
	"cmp"
	"time"

	"github.com/nalora/nalora/protocol/codec"
)

// FirstRollingVersion is the first version whose Rules the stake document selects. Earlier ones were installed on all nodes
// together, so documents do not name them, and the tags of their bodies do.
const FirstRollingVersion = 5

// FormatVersion selects Rules. The zero value stands for FirstRollingVersion.
type FormatVersion uint8

// The versions that have rules of their own. Version 3 added only transactions that version 2 could not decode.
const (
	Version1 FormatVersion = 1
	Version2 FormatVersion = 2
	Version4 FormatVersion = 4
	Version5 FormatVersion = 5
)

// StateLayout is the arrangement of the leaves of Header.Accounts; see AccountLink. No block has a lower one than its parent.
type StateLayout uint8

// State layouts.
const (
	// LayoutPlain has one leaf for each account, without a blind.
	LayoutPlain StateLayout = iota
	// LayoutPaired has a blinded leaf and then a link leaf for each account.
	LayoutPaired
	// LayoutSplit has all link leaves in the left subtree of the root, and all blinded leaves in the right one.
	LayoutSplit
)

// Rules holds every difference between the versions in how a block executes.
type Rules struct {
	testRules      //nolint:unused // Only the test version has fields.
	Version        FormatVersion
	bodyTagVersion uint8
	Layout         StateLayout
	// AcceptsFeeLimits admits transactions of version 2, and reserves the nonces above KeyedNonceBase for payment keys.
	AcceptsFeeLimits      bool
	RecordsFormerNodeKeys bool
	// ProtectsValidatorKeys refuses the reuse of former node keys, and of the keys of a validator that has left.
	ProtectsValidatorKeys bool
	// WaitsForSuccessors keeps a leaving member in the committee until enough stake is ready to replace it.
	WaitsForSuccessors bool
	// ChecksResolutions rejects a resolution that repeats a bank reference, or sets a fee that its submitter could not pay.
	ChecksResolutions bool
	// AcceptsRestartNotices lets the first notice of a block append restart markers.
	AcceptsRestartNotices bool
	// ExecutesRestartOrders admits Notice.RestartOrder.
	ExecutesRestartOrders bool
	// RequiresActivationStake activates a version with IsActivationStake instead of a quorum, and accepts withdrawn announcements.
	RequiresActivationStake bool
	// AcceptsAuthorizations admits KindAuthorize, KindRelease and KindCapture.
	AcceptsAuthorizations bool
	// RecentKeyLifetime is how long a shard keeps a payment key beyond its newest MaxRecentKeys, up to MaxRetainedKeys.
	RecentKeyLifetime time.Duration
}

// allRules is ordered by version.
var allRules = buildRules()

func buildRules() []Rules {
	version1 := Rules{Version: Version1, bodyTagVersion: 1}

	version2 := version1
	version2.Version, version2.bodyTagVersion, version2.Layout = Version2, 2, LayoutPaired
	version2.AcceptsFeeLimits, version2.RecordsFormerNodeKeys = true, true

	version4 := version2
	version4.Version, version4.bodyTagVersion = Version4, 3
	version4.ProtectsValidatorKeys, version4.WaitsForSuccessors = true, true
	version4.ChecksResolutions, version4.AcceptsRestartNotices = true, true

	version5 := version4
	version5.Version, version5.bodyTagVersion, version5.Layout = Version5, 5, LayoutSplit
	version5.AcceptsAuthorizations = true
	version5.RecentKeyLifetime = 20 * time.Second
	version5.RequiresActivationStake, version5.ExecutesRestartOrders = true, true

	return []Rules{version1, version2, version4, version5}
}

// GetRules returns the rules of the newest version up to v. The caller must not modify them.
func (v FormatVersion) GetRules() *Rules {
	index := len(allRules) - 1
	for allRules[index].Version > cmp.Or(v, FirstRollingVersion) {
		index--
	}
	return &allRules[index]
}

// IsCurrent reports whether a leader may propose a body with v, which then executes under the rules of its stake document.
func (v FormatVersion) IsCurrent() bool { return v == 0 || v >= FirstRollingVersion }

// GetActiveVersion returns the protocol version under which the committee of d proposes blocks.
func (d *StakeDocument) GetActiveVersion() uint64 { return max(d.ProtocolVersion, FirstRollingVersion) }

// GetRules returns the rules of GetActiveVersion, or this build's newest if it lacks those.
func (d *StakeDocument) GetRules() *Rules {
	return FormatVersion(min(d.GetActiveVersion(), Version)).GetRules()
}

// SelectRules returns the rules under which b executes in the epoch of document.
func (b *Body) SelectRules(document *StakeDocument) *Rules {
	if b.Version.IsCurrent() {
		return document.GetRules()
	}
	return b.Version.GetRules()
}

// codeBodyTag codes v as the tag of a Body. Decoding yields the zero value from FirstRollingVersion on.
func (v *FormatVersion) codeBodyTag(c *codec.Codec) {
	tag := tagBody
	tag.Version = v.GetRules().bodyTagVersion
	if encoded := c.Buffer(); c.IsDecoding() {
		tag.Version, *v = Version5.GetRules().bodyTagVersion, 0
		for _, rules := range allRules {
			if len(encoded) >= 4 && encoded[3] == rules.bodyTagVersion && !rules.Version.IsCurrent() {
				tag.Version, *v = rules.bodyTagVersion, rules.Version
			}
		}
	}
	c.Tag(tag)
}
