package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/nalora/nalora/internal/jsonview"
	"github.com/nalora/nalora/lightclient"
	"github.com/nalora/nalora/protocol"
)

const maxFaucetResponseBytes = 1024

// printBalance prints a stale balance as such, and then returns its error.
func printBalance(ctx context.Context, run walletRun) error {
	balance, err := run.account.GetBalance(ctx)
	stale, isStale := errors.AsType[*lightclient.StaleError](err)
	state := "verified"
	if isStale {
		balance, state = stale.Balance, "STALE, verified"
	} else if err != nil {
		return err
	}
	if !balance.Exists {
		state = "no account yet, " + state
	}
	output := jsonview.NewBalance(balance, isStale)
	return errors.Join(printResult(run.command, output, "%d (%s at height %d of shard %d, %s)",
		output.Balance, state, output.Height, output.Shard, output.Time.Format(time.RFC3339)), err)
}

func newWalletBalanceCommand(flags *walletFlags) *cobra.Command {
	return flags.setWalletAction(&cobra.Command{Use: "balance", Short: "Print the verified balance", Args: cobra.NoArgs}, printBalance)
}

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
		ID protocol.Hash `json:"id"`
	}
	body := fmt.Appendf(nil, `{"address":"%s","amount":"%d"}`, address, amount)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, faucetURL, bytes.NewReader(body))
	if err != nil {
		return transfer.ID, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return transfer.ID, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxFaucetResponseBytes)); err != nil {
		return transfer.ID, err
	}
	if response.StatusCode != http.StatusOK {
		return transfer.ID, fmt.Errorf("status %d: %q", response.StatusCode, bytes.TrimSpace(body))
	}
	err = json.Unmarshal(body, &transfer)
	return transfer.ID, err
}

func parseMinorUnits(text string) (uint64, error) {
	amount, err := strconv.ParseUint(text, 10, 63)
	if err != nil || amount == 0 {
		return 0, fmt.Errorf("%w %.40q: expected a whole number of minor units from 1 to %d", protocol.ErrInvalidAmount, text, uint64(protocol.MaxAmount))
	}
	return amount, nil
}
