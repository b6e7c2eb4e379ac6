package meter

import (
	"bytes"
	"net"
	"os"
	"testing"
	"time"

	"github.com/google/pprof/profile"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

func TestClockOffsetIsWithinHalfARoundTrip(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go ServeClock(listener, func() time.Time { return time.Now().Add(-3 * time.Second) })
	offset, isMeasured := MeasureClockOffset(t.Context(), listener.Addr().String())
	require.True(t, isMeasured)
	assert.InDelta(t, 3e6, offset.OffsetMicros, float64(offset.RoundTripMicros/2+3))
}

func TestMachineCountsOnlyItsCores(t *testing.T) {
	later := MachineReading{
		time:    time.Time{}.Add(10 * time.Second),
		cores:   map[int64]procfs.CPUStat{0: {User: 10}, 1: {User: 2, System: 1, SoftIRQ: 1, Iowait: 1, Steal: 2, Idle: 3}},
		traffic: procfs.NetDevLine{RxPackets: 7, TxPackets: 6, RxBytes: 70, TxBytes: 60},
	}
	assert.Equal(t, record.Machine{
		CoreCount: 1, LengthMicros: 10e6, BusyMicros: 4e6, IOWaitMicros: 1e6, StolenMicros: 2e6, IdleMicros: 3e6,
		ReceivedPacketCount: 7, SentPacketCount: 6, ReceivedBytes: 70, SentBytes: 60,
	}, later.Subtract(MachineReading{}, []int{1}))
}

func TestMessagesNeedBothReadings(t *testing.T) {
	earlier, later := ReadProcess(os.Getpid()), ReadProcess(os.Getpid())
	later.AddMetrics([]byte("# TYPE " + messagesMetric + " counter\n" + messagesMetric + `{topic="relay"} 9` + "\n"))
	assert.Nil(t, later.Subtract(&earlier).MessageCounts)
	earlier.AddMetrics([]byte("# TYPE " + messagesMetric + " counter\n" + messagesMetric + `{topic="relay"} 2` + "\n"))
	assert.Equal(t, map[string]int64{"relay": 7}, later.Subtract(&earlier).MessageCounts)
}

func TestStackHasTheCategoryOfItsInnermostKnownFunction(t *testing.T) {
	built := &profile.Profile{SampleType: []*profile.ValueType{{Type: "samples"}}}
	for index, stack := range [][]string{
		{"syscall.Syscall", "net.(*conn).Write", "crypto/tls.(*Conn).Write"},
		{"syscall.Syscall", "os.(*File).Sync", "github.com/nalora/nalora/internal/storage/store.(*Log).Sync"},
		{"main.main"},
	} {
		sample := &profile.Sample{Value: []int64{int64(index + 1)}}
		for _, name := range stack {
			function := &profile.Function{ID: uint64(len(built.Function) + 1), Name: name}
			location := &profile.Location{ID: function.ID, Line: []profile.Line{{Function: function}}}
			built.Function, built.Location = append(built.Function, function), append(built.Location, location)
			sample.Location = append(sample.Location, location)
		}
		built.Sample = append(built.Sample, sample)
	}
	var data bytes.Buffer
	require.NoError(t, built.Write(&data))
	assert.Equal(t, map[string]int64{CategorySockets: 1, CategoryFiles: 2, categoryOther: 3}, ClassifyProfile(data.Bytes()))
	assert.Nil(t, ClassifyProfile(nil))
}
