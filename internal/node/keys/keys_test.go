package keys_test

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/protocol"
)

const signerDirectory = "/signer"

var (
	nodeKey        = protocol.NewPrivateKey([32]byte{1})
	firstKey       = protocol.NewPrivateKey([32]byte{2})
	secondKey      = keys.DeriveNextKey(firstKey)
	replacementKey = protocol.NewPrivateKey([32]byte{3})
)

func loadSigner(t *testing.T, fileSystem vfs.FS) *keys.Signer {
	signer, err := keys.LoadSigner(fileSystem, signerDirectory)
	require.NoError(t, err)
	return signer
}

func createSigner(t *testing.T) *vfs.MemFS {
	fileSystem := vfs.NewCrashableMem()
	require.NoError(t, keys.CreateSigner(fileSystem, signerDirectory, nodeKey, firstKey))
	return fileSystem
}

func newDocument(epoch uint64, key *protocol.PrivateKey) *protocol.StakeDocument {
	return &protocol.StakeDocument{
		Epoch:   epoch,
		Members: []protocol.Member{{ConsensusKey: protocol.PublicKey{9}}, {ConsensusKey: key.PublicKey()}},
	}
}

func TestKeyFileIsPrivateAndNeverOverwritten(t *testing.T) {
	path := filepath.Join(t.TempDir(), "test.key")
	require.NoError(t, keys.CreateFile(vfs.Default, path, nodeKey))
	require.ErrorIs(t, keys.CreateFile(vfs.Default, path, firstKey), fs.ErrExist)
	key, err := keys.ReadFile(vfs.Default, path)
	require.NoError(t, err)
	require.Equal(t, nodeKey, key)

	require.NoError(t, os.Chmod(path, 0o640))
	_, err = keys.ReadFile(vfs.Default, path)
	require.ErrorContains(t, err, "mode 0640, expected mode 0600")
}

func FuzzReadFile(f *testing.F) {
	sample, err := os.ReadFile("testdata/consensus-v1.key")
	require.NoError(f, err)
	f.Add(sample)
	f.Add([]byte(strings.Replace(string(sample), `"02`, `"03`, 1)))
	f.Add([]byte(strings.Replace(string(sample), `"02`, `"zz`, 1)))
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "test.key")
		require.NoError(t, os.WriteFile(path, data, 0o600))
		key, err := keys.ReadFile(vfs.Default, path)
		if string(data) == string(sample) || err == nil {
			require.Equal(t, firstKey, key)
		} else {
			require.NotContains(t, strings.TrimPrefix(err.Error(), "key file "+path), "00000000", "the error discloses the seed")
		}
	})
}

func TestKeyDerivationIsStable(t *testing.T) {
	require.Equal(t, "57e984a94551883ea2a0c630854067151b1a9f4f5d432fab5ac9ace50002e2eb", secondKey.PublicKey().String())
}

func TestKeyStepsOncePerPeriod(t *testing.T) {
	fileSystem := createSigner(t)
	backup := loadSigner(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	key, stepEpochs := firstKey, []uint64{}
	for epoch := range uint64(130) {
		if epoch >= 60 && epoch < 70 {
			continue // The validator is down.
		}
		signer := loadSigner(t, fileSystem)
		require.NoError(t, signer.EraseKeysBefore(key.PublicKey(), epoch))
		current := signer.GetConsensusKey(newDocument(epoch, key))
		require.Equal(t, key, current)
		key = signer.GetNextConsensusKey(current, epoch)
		if key != current {
			stepEpochs = append(stepEpochs, epoch)
		}
	}
	require.Equal(t, []uint64{32, 70, 96, 128}, stepEpochs)
	require.Nil(t, loadSigner(t, fileSystem).GetConsensusKey(newDocument(0, firstKey)))
	require.Equal(t, key, backup.GetConsensusKey(newDocument(129, key)))
}

// A validator announces a late step and loses its disk. The restored backup stores the key before that step.
func TestRestoredSignerDerivesAStepAnnouncedBeforeTheRestore(t *testing.T) {
	restored, thirdKey := loadSigner(t, createSigner(t)), keys.DeriveNextKey(secondKey)
	require.NoError(t, restored.EraseKeysBefore(secondKey.PublicKey(), 66))
	require.Equal(t, thirdKey, restored.GetConsensusKey(newDocument(67, thirdKey)))
}

func TestErasureOverwritesOldFile(t *testing.T) {
	for _, erase := range []func(*keys.Signer) error{
		func(signer *keys.Signer) error { return signer.EraseKeysBefore(secondKey.PublicKey(), 33) },
		(*keys.Signer).EraseConsensusKeys,
	} {
		fileSystem := createSigner(t)
		oldFile, err := fileSystem.Open(signerDirectory + "/" + keys.ConsensusKeyFile)
		require.NoError(t, err)
		signer := loadSigner(t, fileSystem)
		require.NoError(t, erase(signer))
		content, err := io.ReadAll(oldFile)
		require.NoError(t, err)
		require.Empty(t, strings.Trim(string(content), "\x00"))
		require.Nil(t, signer.FindConsensusKey(firstKey.PublicKey(), 33))
		require.Nil(t, loadSigner(t, fileSystem.CrashClone(vfs.CrashCloneCfg{})).FindConsensusKey(firstKey.PublicKey(), 33))
	}
}

func TestUnknownKeyErasesNothing(t *testing.T) {
	fileSystem := createSigner(t)
	require.ErrorContains(t, loadSigner(t, fileSystem).EraseKeysBefore(replacementKey.PublicKey(), 1<<60), "does not hold")
	require.Equal(t, firstKey, loadSigner(t, fileSystem).StoredConsensusKey())
}

func TestCrashAtEachOperationKeepsRegisteredKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, registeredKey := range []*protocol.PrivateKey{secondKey, replacementKey} {
		fileSystem := createSigner(t)
		var crashImages []*vfs.MemFS
		signer := loadSigner(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(errorfs.Op) error {
			for _, percent := range []int{0, 50, 100} {
				crashImages = append(crashImages, fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
			return nil
		})))
		require.NoError(t, keys.CreateFile(fileSystem, signerDirectory+"/replacement.key", replacementKey))
		require.NoError(t, signer.LoadReplacementKeys())
		crashImages = nil
		require.NoError(t, signer.EraseKeysBefore(registeredKey.PublicKey(), 33))
		require.NotEmpty(t, crashImages)
		for _, image := range crashImages {
			require.NoError(t, loadSigner(t, image).EraseKeysBefore(registeredKey.PublicKey(), 33))
			restarted := loadSigner(t, image)
			require.Equal(t, registeredKey, restarted.StoredConsensusKey())
			require.Nil(t, restarted.FindConsensusKey(firstKey.PublicKey(), 33))
			_, err := image.Stat(signerDirectory + "/replacement.key")
			require.Equal(t, registeredKey == replacementKey, err != nil, "the replacement file is removed exactly once it is in use")
		}
	}
}

func TestRegisteredReplacementErasesOnlyItselfAndOlderOnes(t *testing.T) {
	fileSystem := createSigner(t)
	running := loadSigner(t, fileSystem)
	var created []protocol.PublicKey
	for range 12 {
		key, err := loadSigner(t, fileSystem).CreateReplacementKey()
		require.NoError(t, err)
		created = append(created, key.PublicKey())
	}
	const registeredIndex = 9
	require.NoError(t, running.LoadReplacementKeys())
	require.NoError(t, running.EraseKeysBefore(created[registeredIndex], 5))
	for index, key := range created {
		require.Equal(t, index >= registeredIndex, loadSigner(t, fileSystem).FindConsensusKey(key, 5) != nil, "key %d", index)
	}
}

func TestFailedErasureCanBeRepeated(t *testing.T) {
	fileSystem, failures := createSigner(t), &errorfs.Toggle{Injector: errorfs.ErrInjected}
	signer := loadSigner(t, errorfs.Wrap(fileSystem, failures))
	failures.On()
	require.Error(t, signer.EraseConsensusKeys())
	require.NotNil(t, signer.FindConsensusKey(firstKey.PublicKey(), 0), "the key is still on the disk")
	failures.Off()
	require.NoError(t, signer.EraseConsensusKeys())
	require.Nil(t, loadSigner(t, fileSystem).StoredConsensusKey())
}

func TestFailedOverwriteIsRepeatedAfterTheUnlink(t *testing.T) {
	fileSystem, isFailing := createSigner(t), true
	oldFile, err := fileSystem.Open(signerDirectory + "/" + keys.ConsensusKeyFile)
	require.NoError(t, err)
	signer := loadSigner(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing && operation.Kind == errorfs.OpFileWriteAt {
			return errorfs.ErrInjected
		}
		return nil
	})))
	require.Error(t, signer.EraseConsensusKeys())
	require.Error(t, signer.OverwriteUnlinkedFiles())
	isFailing = false
	require.NoError(t, signer.OverwriteUnlinkedFiles())
	content, err := io.ReadAll(oldFile)
	require.NoError(t, err)
	require.Empty(t, strings.Trim(string(content), "\x00"))
}
