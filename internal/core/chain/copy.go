package chain

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/storage/store"
)

// CopyDirectory copies a synced Config.Directory, which no job may be writing, to each of targets. The
// copies share the files that a chain never modifies, as hard links, so they must be on one file system.
func CopyDirectory(sourceFS vfs.FS, source string, targetFS vfs.FS, targets []string) error {
	return copier{sourceFS, targetFS}.copyEntry(source, targets, dataName, false)
}

type copier struct {
	sourceFS, targetFS vfs.FS
}

// copyEntry copies the file or directory name in the directory source to each of the directories targets.
func (c copier) copyEntry(source string, targets []string, name string, isImmutable bool) error {
	sourcePath := c.sourceFS.PathJoin(source, name)
	targetPaths := make([]string, len(targets))
	for index, target := range targets {
		if err := c.targetFS.MkdirAll(target, 0o700); err != nil {
			return err
		}
		targetPaths[index] = c.targetFS.PathJoin(target, name)
	}
	information, err := c.sourceFS.Stat(sourcePath)
	if err != nil {
		return err
	}
	if !information.IsDir() {
		return c.copyFile(sourcePath, targetPaths, isImmutable)
	}
	children, err := store.ListDirectory(c.sourceFS, sourcePath)
	for index := 0; err == nil && index < len(children); index++ {
		isFullSegment := name == "blocks" && index < len(children)-1
		err = c.copyEntry(sourcePath, targetPaths, children[index], isImmutable || name == checkpoint.DirectoryName || isFullSegment)
	}
	return err
}

func (c copier) copyFile(sourcePath string, targetPaths []string, isImmutable bool) (err error) {
	for index := 0; err == nil && index < len(targetPaths); index++ {
		if isImmutable && index > 0 {
			err = c.targetFS.Link(targetPaths[0], targetPaths[index])
		} else {
			err = vfs.CopyAcrossFS(c.sourceFS, sourcePath, c.targetFS, targetPaths[index])
		}
	}
	return err
}
