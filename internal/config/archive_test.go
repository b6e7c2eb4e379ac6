package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestArchiveCopiesNeedAnExplicitEndpointAndCredentials(t *testing.T) {
	bucket := ArchiveCopy{Endpoint: "https://s3.example.org", Bucket: "history", Credentials: "s3.toml"}
	require.NoError(t, (&Archive{Copies: []ArchiveCopy{bucket, {Directory: "history"}}}).validate())
	for _, invalid := range []ArchiveCopy{
		bucket,
		{Bucket: "history", Credentials: "s3.toml"},
		{Endpoint: bucket.Endpoint, Bucket: "history"},
		{Directory: "history", Bucket: "history"},
		{Endpoint: "s3.example.org", Bucket: "history", Credentials: "s3.toml"},
		{Endpoint: "https://id:secret@s3.example.org", Bucket: "history", Credentials: "s3.toml"},
	} {
		err := (&Archive{Copies: []ArchiveCopy{bucket, invalid}}).validate()
		require.ErrorContains(t, err, `key "archive.copies[1]"`)
		require.NotContains(t, err.Error(), "secret")
	}
}
