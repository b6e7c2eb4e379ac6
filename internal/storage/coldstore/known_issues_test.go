//go:build external

package coldstore

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueArchiveCannotRestoreAShard(t *testing.T) {
	f, _, _ := newDirectoryFixture(t)
	f.requireRelease()
	emptied := chaintest.NewNode(t, f.Reference, chain.Config{})
	_, err := New(t.Context(), f.archive.config).ReadBlock(emptied.Chain, 1)
	assert.NoError(knownissue.ExpectFailure(t), err, "a node without data/ reads the first block")
}
