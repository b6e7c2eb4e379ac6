package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"net/url" //nolint:depguard // It only parses, and performs no I/O.
	"slices"
	"strings"

	"github.com/nalora/nalora/protocol/codec"
)

const (
	// MaxGatewaysPerShard bounds the gateways that one client uses for a shard.
	MaxGatewaysPerShard = 64
	// MaxGatewayListBytes bounds the encoding of a GatewayList.
	MaxGatewayListBytes = 1 << 20
	// GatewayListHTTPHeader names the response header with the sequence number of a gateway's list, or 0 if it has none.
	GatewayListHTTPHeader = "Nalora-Gateway-List"

	maxUnionChanges  = 256
	maxURLBytes      = 256
	maxOperatorBytes = 128
)

var (
	tagGateways        = codec.Tag{Domain: "GW", Version: 3}
	tagGatewayDecision = codec.Tag{Domain: "GD", Version: 3}
	tagGatewayList     = codec.Tag{Domain: "GL", Version: 3}
)

// ErrOutdatedGatewayList means that a GatewayList cannot replace the one that its receiver holds.
var ErrOutdatedGatewayList = errors.New("outdated gateway list")

// GatewayListPath returns the HTTP path of the newest GatewayList of network.
func GatewayListPath(network NetworkID) string {
	return fmt.Sprintf("/v1/networks/%s/gateways", network)
}

// Gateway is the public address of a gateway.
type Gateway struct {
	Shard    ShardID `toml:"shard"    json:"shard"`
	URL      string  `toml:"url"      json:"url"`      // https, or http without TLS.
	Operator string  `toml:"operator" json:"operator"` // Gateways of one operator count as one witness.
}

// Code implements codec.Value.
func (g *Gateway) Code(c *codec.Codec) {
	g.Shard.Code(c)
	c.String(&g.URL, maxURLBytes)
	c.String(&g.Operator, maxOperatorBytes)
}

// Gateways are the data sources and witnesses of a client.
type Gateways []Gateway

// Code implements codec.Value.
func (g *Gateways) Code(c *codec.Codec) {
	c.Tag(tagGateways)
	codec.List(c, (*[]Gateway)(g), MaxShards*MaxGatewaysPerShard, (*Gateway).Code)
}

// Validate checks each gateway, and the limit per shard.
func (g Gateways) Validate(shardCount int) error {
	gatewayCounts := make([]int, shardCount)
	for index, gateway := range g {
		parsed, err := url.Parse(gateway.URL)
		switch {
		case err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https"):
			return fmt.Errorf(`gateway %d: key "url" is %q, expected an http or https URL`, index, gateway.URL)
		case gateway.Operator == "":
			return fmt.Errorf(`gateway %d: key "operator" is missing`, index)
		case int(gateway.Shard) >= shardCount:
			return fmt.Errorf(`gateway %d: key "shard": %w %d`, index, ErrUnknownShard, gateway.Shard)
		}
		if gatewayCounts[gateway.Shard]++; gatewayCounts[gateway.Shard] > MaxGatewaysPerShard {
			return fmt.Errorf("shard %d has more than %d gateways", gateway.Shard, MaxGatewaysPerShard)
		}
	}
	return nil
}

// GatewayDecision is the message that union keys sign to approve a GatewayList.
type GatewayDecision struct {
	Network      NetworkID `json:"network"`
	Sequence     uint64    `json:"sequence,string"` // From 1. A list replaces those with lower numbers.
	GatewaysHash Hash      `json:"gateways_hash"`
	// NextUnion, if not nil, approves all later lists.
	NextUnion *Union `json:"next_union,omitempty"`
}

// Code implements codec.Value.
func (d *GatewayDecision) Code(c *codec.Codec) {
	c.Tag(tagGatewayDecision)
	d.Network.Code(c)
	c.Varint(&d.Sequence)
	d.GatewaysHash.Code(c)
	codec.Optional(c, &d.NextUnion, (*Union).Code)
}

// ApprovedDecision is a GatewayDecision with its signatures.
type ApprovedDecision struct {
	Decision  GatewayDecision `json:"decision"`
	Approvals []Approval      `json:"approvals"`
}

// Code implements codec.Value.
func (a *ApprovedDecision) Code(c *codec.Codec) {
	a.Decision.Code(c)
	codec.List(c, &a.Approvals, maxUnionKeys, (*Approval).Code)
}

// GatewayList names a network's current gateways. It verifies from the genesis alone, so no validator key can influence it.
type GatewayList struct {
	// UnionChanges are the decisions of all earlier lists that have a NextUnion, the oldest first.
	UnionChanges []ApprovedDecision `json:"union_changes"`
	Current      ApprovedDecision   `json:"current"`
	Gateways     Gateways           `json:"gateways"`
	// RetiredURLs are those that only the previous list has. Wallets still ask them, so they must get this list too.
	// They are neither signed nor encoded.
	RetiredURLs []string `json:"retired_urls,omitempty"`
}

// NewGatewayList returns the unapproved successor of previous, which is nil for a network's first list. nextUnion can be nil.
func NewGatewayList(network NetworkID, previous *GatewayList, gateways Gateways, nextUnion *Union) *GatewayList {
	decision := GatewayDecision{
		Network: network, Sequence: previous.GetSequence() + 1, GatewaysHash: HashValue(&gateways), NextUnion: nextUnion,
	}
	return &GatewayList{UnionChanges: previous.listUnionChanges(), Current: ApprovedDecision{Decision: decision}, Gateways: gateways}
}

// Code implements codec.Value.
func (l *GatewayList) Code(c *codec.Codec) {
	c.Tag(tagGatewayList)
	codec.List(c, &l.UnionChanges, maxUnionChanges, (*ApprovedDecision).Code)
	l.Current.Code(c)
	l.Gateways.Code(c)
}

// GetSequence returns the sequence number of l, or 0 if l is nil.
func (l *GatewayList) GetSequence() uint64 {
	if l == nil {
		return 0
	}
	return l.Current.Decision.Sequence
}

// Approve adds the signature of key, and replaces an earlier one by the same key.
func (l *GatewayList) Approve(key *PrivateKey) {
	l.Current.Approvals = AddApproval(l.Current.Approvals, key, &l.Current.Decision)
}

// listUnionChanges returns the UnionChanges of a successor of l, which can be nil.
func (l *GatewayList) listUnionChanges() []ApprovedDecision {
	switch {
	case l == nil:
		return nil
	case l.Current.Decision.NextUnion == nil:
		return l.UnionChanges
	}
	return append(slices.Clip(l.UnionChanges), l.Current)
}

// CheckSuccession checks that l can replace previous, which can be nil: it has a higher sequence number, and contains every
// union change of previous. So keys that previous has retired approve nothing. It verifies no signature. Errors wrap
// ErrOutdatedGatewayList.
func (l *GatewayList) CheckSuccession(previous *GatewayList) error {
	if l.GetSequence() <= previous.GetSequence() {
		return fmt.Errorf("%w: its sequence number is %d, expected more than %d",
			ErrOutdatedGatewayList, l.GetSequence(), previous.GetSequence())
	}
	return checkUnionChanges(l.UnionChanges, previous.listUnionChanges())
}

// CheckUnionChanges checks that l contains or makes every union change of other, whatever their sequence numbers are. It verifies
// no signature. Errors wrap ErrOutdatedGatewayList.
func (l *GatewayList) CheckUnionChanges(other *GatewayList) error {
	return checkUnionChanges(l.listUnionChanges(), other.listUnionChanges())
}

func checkUnionChanges(changes, required []ApprovedDecision) error {
	for index, change := range required {
		if index >= len(changes) || HashValue(&changes[index].Decision) != HashValue(&change.Decision) {
			return fmt.Errorf("%w: it lacks the union change of list %d", ErrOutdatedGatewayList, change.Decision.Sequence)
		}
	}
	return nil
}

// Verify checks l against genesis, whose ID is network.
func (l *GatewayList) Verify(genesis *Genesis, network NetworkID) error {
	union, err := l.VerifyProposal(genesis, network)
	if err == nil {
		err = union.VerifyApprovals(l.Current.Approvals, &l.Current.Decision)
	}
	return err
}

// VerifyProposal is Verify without the approvals of l.Current. It returns the union that must give them.
func (l *GatewayList) VerifyProposal(genesis *Genesis, network NetworkID) (*Union, error) {
	if err := l.validateGateways(len(genesis.Shards)); err != nil {
		return nil, err
	}
	union, sequence := &genesis.Union, uint64(0)
	for index := range l.UnionChanges {
		change := &l.UnionChanges[index]
		if change.Decision.NextUnion == nil {
			return nil, fmt.Errorf("union change %d names no union", index)
		}
		err := cmp.Or(change.Decision.validate(network, sequence), union.VerifyApprovals(change.Approvals, &change.Decision))
		if err != nil {
			return nil, fmt.Errorf("union change %d: %w", index, err)
		}
		union, sequence = change.Decision.NextUnion, change.Decision.Sequence
	}
	return union, l.Current.Decision.validate(network, sequence)
}

func (d *GatewayDecision) validate(network NetworkID, previousSequence uint64) error {
	switch {
	case d.Network != network:
		return fmt.Errorf("%w: the gateway list is for %s, expected %s", ErrWrongNetwork, d.Network, network)
	case d.Sequence <= previousSequence:
		return fmt.Errorf("the sequence number is %d, expected more than %d", d.Sequence, previousSequence)
	case d.NextUnion != nil:
		return d.NextUnion.Validate()
	}
	return nil
}

// validateGateways also requires a gateway for each shard, and distinct URLs, so that one server is not two witnesses.
func (l *GatewayList) validateGateways(shardCount int) error {
	if err := l.Gateways.Validate(shardCount); err != nil {
		return err
	}
	isListed, hasGateway := map[string]bool{}, make([]bool, shardCount)
	for index, gateway := range l.Gateways {
		base := strings.TrimSuffix(gateway.URL, "/")
		if isListed[base] {
			return fmt.Errorf("gateway %d: the URL %q is repeated", index, gateway.URL)
		}
		if len(gateway.URL) > maxURLBytes || len(gateway.Operator) > maxOperatorBytes {
			return fmt.Errorf("gateway %d: the URL exceeds %d bytes, or the operator %d", index, maxURLBytes, maxOperatorBytes)
		}
		isListed[base], hasGateway[gateway.Shard] = true, true
	}
	switch shard := slices.Index(hasGateway, false); {
	case shard >= 0:
		return fmt.Errorf("the list has no gateway for shard %d", shard)
	case len(l.UnionChanges) > maxUnionChanges || len(codec.Encode(l)) > MaxGatewayListBytes:
		return fmt.Errorf("the list exceeds %d union changes or %d bytes", maxUnionChanges, MaxGatewayListBytes)
	case HashValue(&l.Gateways) != l.Current.Decision.GatewaysHash:
		return fmt.Errorf("%w: the gateways do not match gateways_hash", ErrInvalidProof)
	}
	return nil
}
