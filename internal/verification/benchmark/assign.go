package benchmark

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// transfersPerLoadCore is a rate that one core of a load process sustains well below saturation.
const transfersPerLoadCore = 15_000

// roleLight is a role of a Machine and of no process. Such machines run the shards outside load.party_shards, each on one machine.
const roleLight Role = "light"

// Machine is one line of a host list: NAME CORES [ROLE,ROLE...].
type Machine struct {
	Name  string
	Cores int
	Roles []Role // The only roles that it takes. If empty, it takes the roles that no machine lists.
}

// ParseMachines parses a host list. Blank lines and text after # are ignored.
func ParseMachines(text []byte) (machines []Machine, err error) {
	lineNumber := 0
	for line := range bytes.Lines(text) {
		lineNumber++
		content, _, _ := strings.Cut(string(line), "#")
		fields := strings.Fields(strings.ReplaceAll(content, ",", " "))
		if len(fields) == 0 {
			continue
		}
		machine := Machine{Name: fields[0]}
		if len(fields) > 1 {
			machine.Cores, err = strconv.Atoi(fields[1])
		}
		if err != nil || machine.Cores < 1 || machine.Cores > maxCores {
			return nil, fmt.Errorf("line %d: expected a host name and a core count from 1 to %d, got %.80q",
				lineNumber, maxCores, strings.TrimSpace(content))
		}
		for _, role := range fields[2:] {
			if process := (Process{Role: Role(role)}); process.listNameFields() == nil && process.Role != roleLight {
				return nil, fmt.Errorf("line %d: unknown role %.40q", lineNumber, role)
			}
			machine.Roles = append(machine.Roles, Role(role))
		}
		machines = append(machines, machine)
	}
	return machines, nil
}

// AssignProcesses spreads the processes of s over machines in proportion to their cores. Each machine
// that lists the role wallets gets one such process, and those that list load share at least minLoadCount equally.
func AssignProcesses(s *Scenario, machines []Machine, minLoadCount, firstPort int) (*Inventory, error) {
	inventory := newDefaultInventory()
	inventory.Version = inventoryVersion
	machinesByRole := map[Role][]int{}
	for index, machine := range machines {
		inventory.Hosts = append(inventory.Hosts, Host{Name: machine.Name, FirstPort: firstPort})
		for _, role := range machine.Roles {
			machinesByRole[role] = append(machinesByRole[role], index)
		}
		if len(machine.Roles) == 0 {
			machinesByRole[""] = append(machinesByRole[""], index)
		}
	}
	processes := assignLightShards(s, inventory, machinesByRole[roleLight])
	counts := map[Role]int{
		RoleLoad:    cmp.Or(s.Load.Processes, countLoadProcesses(s, minLoadCount, len(machinesByRole[RoleLoad]))),
		RoleWallets: cmp.Or(len(machinesByRole[RoleWallets]), min(1, len(s.Wakes))),
	}
	for _, role := range []Role{RoleLoad, RoleWallets} {
		for index := range counts[role] {
			if process, listed := (Process{Role: role, Index: index}), machinesByRole[role]; len(listed) > 0 {
				host := &inventory.Hosts[listed[index%len(listed)]]
				host.Processes = append(host.Processes, process)
			} else {
				processes = append(processes, process)
			}
		}
	}
	// Gateways and clients choose first, so that they get the machines with the most cores.
	ranks := map[Role]int{RoleGateway: -2, RoleLoad: -1, RoleWallets: -1, RoleCandidate: 1, RoleTwin: 2}
	slices.SortStableFunc(processes, func(a, b Process) int { return ranks[a.Role] - ranks[b.Role] })
	for _, process := range processes {
		eligible := listEligibleMachines(machinesByRole, process)
		if len(eligible) == 0 {
			return nil, fmt.Errorf("no host takes the role %s", process.Role)
		}
		computeLoad := func(index int) float64 {
			return float64(len(inventory.Hosts[index].Processes)+1) / float64(machines[index].Cores)
		}
		leastLoaded := slices.MinFunc(eligible, func(a, b int) int { return cmp.Compare(computeLoad(a), computeLoad(b)) })
		host := &inventory.Hosts[leastLoaded]
		host.Processes = append(host.Processes, process)
	}
	return inventory, inventory.validate(s)
}

// assignLightShards gives the hosts at hostIndexes the shards outside load.party_shards in turn, and returns the remaining nodes.
func assignLightShards(s *Scenario, inventory *Inventory, hostIndexes []int) (remaining []Process) {
	positions := map[int]int{}
	for _, node := range s.ListNodes() {
		if len(hostIndexes) == 0 || len(s.Load.PartyShards) == 0 || slices.Contains(s.Load.PartyShards, node.Shard) {
			remaining = append(remaining, node)
			continue
		}
		if _, isKnown := positions[node.Shard]; !isKnown {
			positions[node.Shard] = len(positions)
		}
		host := &inventory.Hosts[hostIndexes[positions[node.Shard]%len(hostIndexes)]]
		host.Processes = append(host.Processes, node)
	}
	return remaining
}

func countLoadProcesses(s *Scenario, minLoadCount, machineCount int) int {
	if machineCount == 0 {
		return max(minLoadCount, int(math.Ceil(s.Load.Rate/transfersPerLoadCore)))
	}
	return (minLoadCount + machineCount - 1) / machineCount * machineCount
}

// listEligibleMachines returns the indexes of the machines that list the role of process, or else of those that
// list no role. A candidate or twin that has neither goes to the validators' machines.
func listEligibleMachines(machinesByRole map[Role][]int, process Process) []int {
	eligible := machinesByRole[process.Role]
	if len(eligible) == 0 {
		eligible = machinesByRole[""]
	}
	if len(eligible) == 0 && process.IsValidator() {
		eligible = machinesByRole[RoleValidator]
	}
	return eligible
}
