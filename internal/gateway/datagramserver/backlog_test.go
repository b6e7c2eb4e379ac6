package datagramserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

var startTime = time.Unix(1, 0)

func (b *backlog) addNumbered(now time.Time, sourceIndex uint16, number uint64, isDeferred bool) {
	b.addArrival(now, fairshare.Source{Index: sourceIndex}, &arrival{Request: &datagram.Request{Counter: number, IsDeferred: isDeferred}})
}

func collectNumbers(take func() *arrival) (numbers []uint64) {
	for next := take(); next != nil; next = take() {
		numbers = append(numbers, next.Counter)
	}
	return numbers
}

func TestBacklogServesSourcesInTurn(t *testing.T) {
	b := newBacklog()
	for number, sourceIndex := range []uint16{1, 1, 1, 2, 3, 2} {
		b.addNumbered(startTime, sourceIndex, uint64(number), false)
	}
	require.Equal(t, []uint64{0, 3, 4, 1, 5, 2}, collectNumbers(b.takeNext))
	require.Empty(t, b.flows)
}

func TestBacklogGivesUpDeferredRequestsFirst(t *testing.T) {
	b := newBacklog()
	takeExcess := func(age time.Duration) []uint64 {
		return collectNumbers(func() *arrival { return b.takeExcess(startTime.Add(age), maxBacklogCount) })
	}
	b.addNumbered(startTime, 1, 0, false)
	b.addNumbered(startTime, 1, 1, true)
	b.addNumbered(startTime.Add(time.Millisecond), 1, 2, false)
	require.Empty(t, takeExcess(maxDeferredWait))
	require.Equal(t, []uint64{1}, takeExcess(maxWait))
	require.Equal(t, []uint64{0}, takeExcess(maxWait+1))
	require.Equal(t, []uint64{2}, collectNumbers(b.takeNext))

	for number := range uint64(maxBacklogCount + 2) {
		b.addNumbered(startTime, uint16(number), number, number == 7)
	}
	require.Equal(t, []uint64{7, 0}, takeExcess(0))
	require.Len(t, b.flows, maxBacklogCount)
}

// TestRetriesDelayNoFirstAttempt offers first attempts at half of the capacity, and retries at ten times that capacity.
func TestRetriesDelayNoFirstAttempt(t *testing.T) {
	b, servedCount := newBacklog(), 0
	for step := range 2000 {
		now := startTime.Add(time.Duration(step) * time.Millisecond)
		for index := range 21 {
			b.addNumbered(now, uint16(step%3), 0, index > 0)
		}
		for excess := b.takeExcess(now, maxBacklogCount); excess != nil; excess = b.takeExcess(now, maxBacklogCount) {
			require.True(t, excess.IsDeferred)
		}
		for range 2 {
			if !b.takeNext().IsDeferred {
				servedCount++
			}
		}
	}
	require.Greater(t, servedCount, 1900)
}
