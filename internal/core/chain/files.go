package chain

import (
	"errors"
)

// Names in Config.Directory, and in its data directory.
const (
	lockName = "LOCK"
	dataName = "current"
)

// Indexes of the manifests. The fallback is the last one that named the previous checkpoint.
const (
	currentManifest = iota
	fallbackManifest
	manifestCount
)

var manifestNames = [manifestCount]string{"manifest", "fallback-manifest"}

// closeFiles releases whatever is open.
func (c *Chain) closeFiles() error {
	err := c.store.Close()
	c.genesisScratch.Delete()
	if c.accounts != nil {
		err = errors.Join(err, c.accounts.Close())
	}
	for _, log := range c.manifestLogs {
		if log != nil {
			err = errors.Join(err, log.Abandon())
		}
	}
	return err
}
