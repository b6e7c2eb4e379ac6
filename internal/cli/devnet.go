package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/node/keys"
	"github.com/nalora/nalora/internal/testnet/devnet"
	"github.com/nalora/nalora/protocol"
)

// devnetStartTimeout bounds the start of the nodes and the check.
const devnetStartTimeout = 2 * time.Minute

const devnetWalletFile = "wallet.key"

type devnetOptions struct {
	directory  string
	exitsEarly bool
	shape      devnet.LocalOptions
	shapeFlags *pflag.FlagSet
}

func newDevnetCommand() *cobra.Command {
	options := &devnetOptions{shapeFlags: pflag.NewFlagSet("shape", pflag.ContinueOnError)}
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run a local network with a faucet, one process per node",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return options.runDevnet(command) },
	}
	options.shapeFlags.IntVar(&options.shape.ShardCount, "shards", 4, "the number of shards")
	options.shapeFlags.IntVar(&options.shape.ValidatorsPerShard, "validators", 4, "validators per shard")
	options.shapeFlags.IntVar(&options.shape.GatewaysPerShard, "gateways", 3, "gateways per shard")
	options.shapeFlags.Uint64Var(&options.shape.Fee, "fee", 0, "the fee per transaction, in minor units")
	options.shapeFlags.Uint64Var(&options.shape.RecentKeys, "recent-keys", 0,
		fmt.Sprintf("the payment keys that a shard remembers; a low `count` makes points stale (default %d)", protocol.MaxRecentKeys))
	options.shapeFlags.DurationVar(&options.shape.EpochDuration, "epoch-duration", 24*time.Hour, "the duration of an epoch")
	options.shapeFlags.BoolVar(&options.shape.InjectLatency, "latency", false, "delay peer links as if each shard were in its own region")
	options.shapeFlags.BoolVar(&options.shape.CanFreeze, "can-freeze", false, "give the union the power to freeze accounts")
	addCurrencyFlags(command, options.shapeFlags, &options.shape.Currency)
	command.Flags().StringVar(&options.directory, "dir", "",
		"keep the network in this directory, and reopen it from there (default: a temporary directory)")
	command.Flags().BoolVar(&options.exitsEarly, "exit", false, "stop after the first transfers and balance are verified")
	return command
}

// getSpec returns the spec of the existing network in directory, or a new one.
func (o *devnetOptions) getSpec(command *cobra.Command, directory string) (devnet.Spec, error) {
	stored, err := devnet.LoadLocalSpec(directory)
	if err != nil {
		return devnet.Spec{}, err
	}
	if stored == nil {
		return devnet.NewLocalSpec(o.shape)
	}
	storedValues := map[string]any{
		"shards": stored.ShardCount, "validators": len(stored.Stakes), "gateways": stored.GatewaysPerShard,
		"fee": stored.Fee, "epoch-duration": stored.EpochDuration, "latency": stored.InjectLatency, "can-freeze": stored.CanFreeze,
		"currency": stored.Currency.Code, "currency-decimals": stored.Currency.Decimals, "recent-keys": stored.RecentKeys,
	}
	o.shapeFlags.VisitAll(func(flag *pflag.Flag) {
		if value := fmt.Sprint(storedValues[flag.Name]); command.Flags().Changed(flag.Name) && value != flag.Value.String() {
			err = fmt.Errorf("--%s is %s, but the network in %s was created with %s", flag.Name, flag.Value, directory, value)
		}
	})
	return *stored, err
}

func (o *devnetOptions) runDevnet(command *cobra.Command) (err error) {
	directory := o.directory
	if directory == "" {
		if directory, err = os.MkdirTemp("", "nalora-devnet-"); err != nil {
			return err
		}
		defer os.RemoveAll(directory)
	}
	spec, err := o.getSpec(command, directory)
	if err != nil {
		return err
	}
	if !isJSON(command) {
		command.Printf("Starting %s, each with %s and %s, in %s\n",
			formatCount(spec.ShardCount, "shard"), formatCount(len(spec.Stakes), "validator"),
			formatCount(spec.GatewaysPerShard, "gateway"), directory)
	}
	startContext, failStart := context.WithCancelCause(command.Context())
	defer failStart(nil)
	startContext, cancel := context.WithTimeout(startContext, devnetStartTimeout)
	defer cancel()
	var isStarted atomic.Bool
	local, err := devnet.StartLocal(startContext, directory, spec, &devnet.Supervisor{OnCrash: func(process *devnet.Process, err error) {
		failStart(err)
		if isStarted.Load() {
			command.PrintErrf("%s ended with %s; see %s\n", process.Node.Name, process.Wait(), process.Node.LogPath)
		}
	}})
	if err != nil {
		return err
	}
	defer local.Close()
	if conflicts := local.Network.PortConflicts; len(conflicts) > 0 {
		command.PrintErrf("%s moved to other ports, because the previous ones are in use: %v\n",
			formatCount(len(conflicts), "server"), conflicts[0])
	}
	check, err := local.RunCheck(startContext)
	if err != nil {
		return err
	}
	if err := writeDevnetKeys(local.Network); err != nil {
		return err
	}
	isStarted.Store(true)
	if err := o.printDevnet(command, local, check); err != nil || o.exitsEarly {
		return err
	}
	<-command.Context().Done()
	return nil
}

// writeDevnetKeys writes the key files with which a user can try every command. It keeps existing ones.
func writeDevnetKeys(network *devnet.Network) (err error) {
	recordFailure := func(failure error) {
		if !errors.Is(failure, fs.ErrExist) {
			err = errors.Join(err, failure)
		}
	}
	key, address := network.Spec.DeriveAccount(network.Spec.ShardCount)
	recordFailure(client.CreateUnencryptedWalletFile(filepath.Join(network.Directory, devnetWalletFile),
		client.WalletKey{Address: address, Key: key}))
	for index, key := range devnet.DeriveUnionKeys(network.Spec.Seed) {
		recordFailure(keys.CreateFile(vfs.Default, filepath.Join(network.Directory, fmt.Sprintf("union-%d.key", index)), key))
	}
	for _, node := range network.ListNodes(devnet.RoleValidator) {
		owner := client.WalletKey{Address: protocol.NewAddress(node.Shard, node.Keys.Owner.PublicKey()), Key: node.Keys.Owner}
		recordFailure(client.CreateUnencryptedWalletFile(filepath.Join(node.Directory, "owner.key"), owner))
	}
	return err
}

func quoteForShell(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

// formatNextSteps returns commands that work as printed while the network runs.
func formatNextSteps(local *devnet.Local) string {
	network := local.Network

	program := os.Args[0]
	if strings.Contains(program, "go-build") { // The executable of "go run" has no stable path.
		program = "go run ./cmd/nalora"
	}
	_, recipient := network.Spec.DeriveAccount(network.Spec.AccountCount - 1)
	return fmt.Sprintf(`The network runs until you press Ctrl-C. In another terminal, try:

  export NALORA_NETWORK=%[2]s
  export NALORA_WALLET=%[3]s
  %[1]s wallet balance
  %[1]s wallet send %[4]s 2500 --reference invoice-1
  %[1]s status
  %[1]s validator status --config %[5]s

Live network page: %[6]s/
Wallet page:       %[8]s
Faucet:            %[7]s`, program, quoteForShell(network.ClientConfigPath()),
		quoteForShell(filepath.Join(network.Directory, devnetWalletFile)), recipient,
		quoteForShell(network.Nodes[0].ConfigPath()), network.ListNodes(devnet.RoleGateway)[0].APIURL(), network.FaucetURL, local.WalletURL)
}

func (o *devnetOptions) printDevnet(command *cobra.Command, local *devnet.Local, check *devnet.Check) error {
	network := local.Network
	var text strings.Builder
	for index, transfer := range check.Transfers {
		kind := []string{"Same-shard", "Cross-shard"}[index]
		fmt.Fprintf(&text, "%s transfer %s settled and verified in %d ms\n", kind, transfer.ID, transfer.LatencyMillis)
	}
	fmt.Fprintf(&text, "Light client verified the balance %d of %s at height %d\n", check.Balance, check.Recipient, check.Height)
	if o.exitsEarly {
		text.WriteString("\nNext, run this command without --exit to keep the network running and send your own transfers.")
	} else {
		text.WriteString("\n" + formatNextSteps(local))
	}
	var nodes []map[string]any
	for _, node := range network.Nodes {
		if process := local.Supervisor.GetProcess(node); process != nil {
			nodes = append(nodes, map[string]any{
				"name":      node.Name,
				"pid":       process.PID(),
				"admin_url": node.AdminURL(),
				"config":    node.ConfigPath(),
			})
		}
	}
	return printResult(command, map[string]any{
		"directory":    network.Directory,
		"network":      network.ClientConfigPath(),
		"wallet":       filepath.Join(network.Directory, devnetWalletFile),
		"faucet":       network.FaucetURL,
		"network_page": network.ListNodes(devnet.RoleGateway)[0].APIURL() + "/",
		"wallet_page":  local.WalletURL,
		"check":        check,
		"nodes":        nodes,
	}, "%s", text.String())
}
