package meter

import (
	"bytes"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"

	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

const messagesMetric = "nalora_peer_received_messages_total"

// ProcessReading holds the counters of one process at one time.
type ProcessReading struct {
	time                                 time.Time
	cpuMicros, queueMicros, writtenBytes int64
	messageCounts                        map[string]int64
}

// ReadProcess reads the kernel's counters of the process pid.
func ReadProcess(pid int) ProcessReading {
	reading := ProcessReading{time: time.Now()}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return reading
	}
	stat, _ := process.Stat()
	counters, _ := process.IO()
	reading.cpuMicros, reading.writtenBytes = int64(stat.CPUTime()*1e6), int64(counters.WriteBytes)
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		times, _ := thread.Schedstat() // A thread that has exited adds nothing.
		reading.queueMicros += int64(times.WaitingNanoseconds / 1e3)
	}
	return reading
}

// ReadMaxRSS returns the peak memory of this process in bytes.
func ReadMaxRSS() int64 {
	process, _ := procfs.Self()
	if process.PID == 0 {
		return 0
	}
	status, _ := process.NewStatus()
	return int64(status.VmHWM)
}

// AddMetrics adds the message counts of a node's metrics, which are in Prometheus's text format.
func (r *ProcessReading) AddMetrics(text []byte) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	if err != nil || families[messagesMetric] == nil {
		return
	}
	r.messageCounts = map[string]int64{}
	for _, metric := range families[messagesMetric].GetMetric() {
		for _, label := range metric.GetLabel() {
			if label.GetName() == "topic" {
				r.messageCounts[label.GetValue()] += int64(metric.GetCounter().GetValue())
			}
		}
	}
}

// Subtract returns what the process did between earlier and r.
func (r *ProcessReading) Subtract(earlier *ProcessReading) record.Activity {
	activity := record.Activity{
		LengthMicros: r.time.Sub(earlier.time).Microseconds(), CPUMicros: max(0, r.cpuMicros-earlier.cpuMicros),
		QueueMicros: max(0, r.queueMicros-earlier.queueMicros), WrittenBytes: max(0, r.writtenBytes-earlier.writtenBytes),
	}
	if earlier.messageCounts != nil && r.messageCounts != nil {
		activity.MessageCounts = map[string]int64{}
		for topic, count := range r.messageCounts {
			activity.MessageCounts[topic] = count - earlier.messageCounts[topic]
		}
	}
	return activity
}
