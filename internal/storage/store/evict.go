package store

import "github.com/cockroachdb/pebble/v2/vfs"

// EvictFiles frees the clean cached pages of the file at path, or of the files below it. It is only advice, so it reports no error.
func EvictFiles(fileSystem vfs.FS, path string) {
	information, err := fileSystem.Stat(path)
	if err != nil {
		return
	}
	if information.IsDir() {
		names, _ := fileSystem.List(path)
		for _, name := range names {
			EvictFiles(fileSystem, fileSystem.PathJoin(path, name))
		}
	} else if file, err := fileSystem.Open(path); err == nil {
		evictPages(file, uint64(information.Size()))
		_ = file.Close() // Nothing was written.
	}
}
