package record

import "github.com/nalora/nalora/internal/verification/benchmark"

// Machine is what the kernel counted for a host's cores and network during the load period.
type Machine struct {
	CoreCount    int
	LengthMicros int64 // Of the measurement, which is shorter than the load period on a host that joined late.
	// These four are summed over the cores.
	BusyMicros, IOWaitMicros, StolenMicros, IdleMicros int64
	// The traffic of the interface to the other hosts. On loopback, each packet is both received and sent.
	ReceivedPacketCount, SentPacketCount, ReceivedBytes, SentBytes int64
}

// ClockOffset is how far a host's clock is ahead of the reference host's. Its error is at most half of RoundTripMicros.
type ClockOffset struct{ OffsetMicros, RoundTripMicros int64 }

// Activity is what one process did during the load period.
type Activity struct {
	Process      benchmark.Process
	LengthMicros int64
	// CPUMicros and QueueMicros are the times on a core and in a run queue, summed over the threads.
	CPUMicros, QueueMicros int64
	WrittenBytes           int64            // To a block device.
	MessageCounts          map[string]int64 // Received from peers, by topic.
	SampleCounts           map[string]int64 // Of a CPU profile, by category.
}

// Usage holds a host's measurements of itself.
type Usage struct {
	Machine      Machine
	Activities   []Activity    // Of the processes that ran throughout the load period.
	FsyncMicros  int64         // The median time to append 4 KiB to the data disk and sync it, before the load.
	ClockOffsets []ClockOffset // At the start and at the end of the load period, if the reference host responded.
}
