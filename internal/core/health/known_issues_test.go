//go:build external

package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/protocol"
)

func TestKnownIssueDominantValidatorReportsCutOff(t *testing.T) {
	s := newTestShard(t)
	s.committee.Document.Members[0].Stake = 100
	dominant := s.members[0]
	for _, member := range s.members[1:] {
		member.isPaused = true
	}
	for range 20 {
		s.advanceTime(time.Second)
		s.height++
		tip := &protocol.CertifiedHeader{Header: protocol.Header{Height: s.height, Time: protocol.NewTimestamp(s.now)}}
		tip.Certificate.Vote.View, tip.Certificate.Signers = s.height, []byte{1}
		dominant.local.Vote = Position{View: s.height}
		dominant.ObserveCommit(s.now, tip)
	}
	assert.NotContains(knownissue.ExpectFailure(t), dominant.listCodes(), CodeCutOff)
}
