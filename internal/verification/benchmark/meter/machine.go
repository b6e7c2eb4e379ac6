// Package meter measures a host, its processes and its clock. It needs Linux's /proc, and reports zeros without it.
package meter

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// MachineReading holds the kernel's counters at one time.
type MachineReading struct {
	time    time.Time
	cores   map[int64]procfs.CPUStat
	traffic record.Machine
}

// ReadMachine reads the counters of all cores, and of the traffic in this process's network namespace.
func ReadMachine() MachineReading {
	reading := MachineReading{time: time.Now()}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat()
		reading.cores = stat.CPU
		if self, err := proc.Self(); err == nil {
			reading.traffic = readTraffic(self)
		}
	}
	return reading
}

// readTraffic counts at the transport layer, because the interfaces of a tunnel count its packets twice, or in one direction only.
func readTraffic(self procfs.Proc) record.Machine {
	sum := func(counters ...*float64) (total int64) {
		for _, counter := range counters {
			if counter != nil {
				total += int64(*counter)
			}
		}
		return total
	}
	snmp, _ := self.Snmp()
	netstat, _ := self.Netstat()
	return record.Machine{
		ReceivedPacketCount: sum(snmp.InSegs, snmp.Udp.InDatagrams), SentPacketCount: sum(snmp.OutSegs, snmp.Udp.OutDatagrams),
		ReceivedBytes: sum(netstat.InOctets), SentBytes: sum(netstat.OutOctets),
	}
}

// Subtract returns what the cores with the indexes cpus and the network did between earlier and r.
func (r MachineReading) Subtract(earlier MachineReading, cpus []int) record.Machine {
	machine := record.Machine{CoreCount: len(cpus), LengthMicros: r.time.Sub(earlier.time).Microseconds()}
	sumBusy := func(core procfs.CPUStat) float64 {
		return core.User + core.Nice + core.System + core.IRQ + core.SoftIRQ
	}
	toMicros := func(seconds float64) int64 { return max(0, int64(seconds*1e6)) }
	for _, cpu := range cpus {
		before, after := earlier.cores[int64(cpu)], r.cores[int64(cpu)]
		machine.BusyMicros += toMicros(sumBusy(after) - sumBusy(before))
		machine.IOWaitMicros += toMicros(after.Iowait - before.Iowait)
		machine.StolenMicros += toMicros(after.Steal - before.Steal)
		machine.IdleMicros += toMicros(after.Idle - before.Idle)
	}
	machine.ReceivedPacketCount = r.traffic.ReceivedPacketCount - earlier.traffic.ReceivedPacketCount
	machine.SentPacketCount = r.traffic.SentPacketCount - earlier.traffic.SentPacketCount
	machine.ReceivedBytes = r.traffic.ReceivedBytes - earlier.traffic.ReceivedBytes
	machine.SentBytes = r.traffic.SentBytes - earlier.traffic.SentBytes
	return machine
}

// MeasureFsync returns the median time to append 4 KiB to a temporary file in directory and sync it.
func MeasureFsync(directory string) (_ time.Duration, err error) {
	const appendCount, appendBytes = 11, 4096
	file, err := os.CreateTemp(directory, "fsync-")
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	durations := make([]time.Duration, appendCount)
	for index := range durations {
		startTime := time.Now()
		_, err := file.Write(make([]byte, appendBytes))
		if err := errors.Join(err, file.Sync()); err != nil {
			return 0, err
		}
		durations[index] = time.Since(startTime)
	}
	slices.Sort(durations)
	return durations[appendCount/2], nil
}
