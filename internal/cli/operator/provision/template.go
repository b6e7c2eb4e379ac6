package provision

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/protocol"
)

// Template is what a new node takes from an existing node of its shard. It holds no key.
type Template struct {
	directory   string
	settings    *config.Node
	genesis     *protocol.Genesis
	allocations protocol.AllocationReader
}

// LoadTemplate reads the configuration at path, and the genesis and allocations that it names.
func LoadTemplate(path string) (_ *Template, err error) {
	if path, err = filepath.Abs(path); err != nil { // The new node needs the archive's directories from any working directory.
		return nil, err
	}
	template := &Template{directory: filepath.Dir(path)}
	if template.settings, err = config.Load(path); err != nil {
		return nil, err
	}
	if template.genesis, err = genesis.Load(template.settings.Genesis); err != nil {
		return nil, err
	}
	template.allocations, err = genesis.OpenAllocations(template.settings.Allocations)
	return template, err
}

// InitializeNode is the function InitializeNode for a node that joins the template's network.
func (t *Template) InitializeNode(directory string, settings *config.Node, owner *protocol.Address) (*Identity, error) {
	if t.settings.Shard != settings.Shard {
		return nil, fmt.Errorf("the template is for shard %d, the new node is on shard %d", t.settings.Shard, settings.Shard)
	}
	settings.Seeds, _ = t.settings.LoadSeeds() // Another user's signer directory is unreadable, which leaves the configured seeds.
	if owner != nil {
		settings.Followers, settings.OffsiteGateways = t.settings.Followers, t.settings.OffsiteGateways
		settings.OffsiteWaitMillis = t.settings.OffsiteWaitMillis
	} else {
		settings.Upstreams = t.settings.Upstreams
	}
	t.copyArchive(settings)
	identity, err := InitializeNode(directory, settings, owner)
	if err != nil {
		return nil, err
	}
	return identity, errors.Join(
		genesis.Write(filepath.Join(directory, settings.Genesis), t.genesis),
		genesis.WriteAllocations(filepath.Join(directory, settings.Allocations), t.allocations))
}

// copyArchive expects a secret file that is beside the template to be beside the new configuration.
func (t *Template) copyArchive(settings *config.Node) {
	settings.Archive.Identity, settings.Archive.Copies = t.settings.Archive.Identity, slices.Clone(t.settings.Archive.Copies)
	for _, path := range settings.Archive.ListSecretPaths() {
		if relativePath, err := filepath.Rel(t.directory, *path); err == nil && filepath.IsLocal(relativePath) {
			*path = relativePath
		}
	}
}
