package cli_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The sample is what testdata/write-payouts describes.
func TestBatchesOfEarlierVersionsAreNeverPaidAgain(t *testing.T) {
	t.Parallel()
	const paidAmount = "8760"
	user := newTerminal(t)
	user.extractSampleNetwork("testdata/payouts.tar.gz")
	user.startDevnet()
	require.Equal(t, paidAmount, user.readBalance("payee/wallet.key"))
	require.EqualValues(t, 8, user.runJSON("wallet", "upgrade", "--wallet", "late-firm/wallet.key")["payout_rows"])
	for _, name := range []string{"v1-named.csv", "v2-named.csv", "v2-absolute.csv"} {
		text, err := os.ReadFile(user.joinPath(name))
		require.NoError(t, err)
		user.writeFile("edited-"+name, strings.ReplaceAll(string(text), ",v", ",edited v"))
	}

	totals := map[string]string{
		"v1-named.csv": "4", "v1-unnamed.csv": "12", "v1-heading.csv": "64",
		"v2-named.csv": "400", "v2-unnamed.csv": "1200", "v2-absolute.csv": "3000",
	}
	for _, test := range []struct{ arguments, expectedError string }{
		{"v1-named.csv --batch january", ""},
		{"edited-v1-named.csv --batch january", "the batch has other rows"},
		{"v1-unnamed.csv", "had paid these 2 rows"},
		{"v1-unnamed.csv --batch v1-unnamed.csv", ""},
		{"v1-heading.csv --batch february", "pass --reference-column none"},
		{"v1-heading.csv --batch february --reference-column none", ""},
		{"v2-named.csv --batch march", ""},
		{"edited-v2-named.csv --batch march", "the batch has other rows"},
		{"v2-named.csv --batch march --reference-column none", "the batch has other rows"},
		{"v2-unnamed.csv", "had paid these 2 rows"},
		{"v2-unnamed.csv --batch v2-unnamed.csv", ""},
		{"v2-absolute.csv --batch /payroll/2027-04/payroll.csv", `pass --batch "payroll.csv"`},
		{"edited-v2-absolute.csv --batch /payroll/2027-04/payroll.csv", `pass --batch "payroll.csv"`},
		{"v2-absolute.csv --batch payroll.csv", ""},
	} {
		total := totals[strings.TrimPrefix(strings.Fields(test.arguments)[0], "edited-")]
		hosts := []string{"--wallet firm/wallet.key", "--wallet firm/wallet.key --state empty"}
		if strings.Contains(test.arguments, "v1-") {
			hosts = append(hosts, "--wallet late-firm/wallet.key", "--wallet late-firm/wallet.key --state empty")
		}
		for _, host := range hosts {
			arguments := strings.Fields("pay --allow-duplicates " + test.arguments + " " + host)
			if test.expectedError == "" {
				user.runCommand(arguments...)
				user.runCommand(append(arguments, "--total", total)...)
			} else {
				user.requireFailure("this run paid nothing", arguments...)
				user.requireFailure(test.expectedError, append(arguments, "--total", total)...)
			}
			require.NoError(t, os.RemoveAll(user.joinPath("empty")))
		}
	}
	result := user.runJSON("wallet", "send", user.readAddress("payee/wallet.key"), "4000", "--key", "invoice 7",
		"--wallet", "firm/wallet.key", "--state", "empty")
	require.Equal(t, "settled", result["status"])
	require.Equal(t, paidAmount, user.readBalance("payee/wallet.key"))
}
