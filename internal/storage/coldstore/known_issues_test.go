//go:build external

package coldstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/testnet/knownissue"
)

func TestKnownIssueOpenSegmentFillsTheBudget(t *testing.T) {
	f, _, _ := newDirectoryFixture(t)
	f.archiver.config.SegmentSpan, f.archiver.config.IsBudgetReached = time.Hour, func() bool { return true }
	require.NoError(t, f.runArchiver())
	assert.Greater(knownissue.ExpectFailure(t), f.archive.GetReleasedHeight(), uint64(1), "no further block will end the segment")
}
