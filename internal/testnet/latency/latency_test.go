package latency

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTableIsSquareSymmetricAndPositive(t *testing.T) {
	parsed := loadTable()
	require.Len(t, parsed.names, 16)
	for from, name := range parsed.names {
		region, err := ParseRegion(name)
		require.NoError(t, err)
		require.Equal(t, Region(from), region)
		require.Len(t, parsed.roundTrips[from], len(parsed.names))
		for to := range parsed.names {
			require.Positive(t, GetOneWayDelay(region, Region(to)))
			require.Equal(t, GetOneWayDelay(Region(to), region), GetOneWayDelay(region, Region(to)))
		}
	}
	require.Equal(t, 51*time.Millisecond, GetOneWayDelay(GetShardRegion(0), GetShardRegion(17)))
}

func TestParseRegionListsValidNames(t *testing.T) {
	_, err := ParseRegion("paris")
	require.ErrorContains(t, err, `unknown region "paris", expected one of frankfurt, mumbai`)
}

func TestWrapConnDelaysBothDirectionsWithoutSerializingWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay, writeCount = 50 * time.Millisecond, 100
		client, server := net.Pipe()
		go func() { _, _ = io.Copy(server, server) }()
		delayed, startedAt := Dialer{Delay: delay}.wrapConn(client), time.Now()
		var expected []byte
		for index := range byte(writeCount) {
			_, err := delayed.Write([]byte{index})
			require.NoError(t, err)
			expected = append(expected, index)
		}
		echoed := make([]byte, writeCount)
		_, err := io.ReadFull(delayed, echoed)
		require.NoError(t, err)
		require.Equal(t, expected, echoed)
		require.Equal(t, 2*delay, time.Since(startedAt))
		require.NoError(t, delayed.Close())
		time.Sleep(2 * delay) // synctest fails the test if a goroutine remains.
	})
}
