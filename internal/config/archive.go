package config

import (
	"errors"
	"fmt"
	"net/url"
	"slices"

	"github.com/nalora/nalora/internal/config/configfile"
)

// Bounds of Node.DiskBudgetMiB. A gateway needs the minimum for the segments that it is archiving.
const (
	MinDiskBudgetMiB = 128
	MaxDiskBudgetMiB = 1 << 30
)

// MaxArchiveCopies bounds Archive.Copies.
const MaxArchiveCopies = 8

// Archive names the stores that hold the shard's old history.
type Archive struct {
	Identity string        `toml:"identity,omitempty"` // Path of an age identity file, with which objects are encrypted.
	Copies   []ArchiveCopy `toml:"copies,omitempty"`
}

// ArchiveCopy is either a directory, or a bucket of an S3-compatible service.
type ArchiveCopy struct {
	Directory   string `toml:"directory,omitempty"`
	Endpoint    string `toml:"endpoint,omitempty"`
	Bucket      string `toml:"bucket,omitempty"`
	Region      string `toml:"region,omitempty"`
	Credentials string `toml:"credentials,omitempty"` // Path of a file with ArchiveCredentials.
}

// ArchiveCredentials is the content of the file of ArchiveCopy.Credentials.
type ArchiveCredentials struct {
	AccessKeyID     string `toml:"access_key_id"`
	SecretAccessKey string `toml:"secret_access_key"`
}

// ListPaths returns the fields that hold paths.
func (a *Archive) ListPaths() []*string {
	paths := []*string{&a.Identity}
	for index := range a.Copies {
		paths = append(paths, &a.Copies[index].Directory, &a.Copies[index].Credentials)
	}
	return paths
}

// ListSecretPaths returns those of ListPaths that name a secret file.
func (a *Archive) ListSecretPaths() []*string {
	paths := []*string{&a.Identity}
	for index := range a.Copies {
		paths = append(paths, &a.Copies[index].Credentials)
	}
	return slices.DeleteFunc(paths, func(path *string) bool { return *path == "" })
}

// ReadArchive reads a file that has only the table [archive] of a node's configuration.
func ReadArchive(path string) (Archive, error) {
	var file struct {
		Archive Archive `toml:"archive"`
	}
	if err := configfile.DecodeFile(path, &file); err != nil {
		return Archive{}, err
	}
	file.Archive.resolvePaths(path)
	if len(file.Archive.Copies) == 0 {
		return Archive{}, fmt.Errorf(`%s: key "archive.copies": has no entry, expected 1 to %d`, path, MaxArchiveCopies)
	}
	if err := file.Archive.validate(); err != nil {
		return Archive{}, fmt.Errorf("%s: %w", path, err)
	}
	return file.Archive, nil
}

func (a *Archive) resolvePaths(filePath string) { configfile.ResolvePaths(filePath, a.ListPaths()...) }

func (a *Archive) validate() error {
	if len(a.Copies) > MaxArchiveCopies || (len(a.Copies) == 0 && a.Identity != "") {
		return fmt.Errorf(`key "archive.copies": has %d entries, expected 1 to %d`, len(a.Copies), MaxArchiveCopies)
	}
	for index, entry := range a.Copies {
		err := entry.validate()
		if err == nil && slices.Index(a.Copies, entry) < index {
			err = errors.New("repeats an earlier copy")
		}
		if err != nil {
			return fmt.Errorf(`key "archive.copies[%d]": %w`, index, err)
		}
	}
	return nil
}

func (c ArchiveCopy) validate() error {
	if c.Directory != "" && c == (ArchiveCopy{Directory: c.Directory}) {
		return nil
	}
	if c.Directory != "" || c.Endpoint == "" || c.Bucket == "" || c.Credentials == "" {
		return errors.New("expected either directory, or endpoint, bucket and credentials")
	}
	_, err := c.ParseEndpoint()
	return err
}

// ParseEndpoint returns the URL of Endpoint. Its error omits the value, which could hold a password.
func (c ArchiveCopy) ParseEndpoint() (*url.URL, error) {
	endpoint, err := url.Parse(c.Endpoint)
	if err != nil || (endpoint.Scheme != "https" && endpoint.Scheme != "http") || endpoint.Hostname() == "" ||
		endpoint.User != nil || endpoint.RequestURI() != "/" {
		return nil, errors.New("endpoint must be https://HOST[:PORT] or http://HOST[:PORT], without a user or a path")
	}
	return endpoint, nil
}
