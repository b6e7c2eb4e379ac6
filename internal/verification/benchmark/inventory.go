package benchmark

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/protocol"
)

const (
	inventoryVersion = 1
	// PortsPerNode is the number of consecutive ports of a node: peer links, admin, API, and the proxy of a FaultFalsify.
	PortsPerNode     = 4
	maxLoadProcesses = 1 << 12
)

// hostNamePattern keeps a host's name usable as a file name.
var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.:-]*$`)

// Inventory assigns each process of a scenario to a host.
type Inventory struct {
	Version int `toml:"version"`
	// SetupDuration is the time from the genesis to the common start.
	SetupDuration Duration `toml:"setup_duration"`
	// BalanceDuration is how long nodes keep running after the drain, while final balances are read.
	BalanceDuration Duration `toml:"balance_duration"`
	// AllocationsHashes, one per shard, spare each host from deriving the accounts of all shards.
	AllocationsHashes []protocol.Hash `toml:"allocations_hashes,omitempty,multiline"`
	Hosts             []Host          `toml:"host"`
}

// Host is one machine.
type Host struct {
	Name      string    `toml:"name"`
	Address   string    `toml:"address,omitempty"` // The name or IP address that other hosts dial. The default is Name.
	FirstPort int       `toml:"first_port"`        // Its nodes use consecutive ports from here, in the order of Processes.
	Processes []Process `toml:"processes"`
}

func newDefaultInventory() *Inventory {
	return &Inventory{SetupDuration: Duration{time.Minute}, BalanceDuration: Duration{30 * time.Second}}
}

// NewLocalInventory returns the inventory of a run on one machine.
func NewLocalInventory(s *Scenario, loadCount int) *Inventory {
	processes := s.ListNodes()
	for index := range loadCount {
		processes = append(processes, Process{Role: RoleLoad, Index: index})
	}
	if len(s.Wakes) > 0 {
		processes = append(processes, Process{Role: RoleWallets})
	}
	return &Inventory{Version: inventoryVersion, Hosts: []Host{{Name: "local", Processes: processes}}}
}

// ReadInventory reads the inventory file at path, and checks that it assigns every process of s once.
func ReadInventory(path string, s *Scenario) (*Inventory, error) {
	inventory := newDefaultInventory()
	if err := configfile.DecodeFile(path, inventory); err != nil {
		return nil, err
	}
	if err := inventory.validate(s); err != nil {
		return nil, fmt.Errorf("inventory %s: %w", path, err)
	}
	return inventory, nil
}

func (i *Inventory) validate(s *Scenario) error {
	checker := &keyChecker{}
	requireOneOf(checker, "version", i.Version, inventoryVersion)
	requireRange(checker, "setup_duration", i.SetupDuration.Duration, 0, time.Hour)
	requireRange(checker, "balance_duration", i.BalanceDuration.Duration, time.Second, time.Hour)
	hostNames, isAssigned := map[string]bool{}, map[Process]bool{}
	for index, host := range i.Hosts {
		prefix := fmt.Sprintf("host.%d.", index)
		checker.require(hostNamePattern.MatchString(host.Name) && !hostNames[host.Name], prefix+"name",
			"%q is repeated or not a host name", host.Name)
		requireRange(checker, prefix+"first_port", host.FirstPort, 1, 1<<16-PortsPerNode*len(host.Processes))
		hostNames[host.Name] = true
		for _, process := range host.Processes {
			checker.require(!isAssigned[process], prefix+"processes", "%s is assigned twice", process)
			isAssigned[process] = true
		}
	}
	checker.require(s.Load.Processes == 0 || s.Load.Processes == i.CountProcesses(RoleLoad), "host.processes",
		"it has %d load processes, and load.processes is %d", i.CountProcesses(RoleLoad), s.Load.Processes)
	required := s.ListNodes()
	for role, minimum := range map[Role]int{RoleLoad: 1, RoleWallets: min(1, len(s.Wakes))} {
		requireRange(checker, "host.processes: count of "+string(role), i.CountProcesses(role), minimum, maxLoadProcesses)
		for index := range i.CountProcesses(role) {
			required = append(required, Process{Role: role, Index: index})
		}
	}
	// A node that this scenario does not start is ignored, so that several scenarios can share an inventory.
	if index := slices.IndexFunc(required, func(process Process) bool { return !isAssigned[process] }); index >= 0 {
		checker.require(false, "host.processes", "no host runs %s", required[index])
	}
	return errors.Join(checker.errors...)
}

// GetSetupTime returns the genesis time of a run that begins at start, or the end of its history.
func (i *Inventory) GetSetupTime(start time.Time) time.Time {
	return start.Add(-i.SetupDuration.Duration)
}

// CountProcesses returns the number of processes with role.
func (i *Inventory) CountProcesses(role Role) (count int) {
	for _, host := range i.Hosts {
		for _, process := range host.Processes {
			if process.Role == role {
				count++
			}
		}
	}
	return count
}

// FindHost returns the host with name, or nil.
func (i *Inventory) FindHost(name string) *Host {
	if index := slices.IndexFunc(i.Hosts, func(host Host) bool { return host.Name == name }); index >= 0 {
		return &i.Hosts[index]
	}
	return nil
}

// Endpoint is where a node listens.
type Endpoint struct {
	Address   string
	FirstPort int
}

// ListEndpoints returns the endpoint of every process.
func (i *Inventory) ListEndpoints() map[Process]Endpoint {
	endpoints := map[Process]Endpoint{}
	for _, host := range i.Hosts {
		for index, process := range host.Processes {
			endpoints[process] = Endpoint{cmp.Or(host.Address, host.Name), host.FirstPort + index*PortsPerNode}
		}
	}
	return endpoints
}

// ComputeFingerprint identifies the combination of s and i, wherever the files are.
func (i *Inventory) ComputeFingerprint(s *Scenario) string {
	portable := *s
	portable.Faults = slices.Clone(s.Faults)
	for _, path := range append(portable.ListPrograms(), &portable.Load.Trace) {
		*path = filepath.Base(*path)
	}
	encoded, _ := json.Marshal([]any{&portable, i}) // Validation excludes the only failing values, NaN and infinity.
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:8])
}

// GetClockReference returns the host against whose clock the others measure theirs, and the address at which it responds: the
// unused last port of validator-0-0.
func (i *Inventory) GetClockReference() (hostName, address string) {
	reference := Process{Role: RoleValidator}
	endpoint := i.ListEndpoints()[reference]
	index := slices.IndexFunc(i.Hosts, func(host Host) bool { return slices.Contains(host.Processes, reference) })
	return i.Hosts[index].Name, net.JoinHostPort(endpoint.Address, strconv.Itoa(endpoint.FirstPort+PortsPerNode-1))
}
