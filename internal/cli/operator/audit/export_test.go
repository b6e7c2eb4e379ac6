package audit_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/client"
	"github.com/nalora/nalora/internal/cli/operator/audit"
	"github.com/nalora/nalora/internal/core/chain"
	"github.com/nalora/nalora/internal/core/chain/chaintest"
	"github.com/nalora/nalora/internal/core/ledger/ledgertest"
	"github.com/nalora/nalora/protocol"
)

// exportNodes returns the lines of each written file.
func exportNodes(t *testing.T, config audit.ExportConfig, nodes ...*chaintest.Node) (map[string][]string, *audit.Report, error) {
	var configs []chain.Config
	for _, node := range nodes {
		configs = append(configs, node.Config)
	}
	parent, files := t.TempDir(), map[string][]string{}
	config.Directory = filepath.Join(parent, "export")
	report, err := audit.ExportChains(t.Context(), configs, config, func(uint64, uint64) {})
	created, _ := os.ReadDir(parent)
	require.Len(t, created, map[bool]int{true: 1}[err == nil], "a failed export leaves no directory")
	entries, _ := os.ReadDir(config.Directory)
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(config.Directory, entry.Name()))
		require.NoError(t, err)
		files[entry.Name()] = strings.Split(strings.TrimSuffix(string(content), "\n"), "\n")[1:]
	}
	return files, report, err
}

func TestExportDatesBothSidesByTheDebit(t *testing.T) {
	network := ledgertest.NewNetwork(ledgertest.Options{Fee: 1})
	source, destination := network.NewChain(t, 0), network.NewChain(t, 1)
	payer, sibling, payee, stranger := source.GetAccount(1), source.GetAccount(2), destination.GetAccount(2), destination.GetAccount(3)
	source.AppendTransactions(source.SignTransfer(payer, payee.Address, 100), source.SignTransfer(payer, sibling.Address, 5),
		source.SignTransfer(payer, payee.Address, 9_000_000))
	// In this zone, midnight is a minute after the debit.
	midnight := source.CertifyTip().Header.Time.Time().Add(time.Minute).Truncate(time.Second)
	location := time.FixedZone("test", -int(midnight.Unix()%86400))
	firstDay, secondDay := midnight.Add(-time.Hour).In(location).Format(time.DateOnly), midnight.In(location).Format(time.DateOnly)
	source.AppendBlockAt(protocol.NewTimestamp(midnight), protocol.Body{})
	destination.AppendBlockAt(protocol.NewTimestamp(midnight), protocol.Body{})
	destination.ReceiveFrom(source)
	destination.AppendTransactions(destination.SignTransfer(payee, payer.Address, 30), destination.SignTransfer(stranger, payee.Address, 7))
	source.AppendBlockAt(protocol.NewTimestamp(midnight.Add(time.Minute)), protocol.Body{})
	nodes := []*chaintest.Node{storeChain(t, source, 3, 0), storeChain(t, destination, 3, 0)}
	table := fmt.Sprintf("\ufeffFirm;Address\r\n=Alpha;%s\r\n=Alpha;%s\r\nBeta;%s\r\n", payer.Address, sibling.Address, payee.Address)
	firms, err := audit.ReadFirmTable(strings.NewReader(table), 2)
	require.NoError(t, err)

	config := audit.ExportConfig{Location: location, Firms: firms}
	files, report, err := exportNodes(t, config, nodes...)
	require.NoError(t, err)
	require.Len(t, files, 4)
	require.Equal(t, []string{
		firstDay + ",'=Alpha,1,100,0,0,-100,3",
		firstDay + ",Beta,0,0,1,100,100,0",
		secondDay + ",(unlisted),1,7,0,0,-7,1",
		secondDay + ",'=Alpha,0,0,1,30,30,0",
		secondDay + ",Beta,1,30,1,7,-23,1",
	}, files["positions.csv"])
	require.Equal(t, []string{
		firstDay + ",'=Alpha,Beta,1,100,0,0,-100",
		firstDay + ",Beta,'=Alpha,0,0,1,100,100",
		secondDay + ",(unlisted),Beta,1,7,0,0,-7",
		secondDay + ",'=Alpha,Beta,0,0,1,30,30",
		secondDay + ",Beta,(unlisted),0,0,1,7,7",
		secondDay + ",Beta,'=Alpha,1,30,0,0,-30",
	}, files["bilateral.csv"])
	require.Equal(t, []uint64{11, 4, 1}, []uint64{report.Export.EntryCount, report.Export.PaymentCount, report.Export.InFlightCount})

	listEntries := func(period client.Period) (entries []string) {
		config.Period = period
		files, _, err := exportNodes(t, config, nodes...)
		require.NoError(t, err)
		for _, line := range files["entries.csv"] {
			cells := strings.Split(line, ",")
			entries = append(entries, strings.Join([]string{cells[3], cells[4], cells[9], cells[12]}, " "))
		}
		return entries
	}
	require.Equal(t, []string{
		"'=Alpha debit -101 false", "Beta credit 100 false", "'=Alpha debit -6 false", "'=Alpha credit 5 false",
		"'=Alpha rejected -1 false", "(unlisted) fees 3 false",
	}, listEntries(client.Period{End: midnight}))
	require.Equal(t, []string{
		"Beta debit -31 true", "'=Alpha credit 30 true", "(unlisted) debit -8 false", "Beta credit 7 false", "(unlisted) fees 2 false",
	}, listEntries(client.Period{Start: midnight}))

	config.Period = client.Period{End: midnight.Add(time.Minute)}
	_, _, err = exportNodes(t, config, nodes...)
	require.ErrorIs(t, err, client.ErrPeriodNotEnded)
	_, _, err = exportNodes(t, config, nodes[0])
	require.ErrorContains(t, err, "expected all 2")
}

func TestExportRefusesAPeriodWhoseBlocksAreDeleted(t *testing.T) {
	reference := ledgertest.NewNetwork(ledgertest.Options{ShardCount: 1}).NewChain(t, 0)
	for range 10 {
		sendTransfer(reference, 0, 1)
	}
	node, config := storeChain(t, reference, 10, time.Microsecond), audit.ExportConfig{Location: time.UTC}
	_, _, err := exportNodes(t, config, node)
	require.ErrorContains(t, err, "start the period later")
	config.Period.Start = reference.CertifyTip().Header.Time.Time()
	_, report, err := exportNodes(t, config, node)
	require.NoError(t, err)
	require.EqualValues(t, 1, report.Export.PaymentCount)
}

func TestFirmTableRefusesAmbiguousRows(t *testing.T) {
	address := protocol.Address{Shard: 1}.String()
	for rows, expected := range map[string]string{
		address + ",Alpha\n" + address + ",Beta":       "already belongs",
		address + ",":                                  "expected a name",
		"nal1mistyped,Alpha":                           "invalid address",
		protocol.Address{Shard: 2}.String() + ",Alpha": "unknown shard",
	} {
		_, err := audit.ReadFirmTable(strings.NewReader("address,firm\n"+rows), 2)
		require.ErrorContains(t, err, expected)
	}
}
