package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nalora/nalora/internal/storage/atomicfile"
	"github.com/nalora/nalora/internal/storage/store"
)

// Directory is a Store at a path. It never creates that path, so a volume that is not mounted is an error.
type Directory string

func (d Directory) String() string { return string(d) }

func (d Directory) getPath(name string) (string, error) {
	if _, err := os.Stat(string(d)); err != nil {
		return "", fmt.Errorf("the directory is unavailable: %s", err.Error()) // It must not wrap fs.ErrNotExist.
	}
	return filepath.Join(string(d), filepath.FromSlash(name)), nil
}

// Put implements Store. If the group can write to the directory, it can use every new entry too, whatever the umask.
func (d Directory) Put(_ context.Context, name string, data []byte) error {
	path, err := d.getPath(name)
	if err == nil {
		err = store.MakeDirectory(vfs.Default, filepath.Dir(path))
	}
	if err != nil {
		return err
	}
	root, err := os.Stat(string(d))
	if err != nil {
		return err
	}
	isShared := root.Mode()&0o020 != 0
	for parent := filepath.Dir(filepath.FromSlash(name)); isShared && parent != "."; parent = filepath.Dir(parent) {
		grantGroupAccess(filepath.Join(string(d), parent), 0o070)
	}
	if err = atomicfile.WriteBytes(path, data, 0o600); err == nil && isShared {
		grantGroupAccess(path, 0o040)
	}
	return err
}

// grantGroupAccess ignores failures: the entry can belong to another user, or to a file system without permissions.
func grantGroupAccess(path string, permissions fs.FileMode) {
	if information, err := os.Stat(path); err == nil && information.Mode()&permissions != permissions {
		_ = os.Chmod(path, information.Mode()|permissions)
	}
}

// GetSize implements Store.
func (d Directory) GetSize(_ context.Context, name string) (int64, error) {
	path, err := d.getPath(name)
	if err != nil {
		return 0, err
	}
	information, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return information.Size(), nil
}

// ReadAt implements Store.
func (d Directory) ReadAt(_ context.Context, name string, buffer []byte, offset int64) error {
	file, err := os.Open(filepath.Join(string(d), filepath.FromSlash(name)))
	if err != nil {
		return err
	}
	_, err = file.ReadAt(buffer, offset)
	return errors.Join(err, file.Close())
}

// List implements Store.
func (d Directory) List(ctx context.Context, prefix, startAfter string, visit func(name string)) error {
	if _, err := d.getPath(prefix); err != nil {
		return err
	}
	return fs.WalkDir(os.DirFS(string(d)), strings.TrimSuffix(prefix, "/"), func(name string, entry fs.DirEntry, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return err
		case entry.IsDir() && name+"/" < startAfter && !strings.HasPrefix(startAfter, name+"/"):
			return fs.SkipDir
		case !entry.IsDir() && name > startAfter:
			visit(name)
		}
		return ctx.Err()
	})
}

// ListChildren implements Store.
func (d Directory) ListChildren(_ context.Context, prefix string, visit func(element string)) error {
	path, err := d.getPath(prefix)
	if err != nil {
		return err
	}
	names, err := store.ListDirectory(vfs.Default, path)
	for _, name := range names {
		visit(name)
	}
	return err
}
