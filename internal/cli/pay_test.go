package cli_test

import (
	"encoding/csv"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func parseCSV(t *testing.T, text string) (rows []map[string]string) {
	records, err := csv.NewReader(strings.NewReader(text)).ReadAll()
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

	user.writeFile("payout.csv", file+payees[0]+";1,00;appended\r\n")
	user.requireFailure("already started with other payments", "pay", "payout.csv", "--decimals", "2")
	require.NoError(t, os.RemoveAll(network.Wallet+".state"))
	user.requireFailure("has no record of this payout", "pay", "payout.csv", "--decimals", "2")
}
