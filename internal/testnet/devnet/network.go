package devnet

import (
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"

	"github.com/nalora/nalora/internal/cli/operator/provision"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/testnet/latency"
	"github.com/nalora/nalora/protocol"
)

const (
	// PortsPerNode is the number of consecutive ports of a node: peer links, admin and API.
	PortsPerNode = 3
	loopbackHost = "127.0.0.1"
	// offsiteSlot is the index of the gateway that stands at another site, in a shard that has so many. It follows validators.
	offsiteSlot = 2
)

// Role is the purpose of a node.
type Role string

// Roles. All but RoleGateway run the node command.
const (
	RoleValidator Role = "validator"
	RoleCandidate Role = "candidate"
	RoleTwin      Role = "twin"
	RoleGateway   Role = "gateway"
)

// Placement is where a node listens.
type Placement struct {
	Host      string
	FirstPort int
}

// Node is one process of a network.
type Node struct {
	// ValidatorID identifies the keys. The Slot of a gateway is its index in its shard.
	ValidatorID
	Name      string // Such as validator-0-3, candidate-0-3-1, twin-0-3 or gateway-0-1.
	Role      Role
	Keys      ValidatorKeys // A gateway has only the node key.
	Directory string        // Holds the configuration, the signer and data directories, and the log.
	LogPath   string        // Receives the process's output.
	// Config is set by Network.Place, with absolute paths. The caller may edit it before Network.Write.
	Config *config.Node
}

// IsOffsite reports whether n is the off-site gateway of its shard. Injected latency still places it in the region of its shard.
func (n *Node) IsOffsite() bool { return n.Role == RoleGateway && n.Slot == offsiteSlot }

// ConfigPath returns the path of the configuration file.
func (n *Node) ConfigPath() string { return filepath.Join(n.Directory, provision.ConfigFileName) }

// AdminURL returns the base URL of the admin server, which only the node's own host can reach.
func (n *Node) AdminURL() string { return "http://" + n.Config.AdminListen }

// APIURL returns the base URL of a gateway's API.
func (n *Node) APIURL() string {
	host, _, _ := net.SplitHostPort(n.Config.Advertise)
	_, port, _ := net.SplitHostPort(n.Config.APIListen)
	if n.Config.Gateway.TLSCertificate != "" {
		return "https://" + net.JoinHostPort(host, port)
	}
	return "http://" + net.JoinHostPort(host, port)
}

// Network is a derived network. Use it in this order: New, Place or PlaceLocally, Write, a Supervisor, Close.
type Network struct {
	Spec      Spec
	Directory string
	Genesis   *protocol.Genesis
	// Nodes has the validators, candidates and gateways shard by shard, and then the twins.
	Nodes []*Node
	// FaucetURL, if set before Write, is named in the client configuration.
	FaucetURL string
	// HistorySlicesPath, if set before Write, names the output of WriteHistorySlices. Write then generates
	// the history of only its nodes' shards.
	HistorySlicesPath string
	// CacheDirectory, if not empty, keeps the allocations of each shard for later networks with the same accounts.
	CacheDirectory string
	// HasArchive, if set before Place, gives all nodes an archive of two directories under Directory.
	HasArchive bool
	// PortConflicts has one error for each server that could not keep the port of its previous start.
	PortConflicts []error

	allocations map[protocol.ShardID]protocol.Allocations
	ports       portAllocator
}

// New derives the network of spec for directory. It writes nothing.
func New(directory string, spec Spec) (*Network, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	network := &Network{Spec: spec, Directory: directory}
	if network.Genesis, network.allocations, err = spec.BuildGenesis(); err != nil {
		return nil, err
	}
	for shard := range protocol.ShardID(spec.ShardCount) {
		for _, id := range spec.listValidators(shard) {
			role := RoleValidator
			if id.Generation > 0 {
				role = RoleCandidate
			}
			network.addNode(role, id, spec.DeriveKeys(id))
		}
		for index := range spec.GatewaysPerShard {
			network.addNode(RoleGateway, ValidatorID{Shard: shard, Slot: index}, ValidatorKeys{
				Node: deriveKey(spec.Seed, "gateway", int(shard), index),
			})
		}
	}
	for _, id := range spec.Twins {
		network.addNode(RoleTwin, id, spec.DeriveKeys(id))
	}
	return network, nil
}

// FormatNodeName returns the Name of a node.
func FormatNodeName(role Role, id ValidatorID) string {
	name := fmt.Sprintf("%s-%d-%d", role, id.Shard, id.Slot)
	if id.Generation > 0 {
		name += "-" + strconv.Itoa(id.Generation)
	}
	return name
}

func (n *Network) addNode(role Role, id ValidatorID, keys ValidatorKeys) {
	name := FormatNodeName(role, id)
	directory := filepath.Join(n.Directory, name)
	n.Nodes = append(n.Nodes, &Node{
		ValidatorID: id,
		Name:        name,
		Role:        role,
		Keys:        keys,
		Directory:   directory,
		LogPath:     filepath.Join(directory, "node.log"),
	})
}

// FindNode returns the node with role and id, or nil.
func (n *Network) FindNode(role Role, id ValidatorID) *Node {
	for _, node := range n.Nodes {
		if node.Role == role && node.ValidatorID == id {
			return node
		}
	}
	return nil
}

// ListNodes returns the nodes with role.
func (n *Network) ListNodes(role Role) (nodes []*Node) {
	for _, node := range n.Nodes {
		if node.Role == role {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// GenesisPath returns the path of the genesis file.
func (n *Network) GenesisPath() string { return filepath.Join(n.Directory, genesis.FileName) }

// ClientConfigPath returns the path of the file for client.LoadNetwork.
func (n *Network) ClientConfigPath() string {
	return filepath.Join(n.Directory, provision.ClientConfigFileName)
}

// PlaceLocally places every node on loopback ports that stay reserved until Close. A node whose directory
// exists keeps its ports, unless another program has taken one.
func (n *Network) PlaceLocally() error {
	keptPorts := map[*Node]int{}
	for _, node := range n.Nodes { // All come first, so that no node that moves takes another's ports.
		if settings, err := config.Load(node.ConfigPath()); err == nil {
			keptPorts[node] = n.reclaimPorts(settings.Listen, PortsPerNode)
		}
	}
	return n.Place(func(node *Node) (_ Placement, err error) {
		firstPort := keptPorts[node]
		if firstPort == 0 {
			firstPort, err = n.ReservePorts(PortsPerNode)
		}
		return Placement{Host: loopbackHost, FirstPort: firstPort}, err
	})
}

// reclaimPorts reserves count ports from that of address, which an earlier start used. It returns the first, or 0
// if it reserved none.
func (n *Network) reclaimPorts(address string, count int) (firstPort int) {
	previous, err := netip.ParseAddrPort(address)
	if err != nil {
		return 0
	}
	if err := n.ports.reserveRangeAt(int(previous.Port()), count); err != nil {
		n.PortConflicts = append(n.PortConflicts, err)
		return 0
	}
	return int(previous.Port())
}

// ReservePorts returns the first of count consecutive loopback ports that stay reserved until Close.
func (n *Network) ReservePorts(count int) (firstPort int, err error) {
	return n.ports.reserveRange(count)
}

// Close releases the reserved ports. Close the supervisor first.
func (n *Network) Close() { n.ports.releaseFrom(0) }

// Place sets the Config of every node. It calls getPlacement once per node, in the order of Nodes.
func (n *Network) Place(getPlacement func(*Node) (Placement, error)) error {
	var endpoints []provision.Endpoint
	for _, node := range n.Nodes {
		placement, err := getPlacement(node)
		if err == nil {
			node.Config, err = n.buildConfig(node, placement)
		}
		if err != nil {
			return fmt.Errorf("place %s: %w", node.Name, err)
		}
		endpoints = append(endpoints, provision.Endpoint{
			NodeKey:   node.Keys.Node.PublicKey(),
			Config:    node.Config,
			IsGateway: node.Role == RoleGateway,
			IsOffsite: node.IsOffsite(),
			IsSeed:    node.Role == RoleValidator,
		})
	}
	provision.LinkEndpoints(endpoints)
	return nil
}

func (n *Network) buildConfig(node *Node, placement Placement) (*config.Node, error) {
	formatAddress := func(host string, offset int) string {
		return net.JoinHostPort(host, strconv.Itoa(placement.FirstPort+offset))
	}
	settings, err := provision.NewNodeConfig(node.Shard, formatAddress(placement.Host, 0))
	if err != nil {
		return nil, err
	}
	configfile.ResolvePaths(n.GenesisPath(), &settings.Genesis, &settings.Allocations)
	configfile.ResolvePaths(node.ConfigPath(), &settings.DataDirectory, &settings.SignerDirectory)
	settings.Name, settings.AdminListen = node.Name, formatAddress(loopbackHost, 1)
	if settings.Site = fmt.Sprintf("site-%d", node.Shard); node.IsOffsite() {
		settings.Site += "-standby"
	}
	if node.Role == RoleGateway {
		settings.APIListen = config.DeriveListenAddress(formatAddress(placement.Host, 2))
		settings.Gateway.Network = n.ClientConfigPath()
		if placement.Host == reservationHost { // The UDP port of the API's number is its reservation.
			settings.Gateway.DatagramListen = net.JoinHostPort(placement.Host, "0")
		} else if net.ParseIP(placement.Host).IsLoopback() { // Without a certificate, the default serves no datagrams.
			settings.Gateway.DatagramListen = settings.APIListen
		}
	}
	if n.HasArchive {
		for _, name := range []string{"archive-1", "archive-2"} {
			settings.Archive.Copies = append(settings.Archive.Copies, config.ArchiveCopy{Directory: filepath.Join(n.Directory, name)})
		}
	}
	if n.Spec.InjectLatency || n.Spec.AllowFaults {
		settings.Testing = config.Testing{
			Region:        latency.GetShardRegion(node.Shard).String(),
			InjectLatency: n.Spec.InjectLatency,
			AllowFaults:   n.Spec.AllowFaults,
		}
	}
	return settings, nil
}
