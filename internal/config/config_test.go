package config_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/configfile"
)

const minimalConfig = "shard = 2\nadvertise = 'validator.example:7400'\n"

func loadText(t *testing.T, text string) (*config.Node, string, error) {
	directory := t.TempDir()
	path := filepath.Join(directory, "config.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	settings, err := config.Load(path)
	return settings, directory, err
}

func TestDefaults(t *testing.T) {
	settings, directory, err := loadText(t, minimalConfig)
	require.NoError(t, err)
	require.Equal(t, filepath.Join(directory, "genesis.json"), settings.Genesis)
	require.Equal(t, filepath.Join(directory, "signer"), settings.SignerDirectory)
	require.Equal(t, "127.0.0.1:7401", settings.AdminListen)
	require.Equal(t, "127.0.0.1:7402", settings.APIListen)
	require.Zero(t, settings.Testing)
}

func TestErrorsNameTheKey(t *testing.T) {
	seed := "[[seeds]]\nnode_key = '" + strings.Repeat("ab", 32) + "'\n"
	for text, expected := range map[string]string{
		"advertise = 'a:1'":                                     `key "shard"`,
		"version = 2\nnew_key = 1":                              "unsupported version 2",
		"shard = -1":                                            `:1: key "shard"`,
		"shard = 'one'":                                         `:1: key "shard"`,
		"shard = 0":                                             `key "advertise"`,
		"shard = 0\nadvertise = '0.0.0.0:1'":                    `key "advertise"`,
		minimalConfig + "retention_days = 1":                    `key "retention_days"`,
		minimalConfig + "version = 2":                           `key "version"`,
		minimalConfig + "data_dir = 'x'":                        `:3: unknown key "data_dir"`,
		minimalConfig + "listen = ':70000'":                     `key "listen"`,
		minimalConfig + "log_level = 'loud'":                    `key "log_level"`,
		minimalConfig + "followers = ['abc']":                   `key "followers"`,
		minimalConfig + "signer_directory = 'data/../data/key'": `key "signer_directory"`,
		minimalConfig + seed + "address = 'host'":               `key "seeds[0].address"`,
		minimalConfig + "[[upstreams]]\naddress = 'host:1'":     `key "upstreams[0].node_key"`,
		minimalConfig + "[testing]\nregion = 'atlantis'":        `key "testing.region"`,
		minimalConfig + "[gateway]\ntls_key = 'key.pem'":        `tls_certificate`,
	} {
		_, _, err := loadText(t, text)
		require.ErrorContains(t, err, expected, text)
	}
}

func TestVersion1SampleLoads(t *testing.T) {
	settings, err := config.Load("testdata/config-v1.toml")
	require.NoError(t, err)
	require.Len(t, settings.Seeds, 1)
	path := filepath.Join(t.TempDir(), "config.toml")
	require.NoError(t, configfile.EncodeFile(path, settings))
	decoded := config.Node{Path: settings.Path}
	require.NoError(t, configfile.DecodeFile(path, &decoded))
	require.Equal(t, *settings, decoded)
}

func FuzzLoad(f *testing.F) {
	sample, err := os.ReadFile("testdata/config-v1.toml")
	require.NoError(f, err)
	f.Add(string(sample))
	f.Fuzz(func(t *testing.T, text string) {
		if settings, _, err := loadText(t, text); err == nil {
			require.NoError(t, settings.Validate())
		} else {
			require.ErrorContains(t, err, "config.toml")
		}
	})
}

func TestSignerDirectoryBehindADanglingLinkIsRefused(t *testing.T) {
	root := t.TempDir()
	for link, target := range map[string]string{"data": "volume", "signer": "data/signer", "cycle": "cycle"} {
		require.NoError(t, os.Symlink(target, filepath.Join(root, link)))
	}
	for dataName, signerName := range map[string]string{"data": "volume/signer", "volume": "signer", "cycle": "cycle/signer"} {
		_, _, err := loadText(t, minimalConfig+"data_directory = '"+root+"/"+dataName+"'\nsigner_directory = '"+root+"/"+signerName+"'\n")
		require.ErrorContains(t, err, "must be outside data_directory")
	}
}

func TestSignerDirectoryInsideALinkedDataDirectoryIsRefused(t *testing.T) {
	volume, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(volume, link))
	for dataDirectory, signerParent := range map[string]string{link: volume, volume: link} {
		_, _, err := loadText(t, minimalConfig+"data_directory = '"+dataDirectory+"'\nsigner_directory = '"+signerParent+"/signer'\n")
		require.ErrorContains(t, err, "must be outside data_directory")
	}
}
