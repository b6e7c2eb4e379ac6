package crosscheck

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/peer"
	"github.com/nalora/nalora/protocol"
	"github.com/nalora/nalora/protocol/ceremony"
	"github.com/nalora/nalora/protocol/codec"
)

// surveyWith runs one round of a survey, in which from sends received, and returns the absent nodes.
func (f *fixture) surveyWith(from peer.ID, received *message) ([]peer.ID, error) {
	f.Now = f.Now.Add(time.Second)
	f.checker.QueryWitnesses()
	f.checker.Tick(f.Now)
	err := f.checker.Handle(f.Now, from, codec.Encode(received))
	f.Executor.RunAll(f.Now)
	absentNodes, _ := f.checker.ListAbsentHolders(f.Now)
	return absentNodes, err
}

func TestSurveyListsTheFollowersOfAGateway(t *testing.T) {
	f, secondTierID := newFixture(t, 1), peer.ID{2}
	for _, isCovered := range []bool{false, true} {
		absentNodes, err := f.surveyWith(gatewayID, &message{
			header: f.Tip(), surveyEntries: &surveyEntries{{holder: holder{id: secondTierID}, isCovered: isCovered}},
		})
		require.NoError(t, err)
		assert.Equal(t, map[bool][]peer.ID{false: {secondTierID}}[isCovered], absentNodes)
		assert.Equal(t, isCovered, f.checker.QueryWitnesses())
	}
	absentNodes, err := f.surveyWith(gatewayID, &message{header: f.Reference.CertifyHeight(5), surveyEntries: new(surveyEntries)})
	require.NoError(t, err)
	assert.Equal(t, []peer.ID{gatewayID}, absentNodes)
	assert.Contains(t, f.observedHeights, uint64(5), "the gateway has since heard a node that is ahead")
}

func TestOnlyAFollowerThatIsNoSeedIsCoveredByAnotherOne(t *testing.T) {
	f, secondTierID := newFixture(t, 1), peer.ID{2}
	f.secondTier = []peer.ID{secondTierID}
	reported := holder{id: secondTierID}
	for _, entries := range []surveyEntries{{}, {{holder: reported}}, {{holder: reported, isCovered: true}}} {
		isCovered := len(entries) > 0 && entries[0].isCovered
		absentNodes, err := f.surveyWith(gatewayID, &message{header: f.Tip(), surveyEntries: &entries})
		require.NoError(t, err)
		assert.Equal(t, isCovered, len(absentNodes) == 0)
		assert.Equal(t, isCovered, f.checker.QueryWitnesses())
	}
	f.Now = f.Now.Add(surveyLifetime)
	reported.id = gatewayID
	absentNodes, err := f.surveyWith(secondTierID, &message{surveyEntries: &surveyEntries{{holder: reported, isCovered: true}}})
	require.NoError(t, err)
	assert.Equal(t, []peer.ID{gatewayID}, absentNodes)
}

func TestGatewayCannotRespondForAMember(t *testing.T) {
	f := newFixture(t, 1)
	f.checker.SetCeremonySurvey(true)
	members := f.GetCommittee(0).Directory.NodeKeys
	absentNodes, err := f.surveyWith(gatewayID, &message{surveyEntries: &surveyEntries{{holder: holder{id: members[0]}, isCovered: true}}})
	require.NoError(t, err)
	assert.ElementsMatch(t, members, absentNodes)
}

func TestSurveyHearsANodeThatJoinedAfterTheSnapshot(t *testing.T) {
	f, candidateID := newFixture(t, 1), peer.ID{2}
	absentNodes, err := f.surveyWith(candidateID, &message{isRequest: true, header: corruptSignature(f.Reference.CertifyHeight(6))})
	require.ErrorIs(t, err, protocol.ErrInvalidSignature)
	require.NotContains(t, absentNodes, candidateID)
	absentNodes, err = f.surveyWith(candidateID, &message{isRequest: true, header: f.Reference.CertifyHeight(6)})
	require.NoError(t, err)
	assert.Contains(t, absentNodes, candidateID)
	assert.Equal(t, []uint64{6}, f.observedHeights)
}

type listedArchive struct {
	chain.Archive
	lastHeight uint64
	err        error
}

func (*listedArchive) GetReleasedHeight() uint64 { return 1 }

func (a *listedArchive) HasBlockAbove(height uint64) (bool, error) {
	return a.lastHeight > height, a.err
}

func TestSurveyListsAnArchiveThatIsAheadOrUnreachable(t *testing.T) {
	for archive, expectedCount := range map[*listedArchive]int{{lastHeight: 3}: 0, {lastHeight: 4}: 1, {err: errors.New("timeout")}: 1} {
		f := newFixtureWithChain(t, 1, chain.Config{Archive: archive})
		f.checker.SetCeremonySurvey(true)
		f.checker.Tick(f.Now)
		f.Executor.RunAll(f.Now)
		_, archiveNodes := f.checker.ListAbsentHolders(f.Now)
		assert.Len(t, archiveNodes, expectedCount)
	}
}

func TestOrderCanNameEveryAbsentNodeOfASurvey(t *testing.T) {
	for _, reportedCount := range []int{ceremony.MaxLostNodes, ceremony.MaxLostNodes + 1, maxSurveyEntries} {
		entries := make(surveyEntries, reportedCount)
		for index := range entries {
			entries[index].id = peer.ID{2, byte(index), byte(index >> 8)}
		}
		f := newFixture(t, 1)
		absentNodes, err := f.surveyWith(gatewayID, &message{header: f.Tip(), surveyEntries: &entries})
		require.NoError(t, err)
		if reportedCount == ceremony.MaxLostNodes {
			assert.Len(t, absentNodes, reportedCount)
		} else {
			assert.Equal(t, []peer.ID{gatewayID}, absentNodes)
		}
	}
}
