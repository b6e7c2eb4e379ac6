package chain

import (
	"testing"

	"github.com/nalora/nalora/internal/core/chain/blockstore"
	"github.com/nalora/nalora/internal/core/chain/checkpoint"
	"github.com/nalora/nalora/internal/core/chain/outbox"
	"github.com/nalora/nalora/internal/storage/store"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

var sampleCertificate = protocol.Certificate{Vote: protocol.Vote{Kind: protocol.VoteFinalize}}

func FuzzPartRequest(f *testing.F) {
	codectest.Fuzz(f, &PartRequest{PartID: PartID{Kind: PartOutbox, Height: 300}, MinBytes: 1})
}

func FuzzPartList(f *testing.F) { codectest.Fuzz(f, &PartList{{1}, {2, 3}}) }

func FuzzManifest(f *testing.F) {
	box := outbox.Outbox{Spilled: []outbox.SpilledPage{{Position: 7}}, Tail: outbox.Page{Entries: make([]protocol.OutboxEntry, 2)}}
	codectest.Fuzz(f,
		&manifest{
			restart:   restartPoint{certificate: &sampleCertificate, outboxes: []outbox.Outbox{box}},
			Inventory: blockstore.Inventory{Gaps: []blockstore.Gap{{NextHash: 1, NextBlock: 2, End: 3}}},
		},
		&manifest{replays: []replay{{end: 4}, {base: checkpoint.Checkpoint{ID: 2}, end: 9}}},
		&manifest{unchecked: store.RangeSet{}.AddRange(3, 5), forgedHeight: 4},
		&manifest{replayBases: []checkpoint.Checkpoint{{ID: 3}}})
}
