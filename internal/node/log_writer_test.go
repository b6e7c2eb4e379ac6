package node

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestBlockedLogReaderCostsOneTimeoutAndTheLinesBeyondTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, droppedCount = 1024, 5
		const keptCount = 1 + maxQueuedLogBytes/lineBytes
		reader, output := io.Pipe()
		registry, line, startedAt := prometheus.NewRegistry(), bytes.Repeat([]byte("x"), lineBytes), time.Now()
		writer := NewLogWriter(output, registry)
		for range keptCount + droppedCount {
			_, err := writer.Write(line)
			require.NoError(t, err)
		}
		require.Equal(t, logWriteTimeout, time.Since(startedAt))
		families, err := registry.Gather()
		require.NoError(t, err)
		require.EqualValues(t, droppedCount, int(families[0].GetMetric()[0].GetCounter().GetValue()))
		_, err = io.CopyN(io.Discard, reader, keptCount*lineBytes)
		require.NoError(t, err)
	})
}
