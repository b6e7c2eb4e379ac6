package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/sdk/jsonview"
)

// proofFileHeader starts a proof file.
const proofFileHeader = `{"payment":{"network":`

func newProofCommand() *cobra.Command {
	return newCommandGroup("proof", "Prove a payment to a third party", newProofExportCommand(), newProofVerifyCommand())
}

func newProofExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export ID", Short: "Write a file that proves the settled payment ID from or to this wallet", Args: cobra.ExactArgs(1),
		Long: "The file discloses both addresses, the amount, the reference and the time, but no balance.",
	}
	flags := &walletFlags{}
	flags.addFlags(command)
	outputPath := command.Flags().StringP("output", "o", "", "the `file` to write (default: standard output)")
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		id, err := parseTransactionID(run.arguments[0])
		if err == nil && *outputPath != "" {
			err = checkReplaceable(*outputPath, proofFileHeader)
		}
		if err != nil {
			return err
		}
		proof, err := run.account.ExportProof(ctx, id)
		if err != nil {
			return err
		}
		file := jsonview.NewProof(proof)
		if *outputPath == "" {
			return writeJSON(command.OutOrStdout(), file)
		}
		if err := replaceFile(*outputPath, func(output io.Writer) error { return writeJSON(output, file) }); err != nil {
			return err
		}
		return printResult(command, file.Payment, "Wrote %s. Anybody can check it with 'nalora proof verify'.", *outputPath)
	})
}

func newProofVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "verify FILE", Short: "Verify the proof of a payment, without a wallet", Args: cobra.ExactArgs(1),
		Long: "It trusts only the genesis that your own --network file names. It also has gateways prove that the payment's block is\n" +
			"part of the present history. The exit code is 0 only if the payment is proved.",
	}
	flags := &networkFlags{}
	flags.addFlags(command)
	startTimeout := addTimeoutFlag(command)
	isOffline := command.Flags().Bool("offline", false,
		"contact no gateway, and assume that no former committee has signed with retired keys")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		network, err := flags.loadNetwork()
		if err != nil {
			return err
		}
		file, err := readTextFile(arguments[0], jsonview.MaxProofBytes)
		if err != nil {
			return err
		}
		proof, payment, err := jsonview.ParseProof([]byte(file), network.Genesis)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		if !*isOffline {
			connection, err := flags.newClient(network, client.Options{})
			if err != nil {
				return err
			}
			defer connection.Close()
			ctx, cancel := startTimeout()
			defer cancel()
			if _, err := connection.VerifyProof(ctx, proof); err != nil {
				return err
			}
		}
		return printResult(command, payment, "settled: %d minor units from %s to %s at %s, reference %q\nid %s\nnetwork %s, named %q",
			payment.Amount, payment.Sender, payment.Recipient, payment.Time.Format(time.RFC3339), cmp.Or(payment.Text, payment.Hex),
			payment.ID, payment.Network, network.Genesis.Name)
	}
	return command
}
