package cli_test

import (
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/xuri/excelize/v2"
	"golang.org/x/sync/errgroup"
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
	user.requireFailure(`line 4: invalid amount "0,10"`, "pay", "payout.csv", "--total", "30000")

	// With shard 1 stalled the payout cannot finish, so the kill always lands midway.
	user.signalNodes(network, syscall.SIGSTOP, "validator-1-0", "validator-1-1")
	firstRun := user.startCommand(nil, "pay", "payout.csv", "--decimals", "2", "--total=300", "--yes", "--timeout", "5m")
	user.waitUntil("a row is settled", func() bool { return user.readBalance("payee0.key") != "0" })
	user.requireFailure("another 'nalora pay' is running", "pay", "payout.csv", "--decimals", "2", "--total=300")
	require.NoError(t, firstRun.Process.Kill())
	require.Error(t, firstRun.Wait())
	user.signalNodes(network, syscall.SIGCONT, "validator-1-0", "validator-1-1")

	for _, flags := range [][]string{nil, {"--batch", "payout.csv", "--state", "empty", "--output", "payout.results.csv"}} {
		summary := user.runJSON(append([]string{"pay", "payout.csv", "--decimals", "2", "--total=300"}, flags...)...)
		require.Equal(t, map[string]any{"settled": float64(rowCount)}, summary["statuses"])
		require.Equal(t, strconv.Itoa(3*(rowCount+1)), summary["fees"])
	}
	user.requireFailure("had paid these 3000 rows", "pay", "payout.csv", "--decimals", "2", "--total=300", "--json")
	results, err := os.ReadFile(user.joinPath("payout.results.csv"))
	require.NoError(t, err)
	references := map[string]string{}
	for index, row := range parseCSV(t, string(results)) {
		require.Equal(t, fmt.Sprintf("'=%d", index), row["reference"])
		references[row["id"]] = row["reference"]
	}
	entries := parseCSV(t, user.runCommand("statement"))
	commitment, debits := entries[:2], entries[2:]
	require.Regexp(t, "^payout batch [0-9a-f]{32} [0-9a-f]{16}$", commitment[0]["reference"])
	require.Equal(t, []string{"-4", "1"}, []string{commitment[0]["balance_change"], commitment[1]["balance_change"]})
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
		map[string]any{"opening_balance": "1000000000000", "closing_balance": strconv.Itoa(1_000_000_000_000 - 13*rowCount - 3)})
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
	require.Contains(t, user.runCommand("pay", "may.csv", "--total=11", "--yes", "--dry-run"), "2 rows for 11 minor units (2 pending)")
	writePayout("may.csv", "10,rent", "100,late", "1,007")
	batchName := user.runJSON("pay", "may.csv", "--total=111", "--yes")["batch"].(string)

	require.NoError(t, os.Remove(user.joinPath("may.results.csv")))
	writePayout("copy.csv", "1,7", "10,rent", "100,late")
	user.requireFailure("resemble 3 of the 3 unpaid rows", "pay", "copy.csv", "--total=111", "--dry-run")
	user.requireFailure("on the ledger", "pay", "copy.csv", "--total=111", "--state", "empty")
	user.requireFailure("had paid these 3 rows", "pay", "may.csv", "--total=111", "--state", "empty")
	user.requireFailure("the value is empty", "pay", "may.csv", "--total=111", "--batch", "")
	for total, rows := range map[string][]string{
		"111": {"1,7", "10,rent", "100,late"}, "11": {"1,007", "10,rent"}, "211": {"1,007", "10,rent", "100,late", "100,late"},
	} {
		writePayout("copy.csv", rows...)
		user.requireFailure("the batch has other rows",
			"pay", "copy.csv", "--total", total, "--batch", batchName, "--allow-duplicates")
		user.requireFailure("the batch has other rows",
			"pay", "copy.csv", "--total", total, "--batch", batchName, "--allow-duplicates", "--state", "empty")
	}

	// The payment keys belong to the account, not to its key file.
	address := user.runJSON("wallet", "address")["address"].(string)
	nextWallet := filepath.Join(filepath.Dir(network.Wallet), "next.key")
	user.runCommand("wallet", "new", "--address", address, "--wallet", nextWallet)
	user.runCommand("wallet", "rotate-key", nextWallet)
	user.runCommand("pay", "may.csv", "--total=111", "--wallet", nextWallet, "--batch", batchName, "--state", "rotated")
	require.Equal(t, "111", user.readBalance("payee.key"))

	user.requireFailure("--allow-duplicates", "pay", "may.csv", "--total=111", "--wallet", nextWallet, "--batch", "june")
	for range 2 {
		require.Equal(t, "june.results.csv",
			user.runJSON("pay", "may.csv", "--total=111", "--wallet", nextWallet, "--batch", "june",
				"--allow-duplicates")["results"])
	}
	for _, name := range []string{"/payroll/07/rows.csv", "/payroll/08/rows.csv", "/payroll/08/rows.csv"} {
		user.runCommand("pay", "may.csv", "--total=111", "--wallet", nextWallet, "--batch", name, "--allow-duplicates")
	}
	require.Equal(t, "444", user.readBalance("payee.key"))

	for _, arguments := range [][]string{{"statement"}, {"pay", "may.csv", "--total=111"}} {
		for _, path := range []string{"payee.key", "may.csv", "net"} {
			user.requireFailure("pass another --output", append(arguments, "--wallet", nextWallet, "--output", path)...)
		}
	}
	require.Equal(t, "444", user.readBalance("payee.key"))
}

func TestHostsThatShareOnlyKeyPayEachRowOnce(t *testing.T) {
	t.Parallel()
	const rowCount = 500
	user := newTerminal(t)
	user.startDevnet("--shards=2", "--validators=1", "--gateways=2", "--fee=3")
	payee := user.createWallet("payee.key", "1")
	rows := slices.Repeat([]string{payee + ",7,\n"}, 2) // Identical rows are separate payments.
	for index := range rowCount - 2 {
		rows = append(rows, fmt.Sprintf("%s,7,row %d\n", payee, index))
	}
	var hosts errgroup.Group
	for _, host := range []string{"a", "b", "c"} {
		slices.Reverse(rows)
		user.writeFile(host+".csv", "recipient,amount,reference\n"+strings.Join(rows, ""))
		hosts.Go(func() error {
			_, stderr, err := user.tryCommand("pay", host+".csv", "--total=3500", "--yes", "--batch", "2027-06", "--state", host)
			if err != nil {
				return fmt.Errorf("host %s: %w: %s", host, err, stderr)
			}
			return nil
		})
	}
	require.NoError(t, hosts.Wait())
	require.Len(t, user.runJSON("statement")["entries"], rowCount+2) // The commitment is a debit and a credit.
	require.Equal(t, strconv.Itoa(7*rowCount), user.readBalance("payee.key"))
}

func TestWithdrawnRowsArePaidOnlyByFollowUp(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	network := user.startDevnet("--shards=1", "--validators=1", "--gateways=1", "--fee=3")
	payee := user.createWallet("payee.key", "0")
	user.writeFile("rows.csv", "recipient,amount,reference\n"+payee+",0.07,007\n"+payee+",10,=1+1\n")
	buildArguments := func(batchName string, flags ...string) []string {
		return append([]string{"pay", "rows.csv", "--decimals", "2", "--total=10.07", "--yes", "--batch", batchName}, flags...)
	}
	user.requireFailure("pass --max-fee 3", buildArguments("april", "--max-fee", "2")...)
	user.runCommand(buildArguments("april", "--max-fee", "3")...)
	user.requireFailure("nothing to withdraw", buildArguments("2027/05", "--withdraw")...)

	// This is the ledger after a run of the same rows has crashed before its first row.
	digest := sha256.Sum256([]byte("2027/05"))
	user.runCommand("wallet", "send", user.readAddress(network.Wallet), "1", "--key", fmt.Sprintf("payout-batch-%x", digest[:16]),
		"--reference", parseCSV(t, user.runCommand("statement"))[0]["reference"])
	const followUp = "2027%2F05.follow-up.xlsx"
	require.Subset(t, user.runJSON(buildArguments("2027/05", "--withdraw")...),
		map[string]any{"statuses": map[string]any{"withdrawn": 2.0}, "follow_up": followUp, "fees": "9"})
	require.Contains(t, user.runCommand(buildArguments("2027/05", "--withdraw", "--state", "other")...), "already exists and was kept")
	user.requireFailure("will never pay its 2 withdrawn rows", buildArguments("2027/05", "--retry-rejected", "--state", "empty")...)
	require.Equal(t, "1007", user.readBalance("payee.key"))
	user.runCommand("pay", followUp, "--decimals", "2", "--total=10.07", "--allow-duplicates")
	user.requireFailure("had paid these 2 rows",
		"pay", followUp, "--decimals", "2", "--total=10.07", "--allow-duplicates", "--state", "other")
	require.Equal(t, "2014", user.readBalance("payee.key"))
}

func TestDryRunWithoutNetworkChecksFile(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	network := user.startDevnet("--shards=1", "--validators=1", "--gateways=1", "--fee=3")
	user.writeFile("may.csv", "name,recipient,amount\nAnna,"+user.createWallet("payee.key", "0")+",2500\n")
	require.Subset(t, user.runJSON("pay", "may.csv", "--total=2500", "--yes", "--dry-run"), map[string]any{
		"unpaid": map[string]any{"rows": 1.0, "amount": "2500", "fees": "6"}, "ignored_columns": []any{"name"},
	})
	require.NoError(t, network.command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, network.command.Wait())
	summary := user.runJSON("pay", "may.csv", "--total=2500", "--dry-run", "--timeout", "2s")
	require.Equal(t, "2500", summary["total"])
	require.Contains(t, summary, "network_error")
}

func TestStatementFilesKeepText(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	user.startDevnet("--shards=1", "--validators=1", "--gateways=1")
	payee, references := user.createWallet("payee.key", "0"), []string{"Gehalt März", "Mai 2027", "007", "=1+1"}
	for _, reference := range references {
		user.runCommand("wallet", "send", payee, "1", "--reference", reference)
	}
	before := time.Now().Add(time.Second).UTC().Format(time.RFC3339Nano)
	for _, path := range []string{"may.csv", "may.xlsx", "may.csv", "may.xlsx"} { // Each replaces an earlier statement.
		require.Equal(t, float64(len(references)), user.runJSON("statement", "--before", before, "--output", path)["entry_count"])
	}
	text, err := os.ReadFile(user.joinPath("may.csv"))
	require.NoError(t, err)
	require.True(t, strings.HasPrefix(string(text), "\ufeffsequence,"))
	workbook, err := excelize.OpenFile(user.joinPath("may.xlsx"))
	require.NoError(t, err)
	rows, err := workbook.GetRows("Sheet1")
	require.NoError(t, err)
	for index, escaped := range []string{"Gehalt März", "'Mai 2027", "'007", "'=1+1"} {
		require.Equal(t, escaped, parseCSV(t, string(text))[index]["reference"])
		require.Equal(t, references[index], rows[index+1][slices.Index(rows[0], "reference")])
	}

	require.NoError(t, excelize.NewFile().SaveAs(user.joinPath("other.xlsx")))
	user.requireFailure("is not an output of this command", "statement", "--output", "other.xlsx")
	user.requireFailure("names no format", "statement", "--output", "may.pdf")
	user.requireFailure(`means "xlsx"`, "statement", "--output", "may.xlsx", "--format", "csv")
	user.requireFailure("the period has not ended", "statement", "--before", "2099-01-01", "--output", "future.csv")
	require.NoFileExists(t, user.joinPath("future.csv"))
}

func TestAmountsAreShownInCurrency(t *testing.T) {
	t.Parallel()
	user := newTerminal(t)
	user.startDevnet("--shards=1", "--validators=1", "--gateways=1", "--fee=5", "--currency=EUR", "--currency-decimals=2")
	payee := user.createWallet("payee.key", "0")
	user.writeFile("dollars.csv", "recipient,amount,currency\n"+payee+",2500,USD\n")
	user.requireFailure("the network's is EUR", "pay", "dollars.csv", "--total", "25 EUR")
	user.writeFile("may.csv", "recipient,amount\n"+payee+",2500\n")
	user.requireFailure("needs a control total", "pay", "may.csv")
	user.requireFailure("needs a control total", "pay", "may.csv", "--decimals", "2", "--dry-run")
	stdout, stderr, err := user.tryCommand("pay", "may.csv", "--total", "25.00 EUR", "--yes")
	require.NoError(t, err, stderr)
	require.Contains(t, stderr, `The amounts are column B ("amount"), in minor units.`)
	require.Contains(t, stderr, "Paying 25.00 EUR in 1 row, and 0.10 EUR in fees")
	require.Contains(t, stdout, "Settled 25.00 EUR of 25.00 EUR, with 0.10 EUR in fees")
	require.Contains(t, user.runCommand("statement", "--output", "may.xlsx"), "The balance changed by -25.10 EUR")
	workbook, err := excelize.OpenFile(user.joinPath("may.xlsx"))
	require.NoError(t, err)
	rows, err := workbook.GetRows("Sheet1")
	require.NoError(t, err)
	require.Subset(t, rows[3], []string{"25.00 EUR", "0.05 EUR", "-25.05 EUR"})
}
