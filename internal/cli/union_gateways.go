package cli

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/config/genesis"
	"github.com/nalora/nalora/internal/gateway/gatewaylist"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

// loadGatewayProposal returns the list at path, which may lack approvals, and the union that must approve it.
func loadGatewayProposal(path string, trusted *protocol.Genesis) (*protocol.GatewayList, *protocol.Union, error) {
	list, err := genesis.LoadGatewayList(path)
	if err != nil {
		return nil, nil, err
	}
	union, err := list.VerifyProposal(trusted, trusted.ComputeNetworkID())
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return list, union, checkApprovals(path, list.Current.Approvals, &list.Current.Decision)
}

// addGatewayProposalLoader adds --genesis, and returns loadGatewayProposal for it.
func addGatewayProposalLoader(command *cobra.Command) func(path string) (*protocol.GatewayList, *protocol.Union, error) {
	genesisPath := command.Flags().String("genesis", genesis.FileName, "the network's genesis `file`")
	return func(path string) (*protocol.GatewayList, *protocol.Union, error) {
		trusted, err := genesis.Load(*genesisPath)
		if err != nil {
			return nil, nil, err
		}
		return loadGatewayProposal(path, trusted)
	}
}

// printGatewayList prints everything that an approval signs.
func printGatewayList(command *cobra.Command, list *protocol.GatewayList, union *protocol.Union) error {
	var text strings.Builder
	decision := &list.Current.Decision
	fmt.Fprintf(&text, "Gateway list %d of network %s, which needs %d of the keys %v",
		decision.Sequence, decision.Network, union.Threshold, union.Keys)
	for _, gateway := range list.Gateways {
		fmt.Fprintf(&text, "\n  shard %d: %+q, operated by %+q", gateway.Shard, gateway.URL, gateway.Operator)
	}
	for _, url := range list.RetiredURLs {
		fmt.Fprintf(&text, "\n  retired, which no approval signs: %+q", url)
	}
	if next := decision.NextUnion; next != nil {
		fmt.Fprintf(&text, "\n  later lists need %d of the keys %v", next.Threshold, next.Keys)
	}
	for _, approval := range list.Current.Approvals {
		fmt.Fprintf(&text, "\nApproved by %s", approval.Key)
	}
	return printResult(command, list, "%s", text.String())
}

func saveGatewayList(command *cobra.Command, path string, list *protocol.GatewayList, union *protocol.Union) error {
	if err := genesis.WriteGatewayList(path, list); err != nil {
		return err
	}
	return printGatewayList(command, list, union)
}

// checkWitnessCount refuses gateways with which no wallet of network could confirm an epoch, now or after one has failed.
func checkWitnessCount(network *client.Network) error {
	operators := map[string]bool{}
	for _, gateway := range network.Gateways {
		operators[gateway.Operator] = true
	}
	witnessCount := max(0, cmp.Or(network.Witnesses, lightclient.DefaultWitnesses))
	if len(operators) <= witnessCount {
		return fmt.Errorf("the gateways have %s, and wallets need a source and %d witnesses",
			formatCount(len(operators), "operator"), witnessCount)
	}
	return gatewaylist.CheckRedundancy(network.Gateways, witnessCount)
}

// listOtherURLs returns the URLs of gateways that excluded does not have.
func listOtherURLs(gateways, excluded []protocol.Gateway) (urls []string) {
	for _, gateway := range gateways {
		if !slices.ContainsFunc(excluded, func(other protocol.Gateway) bool { return other.URL == gateway.URL }) {
			urls = append(urls, gateway.URL)
		}
	}
	return urls
}

func newProposeGatewaysCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "propose-gateways FILE", Short: "Write a gateway list for the union's signers to approve", Args: cobra.ExactArgs(1),
		Long: "The list has the gateways of --network. Once it is published, wallets use only these as sources and witnesses.",
	}
	var networkFile networkFlags
	var nextUnion protocol.Union
	networkFile.addNetworkFlag(command)
	flags := command.Flags()
	previousPath := flags.String("previous", "", "the `file` of the newest published list")
	flags.Bool("first", false, "the network has no published list")
	addKeyListFlag(command, "union-key", &nextUnion.Keys, "a public `key` of the union that approves later lists (repeatable)")
	flags.Uint64Var(&nextUnion.Threshold, "union-threshold", 0, "the number of approvals that later lists need")
	checkSites := addSiteFlags(command, &networkFile)
	command.MarkFlagsOneRequired("previous", "first")
	command.MarkFlagsMutuallyExclusive("previous", "first")
	command.MarkFlagsRequiredTogether("union-key", "union-threshold")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if _, err := os.Lstat(arguments[0]); err == nil {
			return fmt.Errorf("%s already exists", arguments[0])
		}
		network, err := networkFile.loadNetwork()
		if err != nil {
			return err
		}
		var previous *protocol.GatewayList
		if flags.Changed("previous") {
			if previous, err = mergeGatewayLists([]string{*previousPath}, network); err != nil {
				return fmt.Errorf("--previous: %w", err)
			}
		}
		list := protocol.NewGatewayList(network.ID, previous, network.Gateways, nil)
		if previous != nil {
			list.RetiredURLs = listOtherURLs(previous.Gateways, list.Gateways)
		}
		if flags.Changed("union-key") {
			// Only the shards that the resolution has reached would refuse such a list, and the others could never leave it.
			if previous != nil && !gatewaylist.ContainsSameElements(previous.Gateways, list.Gateways) {
				return errors.New("a list with --union-key must change no gateway of --previous; change the gateways in the next list")
			}
			list.Current.Decision.NextUnion = &nextUnion
		}
		union, err := list.VerifyProposal(network.Genesis, network.ID)
		if err := cmp.Or(err, checkWitnessCount(network), checkSites(network)); err != nil {
			return err
		}
		return saveGatewayList(command, arguments[0], list, union)
	}
	return command
}

func newShowGatewaysCommand() *cobra.Command {
	command := &cobra.Command{Use: "show-gateways FILE", Short: "Print a gateway list and its verified approvals", Args: cobra.ExactArgs(1)}
	loadProposal := addGatewayProposalLoader(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		list, union, err := loadProposal(arguments[0])
		if err != nil {
			return err
		}
		return printGatewayList(command, list, union)
	}
	return command
}

func newApproveGatewaysCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "approve-gateways FILE", Short: "Add one union key's signature to a gateway list, offline", Args: cobra.ExactArgs(1),
	}
	addApproval := addApprovalFlags(command)
	loadProposal := addGatewayProposalLoader(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		list, union, err := loadProposal(arguments[0])
		if err != nil {
			return err
		}
		if err := addApproval(&list.Current.Approvals, &list.Current.Decision); err != nil {
			return err
		}
		for _, approval := range list.Current.Approvals {
			if !slices.Contains(union.Keys, approval.Key) {
				return fmt.Errorf("the key %s cannot approve: the list needs %d of the keys %v", approval.Key, union.Threshold, union.Keys)
			}
		}
		return saveGatewayList(command, arguments[0], list, union)
	}
	return command
}

// mergeGatewayLists returns the one list of which paths are copies, if the approvals of all suffice.
func mergeGatewayLists(paths []string, network *client.Network) (merged *protocol.GatewayList, err error) {
	for _, path := range paths {
		list, _, err := loadGatewayProposal(path, network.Genesis)
		if err != nil {
			return nil, err
		}
		merged = cmp.Or(merged, list)
		if protocol.HashValue(&list.Current.Decision) != protocol.HashValue(&merged.Current.Decision) {
			return nil, fmt.Errorf("%s and %s are different gateway lists", paths[0], path)
		}
		for _, approval := range list.Current.Approvals {
			if !slices.ContainsFunc(merged.Current.Approvals, func(other protocol.Approval) bool { return other.Key == approval.Key }) {
				merged.Current.Approvals = append(merged.Current.Approvals, approval)
			}
		}
	}
	if err := merged.Verify(network.Genesis, network.ID); err != nil {
		return nil, fmt.Errorf("%s: %w", paths[0], err)
	}
	return merged, nil
}

func newPublishGatewaysCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "publish-gateways FILE...", Short: "Send a gateway list to the gateways", Args: cobra.MinimumNArgs(1),
		Long: "It merges the approvals of all copies into the first FILE, and sends the list to its own gateways, to those that it " +
			"retires and to those of --network. It fails if a gateway in the list does not confirm it. Repeating it is safe.",
	}
	var networkFile networkFlags
	networkFile.addNetworkFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		network, err := networkFile.loadNetwork()
		if err != nil {
			return err
		}
		list, err := mergeGatewayLists(arguments, network)
		if err == nil && len(arguments) > 1 {
			err = genesis.WriteGatewayList(arguments[0], list)
		}
		if err != nil {
			return err
		}
		otherURLs := slices.Concat(listOtherURLs(network.Gateways, list.Gateways), list.RetiredURLs)
		urls := slices.Concat(listOtherURLs(list.Gateways, nil), slices.Compact(slices.Sorted(slices.Values(otherURLs))))
		failures := make([]error, len(urls))
		var requests sync.WaitGroup
		for index, url := range urls {
			requests.Go(func() { failures[index] = gatewaylist.PublishList(command.Context(), url, list) })
		}
		requests.Wait()
		if err := errors.Join(failures[len(list.Gateways):]...); err != nil {
			_, _ = fmt.Fprintf(command.ErrOrStderr(), "Gateways outside the list have not confirmed it:\n%v\n", err)
		}
		if err := errors.Join(failures[:len(list.Gateways)]...); err != nil {
			return fmt.Errorf("these gateways have not confirmed list %d; any others serve it:\n%w", list.GetSequence(), err)
		}
		return printResult(command, list, "Gateway list %d is published at all of its %s.",
			list.GetSequence(), formatCount(len(list.Gateways), "gateway"))
	}
	return command
}
