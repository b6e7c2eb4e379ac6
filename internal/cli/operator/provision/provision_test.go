package provision_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli/operator/provision"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/protocol"
)

func newAddress(shard protocol.ShardID, keyByte byte) protocol.Address {
	return protocol.NewAddress(shard, protocol.PublicKey{keyByte})
}

// ceremony is a network of one shard whose two validators and one gateway made their own keys. A second gateway has none yet.
type ceremony struct {
	directory              string
	inventory, allocations string
}

func newCeremony(t *testing.T) *ceremony {
	c := &ceremony{directory: t.TempDir(), allocations: fmt.Sprintf("Address;Balance\n%s;1000\n", newAddress(0, 1))}
	c.inventory = fmt.Sprintf(
		"name = 'test'\ntime = 2030-01-01T00:00:00Z\nallocations = 'accounts.csv'\n"+
			"[union]\nthreshold = 1\nkeys = ['%s']\naccounts = ['%s']\n",
		protocol.PublicKey{9}, newAddress(0, 9),
	)
	for index, name := range []string{"alpha", "beta", "public"} {
		settings, err := provision.NewNodeConfig(0, name+".example:7400")
		require.NoError(t, err)
		owner := new(newAddress(0, byte(index)))
		entry := fmt.Sprintf("[[validator]]\nstake = %d\n", 10+index)
		if name == "public" {
			owner, entry = nil, "[[gateway]]\nurl = 'http://public.example:8080'\noperator = 'union'\n"
		}
		_, err = provision.InitializeNode(filepath.Join(c.directory, name), settings, owner)
		require.NoError(t, err)
		c.inventory += entry + fmt.Sprintf("name = '%s'\nsite = 'north'\nidentity = '%[1]s/identity.toml'\n", name)
	}
	c.inventory += "[[gateway]]\nname = 'spare'\nsite = 'south'\nshard = 0\naddress = 'spare.example:7400'\n" +
		"url = 'http://spare.example:8080'\noperator = 'union'\n"
	return c
}

func (c *ceremony) generate(t *testing.T, outputName string) (*provision.Result, error) {
	require.NoError(t, os.WriteFile(filepath.Join(c.directory, "inventory.toml"), []byte(c.inventory), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(c.directory, "accounts.csv"), []byte(c.allocations), 0o600))
	inventory, err := provision.LoadInventory(filepath.Join(c.directory, "inventory.toml"))
	if err != nil {
		return nil, err
	}
	return provision.Generate(inventory, filepath.Join(c.directory, outputName))
}

// loadNode returns the generated configuration of a node, with the signer directory of operatorName.
func (c *ceremony) loadNode(t *testing.T, name, operatorName string) *config.Node {
	settings, err := config.Load(filepath.Join(c.directory, "output", name, provision.ConfigFileName))
	require.NoError(t, err)
	if operatorName != "" {
		settings.SignerDirectory = filepath.Join(c.directory, operatorName, "signer")
	}
	return settings
}

func TestCeremonyIsReproducibleAndHoldsNoKeys(t *testing.T) {
	c := newCeremony(t)
	created, err := c.generate(t, "output")
	require.NoError(t, err)
	repeated, err := c.generate(t, "repeated")
	require.NoError(t, err)
	require.Equal(t, created, repeated)
	require.EqualValues(t, 1021, created.Shards[0].Supply)
	require.NoDirExists(t, filepath.Join(c.directory, "output", "alpha", "signer"))
	_, err = c.generate(t, "output")
	require.ErrorContains(t, err, "already exists")

	verification, err := provision.VerifyNode(c.loadNode(t, "beta", "beta"))
	require.NoError(t, err)
	require.Equal(t, created.ComputeNetworkID(), verification.Network)
	require.EqualValues(t, 11, verification.Validator.Stake)
	network, err := client.LoadNetwork(filepath.Join(c.directory, "output", provision.ClientConfigFileName))
	require.NoError(t, err)
	require.Equal(t, verification.Network, network.ID)
	require.Equal(t, ":8080", c.loadNode(t, "public", "").APIListen)
}

func TestEachShardNeedsAnOffsiteGatewayUnlessDeclined(t *testing.T) {
	c := newCeremony(t)
	_, err := c.generate(t, "output")
	require.NoError(t, err)
	validator := c.loadNode(t, "alpha", "")
	require.Equal(t, "north", validator.Site)
	require.Equal(t, validator.Followers[1:], validator.OffsiteGateways)
	sites, err := provision.LoadSites(filepath.Join(c.directory, "output", provision.SitesFileName))
	require.NoError(t, err)
	network, err := client.LoadNetwork(filepath.Join(c.directory, "output", provision.ClientConfigFileName))
	require.NoError(t, err)
	require.NoError(t, sites.CheckGateways(network.Gateways))
	require.ErrorContains(t, sites.CheckGateways(network.Gateways[:1]), "would not survive")

	c.inventory = "decline_offsite_gateways = true\n" + strings.ReplaceAll(c.inventory, "'south'", "'north'")
	_, err = c.generate(t, "declined")
	require.NoError(t, err)
}

func TestVerifyNodeDetectsSubstitutions(t *testing.T) {
	c := newCeremony(t)
	c.inventory = strings.Replace(c.inventory, "identity = 'beta/identity.toml'",
		fmt.Sprintf("shard = 0\naddress = 'beta.example:7400'\nowner = '%s'", newAddress(0, 1)), 1)
	_, err := c.generate(t, "output")
	require.NoError(t, err)
	_, err = provision.VerifyNode(c.loadNode(t, "beta", "beta"))
	require.ErrorContains(t, err, "no validator with the keys")

	generated := c.loadNode(t, "beta", "")
	_, err = provision.VerifyNode(generated)
	require.NoError(t, err)
	require.NoError(t, genesis.WriteAllocations(generated.Allocations, protocol.Allocations{{Address: newAddress(0, 2), Balance: 1000}}))
	_, err = provision.VerifyNode(generated)
	require.ErrorContains(t, err, "does not match the allocations hash")
}

func TestInvalidInputCreatesNothing(t *testing.T) {
	valid := newCeremony(t)
	identity, err := os.ReadFile(filepath.Join(valid.directory, "beta", provision.IdentityFileName))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(valid.directory, "edited.toml"),
		[]byte(strings.Replace(string(identity), "beta.example", "other.example", 1)), 0o600))
	for _, test := range []struct{ before, after, allocation, expectedError string }{
		{"beta/identity.toml", "edited.toml", "", "edited or damaged"},
		{"beta/identity.toml", "alpha/identity.toml", "", "node key or address of alpha"},
		{"beta/identity.toml", "public/identity.toml", "", "other kind of node"},
		{"name = 'beta'", "name = '../beta'", "", "validator[1]: name"},
		{"name = 'beta'", "name = 'beta'\nadmin_listen = 'x'", "", `key "admin_listen"`},
		{"site = 'south'", "site = 'north'", "", `would not survive the loss of the site "north"`},
		{"site = 'south'", "", "", "decline_offsite_gateways"},
		{"site = 'south'", "site = 'a b'", "", `key "site"`},
		{"stake = 11", "", "", `positive "stake"`},
		{"threshold = 1", "threshold = 2", "", "threshold 2"},
		{"operator = 'union'", "operator = 'other'", "", "add an operator"},
		{"http://public", "public", "", `gateway[0]`},
		{"", "", fmt.Sprint(newAddress(0, 1), ";5"), "line 3: address " + newAddress(0, 1).String() + " is already on line 2"},
		{"", "", fmt.Sprint(newAddress(1, 1), ";5"), "line 3: unknown shard 1"},
		{"", "", fmt.Sprint(newAddress(0, 2), ";1.000"), "line 3: balance"},
		{"", "", fmt.Sprint(newAddress(0, 2), ";", uint64(protocol.MaxAmount)), "exceed"},
	} {
		c := ceremony{valid.directory, strings.Replace(valid.inventory, test.before, test.after, 1), valid.allocations + test.allocation}
		_, err := c.generate(t, "output")
		require.ErrorContains(t, err, test.expectedError)
		require.NoDirExists(t, filepath.Join(c.directory, "output"))
	}
}

func TestInitializeNodeOverwritesNothing(t *testing.T) {
	settings, err := provision.NewNodeConfig(0, "alpha.example:7400")
	require.NoError(t, err)
	directory := filepath.Join(newCeremony(t).directory, "alpha")
	_, err = provision.InitializeNode(directory, settings, nil)
	require.ErrorContains(t, err, "already exists")
	require.NoError(t, os.Remove(filepath.Join(directory, provision.ConfigFileName)))
	_, err = provision.InitializeNode(directory, settings, nil)
	require.ErrorIs(t, err, os.ErrExist)
}

func TestVersion1SamplesLoad(t *testing.T) {
	identity, err := provision.LoadIdentity("testdata/identity-v1.toml")
	require.NoError(t, err)
	loaded, err := genesis.Load("testdata/genesis-v1.json")
	require.NoError(t, err)
	require.Equal(t, identity.NodeKey, loaded.Shards[0].Validators[0].NodeKey)
	allocations, err := genesis.OpenAllocations("testdata/allocations-v1.bin")
	require.NoError(t, err)
	rebuilt, err := genesis.BuildShard(protocol.Address{}, nil, allocations)
	require.NoError(t, err)
	require.Equal(t, loaded.Shards[0].AllocationsHash, rebuilt.AllocationsHash)

	inventory, err := provision.LoadInventory("testdata/inventory-v1.toml")
	require.NoError(t, err)
	require.Equal(t, filepath.Join("testdata", "identity-v1.toml"), inventory.Validators[0].Identity)
	require.Equal(t, ":8080", inventory.Gateways[0].APIListen)
}

func TestOnlyDirectGatewaysFollowValidators(t *testing.T) {
	var endpoints []provision.Endpoint
	for index := range 7 {
		settings, err := provision.NewNodeConfig(protocol.ShardID(index/6), fmt.Sprintf("host%d:1", index))
		require.NoError(t, err)
		endpoints = append(endpoints, provision.Endpoint{
			NodeKey:   protocol.PublicKey{byte(index)},
			Config:    settings,
			IsGateway: index > 0,
			IsSeed:    index == 0,
		})
	}
	provision.LinkEndpoints(endpoints)
	for index, expectedCount := range []int{0, 0, 0, 0, 3, 3, 0} {
		require.Len(t, endpoints[index].Config.Upstreams, expectedCount)
	}
	require.Contains(t, endpoints[1].Config.Followers, endpoints[5].NodeKey)
	require.Contains(t, endpoints[0].Config.Seeds, config.Peer{NodeKey: endpoints[6].NodeKey, Address: "host6:1"})
}

func TestAllOfFourGatewaysFollowValidators(t *testing.T) {
	var endpoints []provision.Endpoint
	for index := range 5 {
		settings, err := provision.NewNodeConfig(0, fmt.Sprintf("host%d:1", index))
		require.NoError(t, err)
		endpoints = append(endpoints, provision.Endpoint{NodeKey: protocol.PublicKey{byte(index)}, Config: settings, IsGateway: index > 0})
	}
	provision.LinkEndpoints(endpoints)
	for _, endpoint := range endpoints {
		require.Empty(t, endpoint.Config.Upstreams)
	}
}
