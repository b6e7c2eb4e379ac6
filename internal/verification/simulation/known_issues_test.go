//go:build external

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/health"
	"github.com/nalora/nalora/internal/testnet/knownissue"
	"github.com/nalora/nalora/internal/verification/byzantine"
)

func TestKnownIssueRollbackWithSlowWitnesses(t *testing.T) {
	const witnessOutage = 4 * time.Second
	s := startQuietWorld(t, 3, 24*time.Hour)
	s.rollBackAfter(1500 * time.Millisecond)
	s.cutOffHost(s.gateways[0], witnessOutage)
	s.injectIsolation(witnessOutage)
	s.RunFor(3 * witnessOutage)
	assert.NotContains(knownissue.ExpectFailure(t), s.validators[0].listConditionCodes(), health.CodeFork)
}

func TestKnownIssueClonedValidatorSignsTwice(t *testing.T) {
	s := startQuietWorld(t, 6, 24*time.Hour)
	original, _ := s.findLeader()
	clone := s.createHost(original.nodeKey, original.consensusKey)
	original.killProcess()
	clone.disk.memory = cloneDisk(original.disk.memory, false)
	// These fields determine the instance ID, which a clone of a virtual machine's memory shares.
	cloneIndex := clone.index
	clone.index, clone.startCount = original.index, original.startCount
	clone.startProcess()
	clone.index = cloneIndex
	original.startProcess()
	for range 2 * len(s.validators) {
		s.RunFor(2 * time.Second)
		if leader, _ := s.findLeader(); leader.id != original.id {
			s.cutOffHost(leader, time.Second)
		}
	}
	assert.Nil(knownissue.ExpectFailure(t), s.violation)
}

func TestKnownIssueSlowMemberBesideFaultyOnes(t *testing.T) {
	for _, name := range []byzantine.Name{"demote_leaders", "partial_blocks"} {
		for _, roundTrip := range []time.Duration{200 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", roundTrip), func(t *testing.T) {
				t.Parallel()
				assert.Less(knownissue.ExpectFailure(t), measureGapBesideSlowMembers(t, name, 1, 1, roundTrip, 0), certificationLimit)
			})
		}
	}
}

func TestKnownIssueBusyMembersDelayTransfers(t *testing.T) {
	for _, name := range []byzantine.Name{"demote_leaders", "partial_blocks"} {
		for _, roundTrip := range []time.Duration{4 * time.Millisecond, 50 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", roundTrip), func(t *testing.T) {
				t.Parallel()
				s := startShardWithSlowMembers(name, 10, 13, roundTrip, 400*time.Millisecond)
				for s.isFaultPeriod() && s.violation == nil {
					s.RunFor(10 * time.Millisecond)
					require.Nil(t, s.violation)
					s.checkTransferWaits()
				}
				assert.Nil(knownissue.ExpectFailure(t), s.violation)
			})
		}
	}
}
