package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/protocol"
)

// confirmOnTerminal reports whether the user answers question with y or yes.
func confirmOnTerminal(command *cobra.Command, question string) (bool, error) {
	command.PrintErrf("%s [y/N] ", question)
	var line string
	readResult := make(chan error, 1)
	go func() {
		var err error
		line, err = bufio.NewReader(command.InOrStdin()).ReadString('\n')
		readResult <- err
	}()
	select {
	case err := <-readResult:
		if errors.Is(err, io.EOF) {
			return false, nil
		}
		answer := strings.ToLower(strings.TrimSpace(line))
		return answer == "y" || answer == "yes", err
	case <-command.Context().Done():
		return false, context.Cause(command.Context())
	}
}

// addRecipientConsentFlag adds --yes. Its result calls confirmRecipient only at a terminal, and without that flag.
func addRecipientConsentFlag(command *cobra.Command) func(context.Context, walletRun, protocol.Address) error {
	isConfirmed := command.Flags().BoolP("yes", "y", false,
		"at a terminal, do not ask before paying a recipient that has no account or whose shard does not certify")
	return func(ctx context.Context, run walletRun, recipient protocol.Address) error {
		if *isConfirmed || !isInteractive(command) {
			return nil
		}
		return confirmRecipient(ctx, run, recipient)
	}
}

// confirmRecipient returns an error unless recipient is ready for a payment, or the user consents to pay it.
func confirmRecipient(ctx context.Context, run walletRun, recipient protocol.Address) error {
	statuses, err := run.client.CheckRecipients(ctx, []protocol.Address{recipient})
	if err != nil || statuses[0] == client.RecipientReady {
		return err
	}
	question := fmt.Sprintf("The recipient %s %s. A payment cannot be reversed. Continue?", recipient, statuses[0])
	isConfirmed, err := confirmOnTerminal(run.command, question)
	if err == nil && !isConfirmed {
		err = errors.New("nothing was signed, because the recipient was not confirmed")
	}
	return err
}
