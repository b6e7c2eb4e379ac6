package blockstore

import (
	"testing"

	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/codec/codectest"
)

var sampleCertificate = protocol.Certificate{Vote: protocol.Vote{Kind: protocol.VoteFinalize}}

func FuzzCommitRecord(f *testing.F) {
	codectest.Fuzz(f, &CommitRecord{Certificate: &sampleCertificate})
}

func FuzzNotarizationRecord(f *testing.F) {
	codectest.Fuzz(f, &NotarizationRecord{Certificate: &sampleCertificate}, &NotarizationRecord{})
}

func FuzzEpochRecord(f *testing.F) {
	closing := protocol.CertifiedHeader{Certificate: sampleCertificate}
	codectest.Fuzz(f, &EpochRecord{
		Change:   protocol.EpochChange{Closing: closing},
		channels: protocol.ChannelTable{Channels: make([]protocol.Channel, 2), ExtraLeaves: make([]protocol.Hash, 2)},
	})
}

func FuzzRun(f *testing.F) {
	codectest.Fuzz(f, &Run{
		Last:   protocol.HeaderProof{Certified: protocol.CertifiedHeader{Certificate: sampleCertificate}},
		Blocks: [][]byte{{1}},
	})
}

func FuzzHashRun(f *testing.F) { codectest.Fuzz(f, &HashRun{Hashes: make([]protocol.Hash, 2)}) }

func FuzzDeferredRecord(f *testing.F) {
	codectest.Fuzz(f, &DeferredRecord{protocol.CertifiedHeader{Certificate: sampleCertificate}})
}
