package report

import (
	"slices"
	"strings"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/meter"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// RoleUsage is the mean of the processes of one role that ran throughout the load period.
type RoleUsage struct {
	Role              benchmark.Role    `json:"role"`
	Count             int               `json:"count"`
	CPUCores          Number            `json:"cpu_cores"`
	QueueCores        Number            `json:"run_queue_cores"`
	WrittenPerSecond  Number            `json:"written_bytes_per_second"`
	CPUShares         map[string]Number `json:"cpu_shares"`                   // By category.
	MessagesPerSecond map[string]Number `json:"received_messages_per_second"` // By topic.
}

// Machine divides the time of one host's cores. The shares add up to 1.
type Machine struct {
	Name      string `json:"name"`
	Roles     string `json:"roles"`
	CoreCount int    `json:"cores"`
	// Computing, Network and Disk divide the CPU time of the run's processes. Outside is that of the kernel's threads and other programs.
	Computing Number `json:"computing"`
	Network   Number `json:"network"`
	Disk      Number `json:"disk"`
	DiskWait  Number `json:"disk_wait"`
	Outside   Number `json:"outside"`
	Stolen    Number `json:"stolen"`
	Idle      Number `json:"idle"`

	MessagesPerSecond        Number `json:"received_messages_per_second"`
	ReceivedPacketsPerSecond Number `json:"received_packets_per_second"`
	SentPacketsPerSecond     Number `json:"sent_packets_per_second"`
	ReceivedBytesPerSecond   Number `json:"received_bytes_per_second"`
	SentBytesPerSecond       Number `json:"sent_bytes_per_second"`
	// ClockOffset is nil if the reference host did not respond.
	ClockOffset *ClockOffset `json:"clock_offset"`
}

// ClockOffset is how far a host's clock was ahead of the reference host's.
type ClockOffset struct {
	Offset Number `json:"offset_ms"`
	Error  Number `json:"error_ms"`
	Drift  Number `json:"drift_ms"` // From the start to the end of the load period.
}

// getUsageRole counts candidates and twins as validators.
func getUsageRole(process benchmark.Process) benchmark.Role {
	if process.IsValidator() {
		return benchmark.RoleValidator
	}
	return process.Role
}

func computeShares(counts map[string]int64) map[string]Number {
	var sum int64
	for _, count := range counts {
		sum += count
	}
	shares := map[string]Number{}
	for name, count := range counts {
		shares[name] = divide(count, sum)
	}
	return shares
}

func buildRoles(h *history.History) (roles []RoleUsage) {
	for _, role := range []benchmark.Role{benchmark.RoleValidator, benchmark.RoleGateway, benchmark.RoleLoad, benchmark.RoleWallets} {
		var activities []record.Activity
		for _, host := range h.Hosts {
			activities = append(activities, host.Activities...)
		}
		activities = slices.DeleteFunc(activities, func(activity record.Activity) bool { return getUsageRole(activity.Process) != role })
		usage, sampleCounts := RoleUsage{Role: role, Count: len(activities), MessagesPerSecond: map[string]Number{}}, map[string]int64{}
		for _, activity := range activities {
			weightMicros := activity.LengthMicros * int64(len(activities))
			usage.CPUCores += divide(activity.CPUMicros, weightMicros)
			usage.QueueCores += divide(activity.QueueMicros, weightMicros)
			usage.WrittenPerSecond += 1e6 * divide(activity.WrittenBytes, weightMicros)
			for topic, count := range activity.MessageCounts {
				usage.MessagesPerSecond[topic] += 1e6 * divide(count, weightMicros)
			}
			for category, count := range activity.SampleCounts {
				sampleCounts[category] += count
			}
		}
		if usage.CPUShares = computeShares(sampleCounts); usage.Count > 0 {
			roles = append(roles, usage)
		}
	}
	return roles
}

func computeStolenShare(machine *record.Machine) Number {
	return divide(machine.StolenMicros, machine.BusyMicros+machine.IOWaitMicros+machine.StolenMicros+machine.IdleMicros)
}

func buildMachines(h *history.History, roles []RoleUsage) (machines []Machine) {
	for _, host := range h.Hosts {
		measured := &host.Machine
		totalMicros := measured.BusyMicros + measured.IOWaitMicros + measured.StolenMicros + measured.IdleMicros
		computeRate := func(count int64) Number { return 1e6 * divide(count, measured.LengthMicros) }
		machine := Machine{
			Name:      host.Name,
			Roles:     describeRoles(host),
			CoreCount: measured.CoreCount,
			Stolen:    computeStolenShare(measured),
			DiskWait:  divide(measured.IOWaitMicros, totalMicros),
			Idle:      divide(measured.IdleMicros, totalMicros),
			ReceivedPacketsPerSecond: computeRate(
				measured.ReceivedPacketCount,
			),
			SentPacketsPerSecond:   computeRate(measured.SentPacketCount),
			ReceivedBytesPerSecond: computeRate(measured.ReceivedBytes),
			SentBytesPerSecond:     computeRate(measured.SentBytes),
		}
		machine.divideBusyTime(h, host, roles, divide(measured.BusyMicros, totalMicros))
		if count := len(host.ClockOffsets); count > 0 {
			best := host.GetClockOffset()
			driftMicros := host.ClockOffsets[count-1].OffsetMicros - host.ClockOffsets[0].OffsetMicros
			machine.ClockOffset = &ClockOffset{toMillis(best.OffsetMicros), toMillis(best.RoundTripMicros) / 2, toMillis(driftMicros)}
		}
		machines = append(machines, machine)
	}
	return machines
}

func describeRoles(host *history.Host) string {
	var names []string
	for _, process := range host.Processes {
		names = append(names, string(getUsageRole(process)))
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), ", ")
}

// divideBusyTime attributes busyShare to the host's processes by their profiles. A process without one has its role's.
func (m *Machine) divideBusyTime(h *history.History, host *history.Host, roles []RoleUsage, busyShare Number) {
	var ownShare Number
	for _, process := range host.Processes {
		activity := host.FindActivity(process)
		cpuCores, shares := divide(activity.CPUMicros, activity.LengthMicros), computeShares(activity.SampleCounts)
		if index := slices.IndexFunc(h.Nodes, func(node *record.Node) bool { return node.Process == process }); index >= 0 {
			cpuCores = measureCores(h.Nodes[index], getLoadPeriod(h)) // It also covers a node that restarted.
		}
		isOwnRole := func(usage RoleUsage) bool { return usage.Role == getUsageRole(process) }
		if index := slices.IndexFunc(roles, isOwnRole); index >= 0 && len(shares) == 0 {
			shares = roles[index].CPUShares
		}
		share := divide(cpuCores, Number(m.CoreCount))
		ownShare += share
		m.Network += share * shares[meter.CategorySockets]
		m.Disk += share * shares[meter.CategoryFiles]
		for _, count := range activity.MessageCounts {
			m.MessagesPerSecond += 1e6 * divide(count, activity.LengthMicros)
		}
	}
	scale := min(1, divide(busyShare, ownShare)) // The kernel samples the cores' states, so busyShare can be the lower one.
	m.Network, m.Disk = m.Network*scale, m.Disk*scale
	m.Computing, m.Outside = ownShare*scale-m.Network-m.Disk, busyShare-ownShare*scale
}
