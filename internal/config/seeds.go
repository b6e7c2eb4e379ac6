package config

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/nalora/nalora/internal/config/configfile"
)

// GetSeedsPath returns the file in which a running node saves the current seeds. It is in the signer directory,
// because a node needs it when it has lost its data directory.
func (n *Node) GetSeedsPath() string { return filepath.Join(n.SignerDirectory, "seeds.toml") }

// LoadSeeds returns the saved seeds, and then the other configured ones. With an error it returns only Seeds.
func (n *Node) LoadSeeds() ([]Peer, error) {
	var saved struct {
		Seeds []Peer `toml:"seeds"`
	}
	if err := configfile.DecodeFile(n.GetSeedsPath(), &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return n.Seeds, err
	}
	for _, seed := range n.Seeds {
		if !slices.Contains(saved.Seeds, seed) {
			saved.Seeds = append(saved.Seeds, seed)
		}
	}
	return saved.Seeds, nil
}
