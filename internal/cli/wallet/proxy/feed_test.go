package proxy

import (
	"bufio"
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
)

func TestIdleFeedRepeatsItsStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		feed, stopHeartbeats := startFeedWriter(&output, true)
		time.Sleep(2*heartbeatInterval + time.Second)
		feed.reportStatus(client.ErrShardStalled)
		time.Sleep(heartbeatInterval + time.Second)
		stopHeartbeats()
		time.Sleep(time.Hour)
		var statuses []string
		for line := range strings.Lines(output.String()) {
			var status feedStatus
			require.NoError(t, json.Unmarshal([]byte(line), &status))
			statuses = append(statuses, status.Status)
		}
		require.Equal(t, []string{"current", "current", "stalled", "stalled"}, statuses)
	})
}

func TestIdleFeedWithoutStatusKeepsOneEntryPerLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		feed, stopHeartbeats := startFeedWriter(&output, false)
		feed.reportStatus(client.ErrShardStalled)
		for _, idleDuration := range []time.Duration{365 * 24 * time.Hour, 2*heartbeatInterval + time.Second, 0} {
			time.Sleep(idleDuration)
			require.NoError(t, json.NewEncoder(feed).Encode(map[string]int{"sequence": 1}))
		}
		stopHeartbeats()
		var spaceCounts []int
		for scanner := bufio.NewScanner(&output); scanner.Scan(); {
			require.JSONEq(t, `{"sequence":1}`, scanner.Text())
			spaceCounts = append(spaceCounts, strings.Count(scanner.Text(), " "))
		}
		require.Equal(t, []int{maxHeartbeatSpaces, 2, 0}, spaceCounts)
	})
}
