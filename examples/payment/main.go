// Command payment is a short integration with the SDK: it pays an invoice at most once, however often and
// wherever it runs, and then prints the account's statement.
//
// Start "nalora devnet", export the two variables that it prints, and run:
//
//	go run ./examples/payment INVOICE ADDRESS AMOUNT
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/nalora/nalora/client"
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
	payment := client.Payment{Key: invoice, Reference: []byte(invoice)}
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
	account := connection.OpenAccount(client.AccountConfig{Address: wallet.Address, Signer: client.NewKeySigner(wallet.Key)})

	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	tariff, err := connection.GetTariff(ctx, wallet.Address.Shard)
	if err != nil {
		return err
	}
	payment.MaxFee = &tariff.Fee
	fmt.Printf("paying %s for a fee of %s\n", tariff.Currency.FormatAmount(payment.Amount), tariff.Currency.FormatAmount(tariff.Fee))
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
	fmt.Printf("%d entries in the last hour, proved complete; balance %s\n",
		statement.EntryCount, tariff.Currency.FormatAmount(statement.Current.Account.Balance))
	return nil
}
