// Command payment is a short integration with the SDK: it pays an invoice at most once, however often it
// runs, and then prints the account's statement.
//
// Start "nalora devnet", export the two variables that it prints, and run:
//
//	go run ./examples/payment INVOICE ADDRESS AMOUNT
package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/atomicfile"
	"github.com/nalora/nalora/protocol"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: payment INVOICE ADDRESS AMOUNT")
	}
	if err := payInvoice(os.Args[1], os.Args[2], os.Args[3]); err != nil {
		log.Fatal(err)
	}
}

func payInvoice(invoice, recipient, amount string) (err error) {
	payment := client.Payment{Reference: []byte(invoice)}
	if payment.Recipient, err = protocol.ParseAddress(recipient); err != nil {
		return err
	}
	if payment.Amount, err = strconv.ParseUint(amount, 10, 63); err != nil {
		return err
	}
	network, err := client.LoadNetwork(os.Getenv("NALORA_NETWORK"))
	if err != nil {
		return err
	}
	wallet, err := client.LoadWalletFile(os.Getenv("NALORA_WALLET"))
	if err != nil {
		return err
	}
	stateDirectory := filepath.Join(filepath.Dir(os.Getenv("NALORA_WALLET")), wallet.Address.String()+".state")
	connection, err := client.New(network, client.Options{Checkpoints: client.NewFileStore(stateDirectory)})
	if err != nil {
		return err
	}
	defer connection.Close()
	account := connection.OpenAccount(client.AccountConfig{
		Address: wallet.Address,
		Signer:  client.NewKeySigner(wallet.Key),
		Nonces:  client.NewFileAllocator(stateDirectory, network.ID, wallet.Address),
	})

	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	if payment.Nonce, err = assignNonce(ctx, account, filepath.Join(stateDirectory, "invoice-"+url.PathEscape(invoice))); err != nil {
		return err
	}
	result, err := account.Pay(ctx, payment)
	if err != nil {
		return fmt.Errorf("%s is %s; run this again: %w", invoice, result.Status, err)
	}
	fmt.Printf("%s is %s (%s), id %s\n", invoice, result.Status, result.Status.GetISO20022Code(), result.ID)

	statement, err := account.ReadStatement(ctx, client.Period{Start: time.Now().Add(-time.Hour)}, func(entry *protocol.Receipt) error {
		_, err := fmt.Printf("%6d %-8s %+d %q\n", entry.Sequence, entry.Kind, entry.ComputeBalanceChange(), entry.Reference)
		return err
	})
	if err != nil {
		return err
	}
	fmt.Printf("%d entries in the last hour, proved complete; balance %d\n", statement.EntryCount, statement.Current.Account.Balance)
	return nil
}

// assignNonce stores a nonce with the invoice before anything is signed. A firm would use a column of
// its invoice table instead of the file at path.
func assignNonce(ctx context.Context, account *client.Account, path string) (uint64, error) {
	stored, err := os.ReadFile(path)
	if err == nil {
		return strconv.ParseUint(string(stored), 10, 64)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	nonce, err := account.ReserveNonces(ctx, 1)
	if err != nil {
		return 0, err
	}
	return nonce, atomicfile.WriteBytes(path, strconv.AppendUint(nil, nonce, 10), 0o600)
}
