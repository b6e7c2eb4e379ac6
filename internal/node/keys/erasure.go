package keys

import (
	"errors"
	"io/fs"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/storage/store"
)

// eraseFile calls unlinkFile, which must durably replace or remove the existing file at path, and
// then overwrites that file's blocks. In this order a crash never leaves a damaged file at path.
func (s *Signer) eraseFile(path string, unlinkFile func() error) error {
	info, err := s.fileSystem.Stat(path)
	if err == nil && info.Mode().Perm()&0o200 == 0 {
		err = os.Chmod(path, 0o600)
	}
	if err != nil {
		return err
	}
	file, err := s.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := unlinkFile(); err != nil {
		return errors.Join(err, file.Close())
	}
	s.unlinkedFiles = append(s.unlinkedFiles, file)
	return s.OverwriteUnlinkedFiles()
}

// OverwriteUnlinkedFiles finishes the erasures whose overwrite has failed. It performs no I/O if there are none.
func (s *Signer) OverwriteUnlinkedFiles() error {
	for len(s.unlinkedFiles) > 0 {
		file := s.unlinkedFiles[0]
		_, err := file.WriteAt(make([]byte, maxFileBytes), 0)
		if err := errors.Join(err, file.Sync()); err != nil {
			return err
		}
		s.unlinkedFiles = s.unlinkedFiles[1:]
		_ = file.Close() // The zeros are durable.
	}
	return nil
}

// removeKeyFile erases the file at path, if it exists.
func (s *Signer) removeKeyFile(path string) error {
	err := s.eraseFile(path, func() error {
		if err := s.fileSystem.Remove(path); err != nil {
			return err
		}
		return store.SyncDirectory(s.fileSystem, s.fileSystem.PathDir(path))
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
