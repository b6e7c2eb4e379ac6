package client_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// The files in testdata were written by format version 1 from these values.
var (
	sampleNetwork    = protocol.NetworkID{1}
	sampleKey        = protocol.NewPrivateKey([32]byte{2})
	sampleAddress    = protocol.NewAddress(3, sampleKey.PublicKey())
	sampleCheckpoint = &lightclient.Checkpoint{
		Network: sampleNetwork,
		Document: protocol.StakeDocument{
			Shard:   3,
			Epoch:   4,
			EndsAt:  5,
			Members: []protocol.Member{{ConsensusKey: sampleKey.PublicKey(), Stake: 6}},
		},
		Closing: &protocol.Header{Shard: 3, Epoch: 3, Height: 7}, Height: 8, HeaderHash: protocol.Hash{9},
	}
)

func buildHaltedSample() *lightclient.Checkpoint {
	halted := *sampleCheckpoint
	halted.Document.Shard = 4
	halted.Evidence = &lightclient.Evidence{Trusted: halted.Document}
	for index, branch := range []*lightclient.Branch{&halted.Evidence.First, &halted.Evidence.Second} {
		branch.Header = &protocol.CertifiedHeader{Header: protocol.Header{Shard: 4, Epoch: 4, Height: 10, Time: protocol.Timestamp(index)}}
		branch.Header.Certificate.Vote.Kind = protocol.VoteFinalize
		branch.Header.Certificate.AddSignature(0, protocol.Signature{11})
	}
	return &halted
}

func copySamples(t *testing.T) (directory string) {
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata")))
	require.NoError(t, os.Chmod(filepath.Join(directory, "wallet.json"), 0o600))
	return directory
}

func TestSamplesOfStoredFormatsOpen(t *testing.T) {
	directory := copySamples(t)
	checkpoint, err := client.NewFileStore(directory).LoadCheckpoint(sampleNetwork, 3)
	require.NoError(t, err)
	require.Equal(t, sampleCheckpoint, checkpoint)

	checkpoint, err = client.NewFileStore(directory).LoadCheckpoint(sampleNetwork, 4)
	require.NoError(t, err)
	require.Equal(t, buildHaltedSample(), checkpoint)

	require.NoError(t, genesis.Write(filepath.Join(directory, "genesis.json"), ledgertest.NewNetwork(ledgertest.Options{}).Genesis))
	network, err := client.LoadNetwork(filepath.Join(directory, "network.toml"))
	require.NoError(t, err)
	require.Equal(t, []client.Gateway{{Shard: 1, URL: "https://gateway.example.com", Operator: "example"}}, network.Gateways)

	wallet, err := client.LoadWalletFile(filepath.Join(directory, "wallet.json"))
	require.NoError(t, err)
	require.Equal(t, client.WalletKey{Address: sampleAddress, Key: sampleKey}, wallet)
}

func TestDamagedCheckpointIsAnErrorAndNotAFreshStart(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "state")
	store := client.NewFileStore(directory)
	checkpoint, err := store.LoadCheckpoint(sampleNetwork, 3)
	require.NoError(t, err)
	require.Nil(t, checkpoint)

	require.NoError(t, store.SaveCheckpoint(sampleCheckpoint))
	paths, _ := filepath.Glob(filepath.Join(directory, "*"))
	require.Len(t, paths, 1)
	data, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	for offset := range data {
		flipped := slices.Clone(data)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, data[:offset]} {
			require.NoError(t, os.WriteFile(paths[0], damaged, 0o600))
			_, err := store.LoadCheckpoint(sampleNetwork, 3)
			require.ErrorContains(t, err, "is damaged")
		}
	}
}

func TestWalletFileIsPrivateAndNeverReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "wallet.key")
	require.NoError(t, client.CreateUnencryptedWalletFile(path, client.WalletKey{Address: sampleAddress, Key: sampleKey}))
	require.ErrorIs(t, client.CreateUnencryptedWalletFile(path, client.WalletKey{Key: protocol.GeneratePrivateKey()}), os.ErrExist)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for length := range len(data) - 1 {
		require.NoError(t, os.WriteFile(path, data[:length], 0o600))
		_, err = client.LoadWalletFile(path)
		require.EqualError(t, err, "wallet file "+path+": expected JSON with the fields version, address, public_key and seed")
	}
	require.NoError(t, os.Chmod(path, 0o640))
	_, err = client.LoadWalletFile(path)
	require.ErrorContains(t, err, "mode 0600")
}

func TestNetworkFileErrorsNameTheKey(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, genesis.Write(filepath.Join(directory, "genesis.json"), ledgertest.NewNetwork(ledgertest.Options{}).Genesis))
	loadNetwork := func(content string) (*client.Network, error) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "network.toml"), []byte(content), 0o600))
		return client.LoadNetwork(filepath.Join(directory, "network.toml"))
	}
	const header = "genesis = 'genesis.json'\n"
	network, err := loadNetwork(header + "witnesses = 0\ngateway = [{shard = 1, url = 'https://a.test', operator = 'a'}]")
	require.NoError(t, err)
	require.Equal(t, lightclient.NoWitnesses, network.Witnesses)
	for content, expected := range map[string]string{
		"":                        `"genesis" is missing`,
		header + "version = 2":    "unsupported version 2",
		header + "witnesses = -1": `"witnesses"`,
		header + "gateways = []":  `unknown key "gateways"`,
		header + "gateway = [{url = 'a.test:80', operator = 'a'}]":                `"url"`,
		header + "gateway = [{url = 'http://a.test'}]":                            `"operator"`,
		header + "gateway = [{shard = 2, url = 'http://a.test', operator = 'a'}]": `"shard"`,
	} {
		_, err := loadNetwork(content)
		require.ErrorContains(t, err, expected)
	}
}

func FuzzWalletFile(f *testing.F) {
	sample, err := os.ReadFile("testdata/wallet.json")
	require.NoError(f, err)
	f.Add(sample)
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "wallet.key")
		require.NoError(t, os.WriteFile(path, data, 0o600))
		wallet, err := client.LoadWalletFile(path)
		require.Equal(t, err == nil, wallet.Key != nil)
	})
}

func TestEvidenceSurvivesLaterSavesOfOtherProcesses(t *testing.T) {
	directory, halted := t.TempDir(), buildHaltedSample()
	require.NoError(t, client.NewFileStore(directory).SaveCheckpoint(halted))
	for _, evidence := range []*lightclient.Evidence{
		nil, {Trusted: halted.Document, First: halted.Evidence.Second, Second: halted.Evidence.First},
	} {
		later := *halted
		later.Height, later.Evidence = halted.Height+1, evidence
		require.NoError(t, client.NewFileStore(directory).SaveCheckpoint(&later))
		loaded, err := client.NewFileStore(directory).LoadCheckpoint(sampleNetwork, halted.Document.Shard)
		require.NoError(t, err)
		require.Equal(t, halted, loaded)
	}
}

func TestCreateWalletFileEncryptsTheKey(t *testing.T) {
	path, wallet := filepath.Join(t.TempDir(), "wallet.key"), client.WalletKey{Address: sampleAddress, Key: sampleKey}
	require.ErrorContains(t, client.CreateWalletFile(path, wallet, ""), "passphrase is empty")
	require.NoError(t, client.CreateWalletFile(path, wallet, "a long enough passphrase"))
	_, err := client.LoadWalletFile(path)
	require.ErrorContains(t, err, "is encrypted")
	loaded, err := client.LoadEncryptedWalletFile(path, func() (string, error) { return "a long enough passphrase", nil })
	require.NoError(t, err)
	require.Equal(t, sampleKey.Seed(), loaded.Key.Seed())
}
