package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/protocol"
)

const maxFaucetResponseBytes = 1024

func newWalletFundCommand(flags *walletFlags) *cobra.Command {
	command := &cobra.Command{Use: "fund AMOUNT", Short: "Request money from a development network's faucet", Args: cobra.ExactArgs(1)}
	return flags.setWalletAction(command, func(ctx context.Context, run walletRun) error {
		amount, err := parseMinorUnits(run.arguments[0])
		if err != nil {
			return err
		}
		faucetURL := run.client.GetNetwork().Faucet
		if faucetURL == "" {
			return fmt.Errorf(`%s has no key "faucet"`, flags.networkPath)
		}
		id, err := requestFunds(ctx, faucetURL, run.account.GetAddress(), amount)
		if err != nil {
			return fmt.Errorf("faucet: %w", err)
		}
		if _, err := run.client.LookUpID(ctx, run.account.GetAddress().Shard, id); err != nil {
			return fmt.Errorf("verify the faucet's transfer %s: %w", id, err)
		}
		return printBalance(ctx, run)
	})
}

// requestFunds returns the ID of the faucet's transfer.
func requestFunds(ctx context.Context, faucetURL string, address protocol.Address, amount uint64) (protocol.Hash, error) {
	var transfer struct {
		ID    protocol.Hash `json:"id"`
		Error string        `json:"error"`
	}
	body := fmt.Appendf(nil, `{"address":"%s","amount":"%d"}`, address, amount)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, faucetURL, bytes.NewReader(body))
	if err != nil {
		return transfer.ID, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := directHTTPClient.Do(request)
	if err != nil {
		return transfer.ID, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(io.LimitReader(response.Body, maxFaucetResponseBytes)).Decode(&transfer)
	if response.StatusCode != http.StatusOK {
		return transfer.ID, fmt.Errorf("status %d: %q", response.StatusCode, transfer.Error)
	}
	return transfer.ID, err
}
