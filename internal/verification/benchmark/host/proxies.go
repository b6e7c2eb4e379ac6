package host

import (
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/falsify"
	"github.com/nalora/nalora/protocol"
)

// findProxyAddress returns the address of the proxy in front of process, or "" if no FaultFalsify names it.
func (r *runner) findProxyAddress(process benchmark.Process) string {
	isOwnFault := func(fault benchmark.Fault) bool {
		return fault.Type == benchmark.FaultFalsify && !fault.External && fault.Targets(process)
	}
	if !slices.ContainsFunc(r.Scenario.Faults, isOwnFault) {
		return ""
	}
	endpoint := r.endpoints[process]
	return net.JoinHostPort(endpoint.Address, strconv.Itoa(endpoint.FirstPort+devnet.PortsPerNode))
}

// redirectToProxies makes all clients reach a gateway under FaultFalsify through its proxy, for the whole run.
func (r *runner) redirectToProxies() {
	for index, node := range r.network.ListNodes(devnet.RoleGateway) {
		if address := r.findProxyAddress(getProcess(node)); address != "" {
			scheme, _, _ := strings.Cut(node.APIURL(), "://")
			r.environment.Network.Gateways[index].URL = scheme + "://" + address
		}
	}
}

func (r *runner) startProxies() error {
	for _, n := range r.nodes {
		address := r.findProxyAddress(n.process)
		if address == "" {
			continue
		}
		listener, err := listenAsGateway(config.DeriveListenAddress(address), &n.node.Config.Gateway)
		if err != nil {
			return fmt.Errorf("proxy of %s: %w", n.process, err)
		}
		r.proxies = append(r.proxies, falsify.Serve(listener, falsify.Config{
			Environment: r.environment, Gateway: client.Gateway{Shard: n.node.Shard, URL: n.node.APIURL()},
			Faults: n.listFaults(benchmark.FaultFalsify), ListConsensusKeys: r.listConsensusKeys,
		}))
	}
	return nil
}

// listenAsGateway listens on address with the TLS certificate of settings, if it has one.
func listenAsGateway(address string, settings *config.Gateway) (net.Listener, error) {
	if settings.TLSCertificate == "" {
		return net.Listen("tcp", address)
	}
	certificate, err := tls.LoadX509KeyPair(settings.TLSCertificate, settings.TLSKey)
	if err != nil {
		return nil, err
	}
	return tls.Listen("tcp", address, &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"}})
}

// listConsensusKeys returns every key that a validator of shard has had, or can have by the run's end.
func (r *runner) listConsensusKeys(shard protocol.ShardID) (consensusKeys []*protocol.PrivateKey) {
	for _, epoch := range r.network.PlanHistory().ListEpochs(shard) {
		for _, validator := range epoch.Validators {
			consensusKeys = append(consensusKeys, validator.Consensus)
		}
	}
	_, latestEnd := r.computeDrainBounds()
	lastEpoch := r.Scenario.Network.HistoryEpochs +
		int((r.clock.Start.Sub(r.setupTime)+latestEnd)/r.Scenario.Network.EpochDuration.Duration)
	for _, node := range r.network.Nodes {
		key := node.Keys.Consensus
		if node.Shard != shard || key == nil {
			continue
		}
		for range 2 + lastEpoch/keys.KeyStepEpochs {
			consensusKeys = append(consensusKeys, key)
			key = keys.DeriveNextKey(key)
		}
	}
	return consensusKeys
}
