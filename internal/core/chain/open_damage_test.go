package chain_test

import (
	"bytes"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/internal/storage/store/storetest"
	"github.com/nalora/nalora/protocol/codec"
)

// The replay reads a block a second time if more than 32 are pending.
func TestOpenSurvivesDamageDuringTheReplay(t *testing.T) {
	const blockCount, damagedHeight = 40, 38
	reference := newReference(t)
	for range blockCount {
		reference.AppendTransactions()
	}
	node := chaintest.NewNode(t, reference, chain.Config{})
	for _, result := range reference.Results[1:] {
		require.NoError(t, node.Import(result.Block))
	}
	for _, height := range []uint64{1, blockCount} {
		require.NoError(t, node.Finalize(node.Now, &reference.CertifyHeight(height).Certificate))
	}
	require.NoError(t, node.Sync())

	disk, path := node.Disk.Crash(100, 0), dataDirectory+"/blocks/0000000000000000.v1"
	offset := bytes.Index(storetest.ReadFile(t, disk, path), codec.Encode(reference.Results[damagedHeight].Block))
	require.Positive(t, offset)
	flipBit := sync.OnceFunc(func() { storetest.FlipBit(t, disk, path, offset) })
	node.Config.OnReplay = func(*ledger.Result) { flipBit() }
	node = node.OpenDisk(disk)
	require.Less(t, node.GetHeight(), uint64(damagedHeight))
	node.AdvanceToTip()
	node.RequireHistory()
}

func TestManifestDamageEndsWithTheReadErrors(t *testing.T) {
	node := chaintest.NewNode(t, buildReference(t, 2, 200), chain.Config{Limits: smallLimits})
	node.AdvanceToTip()
	require.NoError(t, node.Close())
	isFailing := false
	node.Config.FS = errorfs.Wrap(node.Disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing && operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "manifest/") {
			return syscall.EIO
		}
		return nil
	}))
	var err error
	node.Chain, err = chain.Open(node.Config)
	require.NoError(t, err)
	for _, isFailing = range []bool{true, false} {
		for range 100 {
			node.Now = node.Now.Add(time.Second)
			node.RunJobs()
		}
		require.Equal(t, isFailing, node.GetHealth().DamagedRecords > 0)
	}
}
