package provision

import (
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/protocol"
)

const (
	inventoryVersion = 1
	// defaultFee is not 0, at which one account could create accounts and store rejections without limit.
	defaultFee = 1
)

// Inventory is the TOML input of a genesis: parameters, accounts and the hosts of the first nodes.
type Inventory struct {
	Version       int               `toml:"version"`
	Name          string            `toml:"name"`
	Time          time.Time         `toml:"time"`
	Fee           uint64            `toml:"fee"`
	Currency      protocol.Currency `toml:"currency"`
	EpochDuration string            `toml:"epoch_duration"`
	Allocations   string            `toml:"allocations"` // Path of a CSV file with the columns address and balance.
	Union         struct {
		Threshold uint64               `toml:"threshold"`
		Keys      []protocol.PublicKey `toml:"keys"`
		Accounts  []protocol.Address   `toml:"accounts"` // One per shard, in order; their count is the number of shards.
		CanFreeze bool                 `toml:"can_freeze"`
	} `toml:"union"`
	// DeclinesOffsiteGateways accepts a shard that does not survive the loss of its site.
	DeclinesOffsiteGateways bool `toml:"decline_offsite_gateways"`

	Validators []InventoryValidator `toml:"validator"`
	Gateways   []InventoryGateway   `toml:"gateway"`
}

// InventoryNode names either an Identity that the node's operator made, or the Shard and Address of
// a node whose keys Generate creates.
type InventoryNode struct {
	Name        string            `toml:"name"`
	Site        string            `toml:"site"`
	Identity    string            `toml:"identity"`
	Shard       *protocol.ShardID `toml:"shard"`
	Address     string            `toml:"address"`
	AdminListen string            `toml:"admin_listen"` // Needed when nodes share a host.
}

// InventoryValidator is a member of a first committee.
type InventoryValidator struct {
	InventoryNode
	Owner *protocol.Address `toml:"owner"` // Only without Identity.
	Stake uint64            `toml:"stake"`
}

// InventoryGateway is a gateway that clients reach at URL.
type InventoryGateway struct {
	InventoryNode
	URL       string `toml:"url"`
	APIListen string `toml:"api_listen"` // The default is the port of an http URL.
	Operator  string `toml:"operator"`
}

// LoadInventory reads an inventory. Paths in it are relative to its file.
func LoadInventory(path string) (*Inventory, error) {
	inventory := &Inventory{Fee: defaultFee, EpochDuration: "24h"}
	if err := configfile.DecodeVersionedFile(path, inventoryVersion, inventory); err != nil {
		return nil, err
	}
	configfile.ResolvePaths(path, &inventory.Allocations)
	var failures []error
	if inventory.Name == "" || inventory.Time.IsZero() || inventory.Allocations == "" || len(inventory.Union.Accounts) == 0 {
		failures = append(failures, errors.New(`the keys "name", "time", "allocations" and "union.accounts" are required`))
	}
	seenNames := map[string]bool{}
	checkNode := func(key string, node *InventoryNode, detailErr error) {
		configfile.ResolvePaths(path, &node.Identity)
		if !config.NamePattern.MatchString(node.Name) || seenNames[node.Name] {
			detailErr = fmt.Errorf("name %q must be unique and match %s", node.Name, config.NamePattern)
		} else if isGenerated := node.Identity == ""; isGenerated != (node.Shard != nil) || isGenerated != (node.Address != "") {
			detailErr = errors.New(`expected either "identity", or "shard" and "address"`)
		}
		seenNames[node.Name] = true
		if detailErr != nil {
			failures = append(failures, fmt.Errorf("%s: %w", key, detailErr))
		}
	}
	for index := range inventory.Validators {
		checkNode(fmt.Sprintf("validator[%d]", index), &inventory.Validators[index].InventoryNode, inventory.Validators[index].validate())
	}
	for index := range inventory.Gateways {
		checkNode(fmt.Sprintf("gateway[%d]", index), &inventory.Gateways[index].InventoryNode, inventory.Gateways[index].applyDefaults())
	}
	if err := errors.Join(failures...); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return inventory, nil
}

func (v *InventoryValidator) validate() error {
	if (v.Identity == "") != (v.Owner != nil) || v.Stake == 0 {
		return errors.New(`expected a positive "stake", and either "identity" or "owner"`)
	}
	return nil
}

func (g *InventoryGateway) applyDefaults() error {
	parsed, err := url.Parse(g.URL)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") || g.Operator == "" {
		return fmt.Errorf(`expected an "operator" and an http or https "url", got %q`, g.URL)
	}
	if g.APIListen == "" && parsed.Scheme == "http" && parsed.Port() != "" {
		g.APIListen = config.DeriveListenAddress(parsed.Host)
	}
	return nil
}
