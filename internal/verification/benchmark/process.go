package benchmark

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Role is the job of a Process.
type Role string

// Roles.
const (
	RoleValidator Role = "validator" // A member of the committee at the start of the run.
	RoleCandidate Role = "candidate" // The validator that a replace fault brings in.
	RoleTwin      Role = "twin"      // A second process with a validator's keys.
	RoleGateway   Role = "gateway"
	RoleLoad      Role = "load"    // Submits a share of the transfers and balance reads.
	RoleWallets   Role = "wallets" // Runs a share of the wallets that wake.
)

// Process identifies one process of a run. Its text form is "validator-SHARD-INDEX", and likewise for
// gateway and twin; "candidate-SHARD-INDEX-GENERATION"; "load-INDEX"; or "wallets-INDEX".
type Process struct {
	Role       Role
	Shard      int
	Index      int
	Generation int // Of a candidate: 1 for the first replacement at Index.
}

// IsNode reports whether the process follows a shard's chain.
func (p Process) IsNode() bool { return p.Role != RoleLoad && p.Role != RoleWallets }

// IsValidator reports whether the process holds a consensus key.
func (p Process) IsValidator() bool { return p.IsNode() && p.Role != RoleGateway }

func (p *Process) listNameFields() []*int {
	switch p.Role {
	case RoleLoad, RoleWallets:
		return []*int{&p.Index}
	case RoleCandidate:
		return []*int{&p.Shard, &p.Index, &p.Generation}
	case RoleValidator, RoleTwin, RoleGateway:
		return []*int{&p.Shard, &p.Index}
	}
	return nil
}

func (p Process) String() string {
	parts := []string{string(p.Role)}
	for _, field := range p.listNameFields() {
		parts = append(parts, strconv.Itoa(*field))
	}
	return strings.Join(parts, "-")
}

// MarshalText implements encoding.TextMarshaler.
func (p Process) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Process) UnmarshalText(text []byte) error {
	parts := strings.Split(string(text), "-")
	*p = Process{Role: Role(parts[0])}
	fields := p.listNameFields()
	if len(fields) > 0 && len(fields) == len(parts)-1 {
		for index, field := range fields {
			*field, _ = strconv.Atoi(parts[index+1]) // The comparison below detects a malformed number.
		}
		if p.String() == string(text) {
			return nil
		}
	}
	return fmt.Errorf("expected a process name such as validator-0-3 or load-1, got %.60q", text)
}

func (f *Fault) listValidators(role Role) (validators []Process) {
	for _, shard := range f.Shards {
		for _, index := range f.Validators {
			validators = append(validators, Process{Role: role, Shard: shard, Index: index})
		}
	}
	return validators
}

// ListNodes returns every node that the scenario starts: validators, gateways, candidates and twins.
func (s *Scenario) ListNodes() (nodes []Process) {
	for shard := range s.Network.Shards {
		for index := range s.Network.GetStakes(shard) {
			nodes = append(nodes, Process{Role: RoleValidator, Shard: shard, Index: index})
		}
		for index := range s.Network.GatewaysPerShard {
			nodes = append(nodes, Process{Role: RoleGateway, Shard: shard, Index: index})
		}
	}
	for _, replacement := range s.ListReplacements() {
		nodes = append(nodes, replacement.Candidate)
	}
	for index := range s.Faults {
		for _, twin := range s.Faults[index].listValidators(RoleTwin) {
			if s.Faults[index].Type == FaultTwin && !slices.Contains(nodes, twin) {
				nodes = append(nodes, twin)
			}
		}
	}
	return nodes
}
