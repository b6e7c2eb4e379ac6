package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
)

// maxListedMachines is the number of hosts above which the table has, for each set of roles, only the mean and the least idle host.
const maxListedMachines = 8

// WriteTimeTables prints where the time went, as Markdown. It ignores write errors, as WriteSummary does.
func (r *Report) WriteTimeTables(output io.Writer) {
	for _, current := range r.listTimeTables() {
		if len(current.Rows) == 0 {
			continue
		}
		printRow := func(text string) { _, _ = fmt.Fprintf(output, "| %s |\n", text) }
		_, _ = fmt.Fprintf(output, "### %s\n\n%s\n\n", current.Title, current.Note)
		printRow(strings.Join(current.Columns, " | "))
		printRow(strings.Join(slices.Repeat([]string{"---"}, len(current.Columns)), " | "))
		for _, row := range current.Rows {
			cells := make([]string, len(row))
			for index, cell := range row {
				cells[index] = fmt.Sprint(cell)
			}
			printRow(strings.Join(cells, " | "))
		}
		_, _ = fmt.Fprintln(output)
	}
}

func (r *Report) listTimeTables() []table {
	return []table{
		buildRequirementTable(r), buildLimitTable(r), buildBottleneckTable(r), buildPhaseTable("Phases within a shard", &r.Time.SameShard),
		buildPhaseTable("Phases across shards", &r.Time.CrossShard), buildClientTable(r), buildCommitTable(&r.Time),
		buildMachineTable(r.Time.Machines), buildRoleTable(r.Time.Roles), buildLastNodeTable(r.Time.LastNodes),
	}
}

func formatPercent(share Number) string { return fmt.Sprintf("%.0f%%", 100*share) }

func buildLimitTable(r *Report) table {
	result := table{
		Title: "Result and limit",
		Note: fmt.Sprintf("The rate's limit gives a validator %v µs of CPU time per transfer, and the busiest shard sends %s of them. "+
			"A latency's limit counts only injected delays, and fsyncs of %s ms.",
			floorMicrosPerTransfer, formatPercent(r.Time.BusiestShardShare), r.Time.Fsync),
		Columns: []string{"Figure", "Measured", "Limit", "Factor"},
	}
	if r.SettledPerSecond > 0 {
		result.addRow(fmt.Sprintf("Settled per second, of %s offered", r.Run.OfferedPerSecond), r.SettledPerSecond, r.Time.LimitPerSecond,
			divide(r.Time.LimitPerSecond, r.SettledPerSecond))
	}
	addLatency := func(name string, measured, limit Distribution) {
		if limit.Count > 0 {
			result.addRow(name, measured.P50, limit.P50, divide(measured.P50, limit.P50))
		}
	}
	addLatency("Same shard, p50 in ms", r.SameShard, r.Time.SameShard.Limit)
	addLatency("Across shards, p50 in ms", r.CrossShard, r.Time.CrossShard.Limit)
	return result
}

func buildPhaseTable(title string, phases *TransferPhases) table {
	result := table{
		Title: title,
		Note: fmt.Sprintf("Milliseconds of the settled transfers. Of the slowest 1%%, %s came from shard %d, %s from load-%d, "+
			"%s from second %d, and %s from phones.", formatPercent(phases.TailShard.Share), phases.TailShard.Value,
			formatPercent(phases.TailLoad.Share), phases.TailLoad.Value, formatPercent(phases.TailSecond.Share), phases.TailSecond.Value,
			formatPercent(phases.TailPhoneShare)),
		Columns: []string{"Phase", "p50", "p90", "p99", "Last", "Mean of the fastest 90%", "Mean of the slowest 1%"},
	}
	for _, phase := range phases.Phases {
		result.addRow(phase.Name, phase.P50, phase.P90, phase.P99, phase.Max, phase.BodyMean, phase.TailMean)
	}
	return result
}

func buildCommitTable(t *Time) table {
	result := table{
		Title: "Commits", Note: "Milliseconds from a proposal until these nodes of its shard had committed it: p50 / p99 of the blocks.",
		Columns: []string{"Nodes", "The first", "Half", "90%", "The last"},
	}
	addSpread := func(name string, spread *CommitSpread) {
		format := func(delays Distribution) string { return fmt.Sprint(delays.P50, " / ", delays.P99) }
		if spread.First.Count > 0 {
			result.addRow(name, format(spread.First), format(spread.Half), format(spread.Ninety), format(spread.Last))
		}
	}
	addSpread("Validators", &t.ValidatorCommits)
	addSpread("Gateways", &t.GatewayCommits)
	return result
}

func buildMachineTable(machines []Machine) table {
	result := table{
		Title: "Machines",
		Note: "Shares of the cores' time in the load period. Network and disk are CPU time in the run's processes, and outside is " +
			"the kernel's and other programs'. Rates are per second, received / sent. A mean has the largest clock offset.",
		Columns: []string{
			"Machine", "Cores", "Computing", "Network", "Disk", "Disk wait", "Outside", "Stolen", "Idle",
			"Peer messages", "Packets", "MB", "Clock offset, ms",
		},
	}
	if len(machines) <= maxListedMachines {
		for _, machine := range machines {
			result.addMachines(machine.Name+" ("+machine.Roles+")", machine)
		}
		return result
	}
	groups := map[string][]Machine{}
	for _, machine := range machines {
		groups[machine.Roles] = append(groups[machine.Roles], machine)
	}
	for _, roles := range slices.Sorted(maps.Keys(groups)) {
		result.addMachines(fmt.Sprintf("Mean of %d (%s)", len(groups[roles]), roles), groups[roles]...)
		leastIdle := slices.MinFunc(groups[roles], func(a, b Machine) int { return cmp.Compare(a.Idle, b.Idle) })
		result.addMachines("The least idle: "+leastIdle.Name, leastIdle)
	}
	return result
}

// addMachines adds one row with the mean of machines.
func (t *table) addMachines(name string, machines ...Machine) {
	var means [13]Number
	clockText, maxOffset := noData, -1.0
	for _, m := range machines {
		for column, value := range [len(means)]Number{
			Number(m.CoreCount), m.Computing, m.Network, m.Disk, m.DiskWait, m.Outside, m.Stolen, m.Idle, m.MessagesPerSecond,
			m.ReceivedPacketsPerSecond, m.SentPacketsPerSecond, m.ReceivedBytesPerSecond / 1e6, m.SentBytesPerSecond / 1e6,
		} {
			means[column] += value / Number(len(machines))
		}
		if clock := m.ClockOffset; clock != nil && math.Abs(float64(clock.Offset)) > maxOffset {
			clockText, maxOffset = fmt.Sprint(clock.Offset, " ± ", clock.Error), math.Abs(float64(clock.Offset))
		}
	}
	cells := []any{name, fmt.Sprintf("%.3g", means[0])}
	for _, share := range means[1:8] {
		cells = append(cells, formatPercent(share))
	}
	t.addRow(append(cells, means[8], fmt.Sprint(means[9], " / ", means[10]), fmt.Sprint(means[11], " / ", means[12]), clockText)...)
}

// formatDescending lists the values that are at least minimum, the largest first.
func formatDescending(values map[string]Number, minimum Number, format func(Number) string) string {
	names := slices.Sorted(maps.Keys(values))
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(values[b], values[a]) })
	var parts []string
	for _, name := range names {
		if values[name] >= minimum {
			parts = append(parts, name+" "+format(values[name]))
		}
	}
	return strings.Join(parts, ", ")
}

func buildRoleTable(roles []RoleUsage) table {
	result := table{
		Title: "Processes",
		Note:  "The mean of those that ran throughout the load period. A CPU profile of each divides its time.",
		Columns: []string{
			"Role",
			"Count",
			"Cores",
			"Cores in a run queue",
			"MB/s written",
			"CPU time",
			"Peer messages received per second",
		},
	}
	for _, usage := range roles {
		result.addRow(usage.Role, usage.Count, usage.CPUCores, usage.QueueCores, usage.WrittenPerSecond/1e6,
			formatDescending(usage.CPUShares, 0.01, formatPercent),
			formatDescending(usage.MessagesPerSecond, 0.5, func(rate Number) string { return fmt.Sprintf("%.0f", rate) }))
	}
	return result
}

func buildLastNodeTable(nodes []LastNode) table {
	result := table{
		Title: "Who was last", Note: "The validators and gateways that trailed the first of their shard most.",
		Columns: []string{"Node", "Host", "Lag in ms, p50 / p90 / last", "Cores", "Cores in a run queue", "Stolen", "Cause"},
	}
	for _, node := range nodes {
		result.addRow(node.Name, node.Host, fmt.Sprint(node.Lag.P50, " / ", node.Lag.P90, " / ", node.Lag.Max),
			node.CPUCores, node.QueueCores, formatPercent(node.StolenShare), node.Cause)
	}
	return result
}
