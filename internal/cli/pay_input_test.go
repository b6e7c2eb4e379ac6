package cli_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPayFlagsSelectOneReading(t *testing.T) {
	user := newTerminal(t)
	user.startDevnet("--shards", "1", "--gateways", "1")
	payee, other := user.createWallet("payee.key", "0"), user.createWallet("other.key", "0")
	user.writeFile("may.csv", fmt.Sprintf("Address;Beneficiary account;Amount;Net pay;Ref;Memo\n%s;%s;30.00;22.00;a;b\n", other, payee))
	arguments := []string{"pay", "may.csv", "--decimals", "2", "--expected-total", "22.00", "--yes"}
	for _, flag := range [][]string{{"--recipient-column", "B"}, {"--reference-column", "none"}} {
		user.requireFailure("as "+flag[0], arguments...)
		user.requireFailure("the value is empty", append(arguments, flag[0], "")...)
		arguments = append(arguments, flag...)
	}
	user.requireFailure("no column adds up", append(arguments, "--amount-column", "amount")...)
	user.requireFailure("--expected-rows is 0", append(arguments, "--expected-rows", "0")...)
	require.Equal(t, "0", user.readBalance("payee.key"))
	user.runCommand(append(arguments, "--expected-rows", "1")...)
	require.Equal(t, "2200", user.readBalance("payee.key"))
}
