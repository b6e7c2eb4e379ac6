package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config/configfile"
	"github.com/nalora/nalora/internal/gateway/gatewaylist"
	"github.com/nalora/nalora/protocol"
)

func TestWalletFollowsTheUnionsGatewayLists(t *testing.T) {
	t.Parallel()
	s := newTerminal(t)
	started := s.startDevnet("--shards=2", "--validators=1", "--epoch-duration=2s")
	network, err := client.LoadNetwork(started.Network)
	require.NoError(t, err)
	genesisPath := s.joinPath("net", "genesis.json")
	approveList := func(path, keyPath string) {
		s.runCommand("union", "approve-gateways", path, "--key", keyPath, "--genesis", genesisPath)
	}

	nextKey := s.runJSON("union", "new-key", "next")["public_key"].(string)
	renamed := client.NetworkFile{Genesis: genesisPath, Gateways: slices.Clone(network.Gateways)}
	renamed.Gateways[0].Operator = "renamed"
	require.NoError(t, configfile.EncodeFile(s.joinPath("renamed.toml"), renamed))
	s.requireFailure("must change no gateway", "union", "propose-gateways", "2.json", "--network", "renamed.toml",
		"--previous", "net/gateways.json", "--union-key", nextKey, "--union-threshold=1")
	s.runCommand("union", "propose-gateways", "2.json", "--previous", "net/gateways.json", "--union-key", nextKey, "--union-threshold=1")
	unapproved, err := os.ReadFile(s.joinPath("2.json"))
	require.NoError(t, err)
	s.writeFile("2-copy.json", string(unapproved))
	approveList("2.json", "net/union-0.key")
	s.requireFailure("the union's threshold is 2", "union", "publish-gateways", "2.json")
	approveList("2-copy.json", "net/union-2.key")
	require.Contains(t, s.runCommand("union", "publish-gateways", "2.json", "2-copy.json"), "Gateway list 2 is published")

	s.runCommand("union", "propose-gateways", "3.json", "--previous", "2.json")
	s.requireFailure("the list needs 1 of the keys",
		"union", "approve-gateways", "3.json", "--key", "net/union-0.key", "--genesis", genesisPath)
	approveList("3.json", "next")
	require.Contains(t, s.runCommand("union", "show-gateways", "3.json", "--genesis", genesisPath), "Approved by "+nextKey)
	s.runCommand("union", "publish-gateways", "3.json")
	s.requireFailure("its sequence number is 2, expected more than 3", "union", "publish-gateways", "2.json")

	// A gateway refuses a list without approvals.
	survivor := network.Gateways[len(network.Gateways)-1]
	served, err := gatewaylist.FetchList(t.Context(), survivor.URL, network.ID, 0)
	require.NoError(t, err)
	err = gatewaylist.PublishList(t.Context(), survivor.URL, protocol.NewGatewayList(network.ID, served, network.Gateways, nil))
	require.ErrorContains(t, err, "it has 0 approvals")

	// The wallet is on shard 0. Its shipped gateways of that shard have no API at their URLs, and the survivor is on shard 1.
	shipped := client.NetworkFile{Genesis: genesisPath, Gateways: []client.Gateway{survivor}}
	for _, gateway := range network.Gateways[:len(network.Gateways)-1] {
		gateway.URL += "/retired"
		shipped.Gateways = append(shipped.Gateways, gateway)
	}
	require.NoError(t, configfile.EncodeFile(s.joinPath("shipped.toml"), shipped))
	require.NotEqual(t, "0", s.runJSON("wallet", "balance", "--network", "shipped.toml")["balance"])
	stored, err := filepath.Glob(s.joinPath("net", "*.state", "*.gateways"))
	require.NoError(t, err)
	require.Len(t, stored, 1)
	proxy := s.startProxy("--network", "shipped.toml", "--state", s.joinPath("proxy-state"))
	payment := `{"recipient":"` + s.createWallet("payee.key", "1") + `","amount":"25"}`
	require.Equal(t, "settled", proxy.sendRequest(t, "/v1/payments", "first", payment)["status"])

	// Gateways keep the list across a restart.
	require.NoError(t, started.command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, started.command.Wait())
	s.startDevnet()
	require.Contains(t, s.runCommand("union", "show-gateways", "net/gateways.json", "--genesis", genesisPath), "Gateway list 3")
}

func TestRetiredGatewaysGetTheListThatRetiresThem(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	network, err := client.LoadNetwork(user.startDevnet("--shards", "1", "--validators", "1", "--gateways", "6").Network)
	require.NoError(t, err)
	edited := client.NetworkFile{Genesis: "net/genesis.json", Gateways: network.Gateways[3:]}
	require.NoError(t, configfile.EncodeFile(user.joinPath("edited.toml"), edited))
	user.runCommand("union", "propose-gateways", "2.json", "--previous", "net/gateways.json", "--network", "edited.toml")
	for _, keyPath := range []string{"net/union-0.key", "net/union-1.key"} {
		user.runCommand("union", "approve-gateways", "2.json", "--key", keyPath, "--genesis", edited.Genesis)
	}
	user.runCommand("union", "publish-gateways", "2.json", "--network", "edited.toml")
	served, err := gatewaylist.FetchList(t.Context(), network.Gateways[0].URL, network.ID, 0)
	require.NoError(t, err)
	require.EqualValues(t, 2, served.GetSequence())

	for index := range edited.Gateways {
		edited.Gateways[index].URL = fmt.Sprintf("https://gateway-%d.invalid", index)
	}
	require.NoError(t, configfile.EncodeFile(user.joinPath("three.toml"), edited))
	user.requireFailure("add an operator", "union", "propose-gateways", "3.json", "--previous", "2.json", "--network", "three.toml")
}
