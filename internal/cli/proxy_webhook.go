package cli

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/cli/wallet/webhook"
)

type webhookFlags struct {
	url, secretPath string
	afterSequence   uint64
}

func (f *webhookFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.url, "webhook-url", "", "post each entry of the account to this `URL`, at least once and in order")
	flags.StringVar(&f.secretPath, "webhook-secret-file", "", "the `file` with the secrets that sign webhooks, created if absent")
	flags.Uint64Var(&f.afterSequence, "webhook-after", 0, "post no entry up to this `sequence` number")
	command.MarkFlagsRequiredTogether("webhook-url", "webhook-secret-file")
}

// startDelivery does nothing without --webhook-url. stopDelivery returns once the cursor is saved.
func (f *webhookFlags) startDelivery(
	command *cobra.Command, wallet *openedWallet, metrics prometheus.Registerer,
) (stopDelivery func(), _ error) {
	if f.url == "" && f.afterSequence != 0 {
		return nil, errors.New("--webhook-after needs --webhook-url")
	} else if f.url == "" {
		return func() {}, nil
	}
	if err := webhook.ValidateURL(f.url); err != nil {
		return nil, fmt.Errorf("--webhook-url: %w", err)
	}
	urlHash := sha256.Sum256([]byte(f.url))
	config := webhook.Config{
		FollowFeed: wallet.account.FollowFeed, URL: f.url, AfterSequence: f.afterSequence, Metrics: metrics,
		CursorPath:  wallet.getCommandDirectory(fmt.Sprintf("webhook-%x", urlHash[:8])),
		ReportError: func(err error) { command.PrintErrln("Webhook:", err) },
	}
	text, err := loadOrCreateSecret(f.secretPath, webhook.GenerateSecret())
	if err == nil {
		config.Secrets, err = webhook.ParseSecrets(text)
	}
	if err != nil {
		return nil, fmt.Errorf("--webhook-secret-file %s: %w", f.secretPath, err)
	}
	ctx, cancel := context.WithCancel(command.Context())
	var delivery sync.WaitGroup
	sender := webhook.NewSender(config)
	delivery.Go(func() { sender.DeliverEntries(ctx) })
	return func() {
		cancel()
		delivery.Wait()
	}, nil
}
