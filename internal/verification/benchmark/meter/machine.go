// Package meter measures a host, its processes and its clock. It needs Linux's /proc, and reports zeros without it.
package meter

import (
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// MachineReading holds the kernel's counters at one time.
type MachineReading struct {
	time    time.Time
	cores   map[int64]procfs.CPUStat
	traffic procfs.NetDevLine
}

// ReadMachine reads the counters of all cores, and of one network interface.
func ReadMachine(interfaceName string) MachineReading {
	reading := MachineReading{time: time.Now()}
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat()
		reading.cores = stat.CPU
		interfaces, _ := proc.NetDev()
		reading.traffic = interfaces[interfaceName]
	}
	return reading
}

// FindInterface returns the name of the interface through which this host reaches peerAddress, a name or an IP address. If it finds
// none, it returns that of the loopback interface. Other interfaces can carry the same packets again, as a tunnel's do.
func FindInterface(peerAddress string) string {
	const loopbackName = "lo"
	socket, err := net.Dial("udp", net.JoinHostPort(peerAddress, "9")) // It only selects a route, and sends nothing.
	if err != nil {
		return loopbackName
	}
	defer socket.Close()
	localHost, _, _ := net.SplitHostPort(socket.LocalAddr().String())
	interfaces, _ := net.Interfaces()
	for _, candidate := range interfaces {
		addresses, _ := candidate.Addrs()
		if slices.ContainsFunc(addresses, func(address net.Addr) bool { return strings.HasPrefix(address.String(), localHost+"/") }) {
			return candidate.Name
		}
	}
	return loopbackName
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
	before, after := earlier.traffic, r.traffic
	machine.ReceivedPacketCount, machine.SentPacketCount = int64(after.RxPackets-before.RxPackets), int64(after.TxPackets-before.TxPackets)
	machine.ReceivedBytes, machine.SentBytes = int64(after.RxBytes-before.RxBytes), int64(after.TxBytes-before.TxBytes)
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

// ReadTotalMemory returns the machine's memory in bytes.
func ReadTotalMemory() int {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := proc.Meminfo(); err == nil && memory.MemTotalBytes != nil {
			return int(*memory.MemTotalBytes)
		}
	}
	return 0
}
