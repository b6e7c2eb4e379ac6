package chain

import (
	"testing"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

var sampleCertificate = protocol.Certificate{Vote: protocol.Vote{Kind: protocol.VoteFinalize}}

func FuzzCommitRecord(f *testing.F) {
	codectest.Fuzz(f, &commitRecord{certificate: &sampleCertificate})
}

func FuzzNotarizationRecord(f *testing.F) {
	codectest.Fuzz(f, &notarizationRecord{certificate: &sampleCertificate}, &notarizationRecord{})
}

func FuzzEpochRecord(f *testing.F) {
	closing := protocol.CertifiedHeader{Certificate: sampleCertificate}
	codectest.Fuzz(f, &epochRecord{
		change:   protocol.EpochChange{Closing: closing},
		channels: protocol.ChannelTable{Channels: make([]protocol.Channel, 2), ExtraLeaves: make([]protocol.Hash, 2)},
	})
}

func FuzzOutboxPage(f *testing.F) {
	codectest.Fuzz(f, &outboxPage{entries: make([]protocol.OutboxEntry, 2)})
}

func FuzzRun(f *testing.F) {
	codectest.Fuzz(f, &Run{
		Last:   protocol.HeaderProof{Certified: protocol.CertifiedHeader{Certificate: sampleCertificate}},
		Blocks: [][]byte{{1}},
	})
}

func FuzzHashRun(f *testing.F) { codectest.Fuzz(f, &HashRun{Hashes: make([]protocol.Hash, 2)}) }

func FuzzPartRequest(f *testing.F) {
	codectest.Fuzz(f, &PartRequest{PartID: PartID{Kind: PartOutbox, Height: 300}, MinBytes: 1})
}

func FuzzPartList(f *testing.F) { codectest.Fuzz(f, &PartList{{1}, {2, 3}}) }

func FuzzManifest(f *testing.F) {
	box := outbox{spilled: []spilledPage{{position: 7}}, tail: outboxPage{entries: make([]protocol.OutboxEntry, 2)}}
	codectest.Fuzz(f, &manifest{restart: restartPoint{certificate: &sampleCertificate, outboxes: []outbox{box}}, gaps: []Gap{{1, 2, 3}}},
		&manifest{replays: []replay{{end: 4}, {base: checkpoint{id: 2}, end: 9}}}, &manifest{replayBases: []checkpoint{{id: 3}}})
}

func FuzzRecordRequest(f *testing.F) {
	codectest.Fuzz(f, &RecordRequest{First: kindBlock + 7, Count: 2})
}

func FuzzNodeCopy(f *testing.F) {
	codectest.Fuzz(f, &nodeCopy{proof: nodeProof{after: make(protocol.Proof, 2)}})
}
