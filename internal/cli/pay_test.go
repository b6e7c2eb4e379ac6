package cli_test

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func parseCSV(t *testing.T, text string) (rows []map[string]string) {
	records, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(text, "\ufeff"))).ReadAll()
	require.NoError(t, err)
	for _, record := range records[1:] {
		row := map[string]string{}
		for index, name := range records[0] {
			row[name] = record[index]
		}
		rows = append(rows, row)
	}
	return rows
}

func TestKilledPayoutResumesAndReconciles(t *testing.T) {
	const rowCount = 3000
	user := newTerminal(t)
	network := user.startDevnet("--shards", "2", "--gateways", "1", "--fee", "3")
	payees := []string{user.createWallet("payee0.key", "0"), user.createWallet("payee1.key", "1")}
	file := "\ufeffMay payouts;;\r\n\r\nRecipient;Amount;Reference\r\n"
	for index := range rowCount {
		file += fmt.Sprintf("%s;0,10;=%d\r\n", payees[index%2], index)
	}
	user.writeFile("payout.csv", file)
	user.requireFailure(`line 4: invalid amount "0,10"`, "pay", "payout.csv")

	// With shard 1 stalled the payout cannot finish, so the kill always lands midway.
	user.signalNodes(network, syscall.SIGSTOP, "validator-1-0", "validator-1-1")
	firstRun := user.startCommand(nil, "pay", "payout.csv", "--decimals", "2", "--timeout", "5m")
	user.waitUntil("a row is settled", func() bool { return user.readBalance("payee0.key") != "0" })
	user.requireFailure("another 'nalora pay' is running", "pay", "payout.csv", "--decimals", "2")
	require.NoError(t, firstRun.Process.Kill())
	require.Error(t, firstRun.Wait())
	user.signalNodes(network, syscall.SIGCONT, "validator-1-0", "validator-1-1")

	for range 2 {
		summary := user.runJSON("pay", "payout.csv", "--decimals", "2")
		require.Equal(t, map[string]any{"settled": float64(rowCount)}, summary["statuses"])
		require.Equal(t, strconv.Itoa(3*rowCount), summary["fees"])
	}
	results, err := os.ReadFile(user.joinPath("payout.results.csv"))
	require.NoError(t, err)
	references := map[string]string{}
	for index, row := range parseCSV(t, string(results)) {
		require.Equal(t, fmt.Sprintf("'=%d", index), row["reference"])
		references[row["id"]] = row["reference"]
	}
	debits := parseCSV(t, user.runCommand("statement"))
	require.Len(t, debits, rowCount)
	for _, row := range debits {
		require.Equal(t, []string{references[row["id"]], "-13"}, []string{row["reference"], row["balance_change"]})
	}
	for _, wallet := range []string{"payee0.key", "payee1.key"} {
		statement := user.runJSON("statement", "--wallet", wallet)
		require.Len(t, statement["entries"], rowCount/2)
		require.Equal(t, strconv.Itoa(10*rowCount/2), statement["summary"].(map[string]any)["closing_balance"])
	}
	require.Empty(t, user.runJSON("statement", "--before", "2020-01-01")["entries"])
	var resumed struct{ Sequence int }
	user.startCommand(&resumed, "statement", "--follow", "--after", "7", "--wallet", "payee1.key")
	require.Equal(t, 8, resumed.Sequence)

	// A statement of a past period has balances only on request.
	before := time.Now().UTC().Format(time.RFC3339Nano)
	user.runCommand("wallet", "send", payees[0], "5")
	require.NotContains(t, user.runJSON("statement", "--before", before, "--output", "may.csv"), "closing_balance")
	require.Subset(t, user.runJSON("statement", "--before", before, "--output", "may.csv", "--balances"),
		map[string]any{"opening_balance": "1000000000000", "closing_balance": strconv.Itoa(1_000_000_000_000 - 13*rowCount)})
}

func TestEditedPayoutPaysNoRowTwice(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	network := user.startDevnet("--shards=1", "--validators=1", "--gateways=1")
	payee := user.createWallet("payee.key", "0")
	writePayout := func(name string, rows ...string) {
		user.writeFile(name, "recipient,amount,reference\n"+payee+","+strings.Join(rows, "\n"+payee+",")+"\n")
	}
	writePayout("may.csv", "1,007", "10,rent")
	require.Contains(t, user.runCommand("pay", "may.csv", "--dry-run"), "2 rows for 11 minor units (2 pending)")
	batchName := user.runJSON("pay", "may.csv")["batch"].(string)

	require.NoError(t, os.Remove(user.joinPath("may.results.csv")))
	writePayout("may.csv", "10,rent", "100,late", "1,007")
	user.runCommand("pay", "may.csv")
	writePayout("copy.csv", "1,7", "10,rent", "100,late")
	user.requireFailure("resemble 3 of the 3 unpaid rows", "pay", "copy.csv", "--dry-run")
	user.requireFailure("lacks or changes 1 of the rows", "pay", "copy.csv", "--batch", batchName)
	user.requireFailure("has no record of batch", "pay", "may.csv", "--state", "empty")
	user.requireFailure("on the ledger", "pay", "copy.csv", "--state", "empty")

	// The journal belongs to the account, not to its key file.
	address := user.runJSON("wallet", "address")["address"].(string)
	nextWallet := filepath.Join(filepath.Dir(network.Wallet), "next.key")
	user.runCommand("wallet", "new", "--address", address, "--wallet", nextWallet)
	user.runCommand("wallet", "rotate-key", nextWallet)
	user.runCommand("pay", "may.csv", "--wallet", nextWallet)
	require.Equal(t, "111", user.readBalance("payee.key"))

	user.requireFailure("--allow-duplicates", "pay", "may.csv", "--wallet", nextWallet, "--batch", "june")
	for range 2 {
		require.Equal(t, "june.results.csv",
			user.runJSON("pay", "may.csv", "--wallet", nextWallet, "--batch", "june", "--allow-duplicates")["results"])
	}
	require.Equal(t, "222", user.readBalance("payee.key"))

	for _, arguments := range [][]string{{"statement"}, {"pay", "may.csv"}} {
		for _, path := range []string{"payee.key", "may.csv", "net"} {
			user.requireFailure("pass another --output", append(arguments, "--wallet", nextWallet, "--output", path)...)
		}
	}
	require.Equal(t, "222", user.readBalance("payee.key"))
}
