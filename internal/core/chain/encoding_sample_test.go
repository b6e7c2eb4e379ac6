package chain

import (
	"testing"

	"github.com/nalora/nalora/internal/storage/sampletest"
	"github.com/nalora/nalora/internal/storage/store"
)

func TestManifestOfVersion5Decodes(t *testing.T) {
	sampletest.RequireEncoding(t, "manifest-v3.bin", &manifest{
		backfillEnd: 1, replays: []replay{{end: 2}, {end: 3}}, unchecked: store.RangeSet{{Begin: 4, End: 6}}, forgedHeight: 5,
	})
}
