package workload_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
	"github.com/nalora/nalora/protocol"
)

const traceHeader = "offset_us,sender,recipient,amount,kind\n"

func newSchedule(t *testing.T, overrides ...string) (*benchmark.Scenario, *workload.Schedule) {
	s, err := benchmark.ReadFile("../../../../scenarios/peak-small.toml", overrides)
	require.NoError(t, err)
	schedule, err := workload.NewSchedule(s)
	require.NoError(t, err)
	return s, schedule
}

func TestGeneratedRowsFollowTheScenario(t *testing.T) {
	s, schedule := newSchedule(t)
	rows := slices.Collect(schedule.ListRows())
	require.InEpsilon(t, 60_000, len(rows), 0.02)
	var crossCount, firmCount, longGapCount float64
	firmCounts, nonces := make([]float64, s.Network.Firms), map[uint32]uint32{}
	for index, row := range rows {
		nonces[row.Sender]++
		if row.Nonce != nonces[row.Sender] || row.Sender == row.Recipient || row.Amount == 0 {
			require.Fail(t, "invalid row", "%+v", row)
		}
		if s.Network.GetShard(row.Sender) != s.Network.GetShard(row.Recipient) {
			crossCount++
		}
		if firm := int(min(row.Sender, row.Recipient)); firm < s.Network.Firms {
			firmCount++
			firmCounts[firm]++
		}
		if index > 0 && row.OffsetMicros-rows[index-1].OffsetMicros > 500 {
			longGapCount++
		}
	}
	total := float64(len(rows))
	assert.InDelta(t, 0.333, crossCount/total, 0.01)
	assert.InDelta(t, 0.6, firmCount/total, 0.01)
	assert.InDelta(t, 0.368, longGapCount/total, 0.01, "1/e of Poisson gaps exceed their mean")
	assert.InEpsilon(t, 4, firmCounts[0]/firmCounts[3], 0.1)
	assert.Equal(t, rows, slices.Collect(schedule.ListRows()))
	_, otherSchedule := newSchedule(t, "seed=2")
	assert.NotEqual(t, rows[:10], slices.Collect(otherSchedule.ListRows())[:10])
}

func TestPartyShardsKeepOnlyTheirOwnLoad(t *testing.T) {
	countRows := func(overrides ...string) (shardRowCount, rowCount int) {
		s, schedule := newSchedule(t, overrides...)
		for row := range schedule.ListRows() {
			if rowCount++; s.Network.GetShard(row.Sender) == 1 || s.Network.GetShard(row.Recipient) == 1 {
				shardRowCount++
			}
		}
		return shardRowCount, rowCount
	}
	expected, _ := countRows()
	shardRowCount, rowCount := countRows("load.party_shards=[1]")
	require.InEpsilon(t, expected, shardRowCount, 0.03)
	require.Equal(t, shardRowCount, rowCount)
}

func TestTinyNetworksGenerateValidAccounts(t *testing.T) {
	for _, overrides := range [][]string{
		{"network.accounts=4", "network.firms=0"}, {"network.accounts=9", "network.firms=9"}, {"network.accounts=9", "network.firms=7"},
	} {
		s, schedule := newSchedule(t, append(overrides, "duration=1s")...)
		for row := range schedule.ListRows() {
			require.Less(t, int(max(row.Sender, row.Recipient)), s.Network.Accounts)
		}
	}
}

func TestSharesAreBalancedAndComplete(t *testing.T) {
	const processCount = 6
	_, schedule := newSchedule(t)
	whole, partition := schedule.NewPartition(1).BuildShare(0), schedule.NewPartition(processCount)
	var rowCount, readCount int
	var accounts []uint32
	for index := range processCount {
		share := partition.BuildShare(index)
		assert.InEpsilon(t, whole.EstimatedCores/processCount, share.EstimatedCores, 0.1)
		hasOtherOwner := func(row workload.Row) bool { return partition.GetOwner(row.Sender) != index }
		assert.Equal(t, slices.DeleteFunc(slices.Collect(schedule.ListRows()), hasOtherOwner), share.Rows)
		rowCount += len(share.Rows)
		readCount += len(share.Reads)
		accounts = append(accounts, share.Accounts...)
	}
	slices.Sort(accounts)
	assert.Equal(t, []int{len(whole.Rows), len(whole.Reads)}, []int{rowCount, readCount})
	assert.Equal(t, whole.Accounts, accounts)
}

func TestTraceKindsAreSignedAsSpecified(t *testing.T) {
	rows, err := workload.ReadTrace(strings.NewReader("\ufeffMonday's trace\r\nKind;Offset_us;Sender;Recipient;Amount;Note\r\n"+
		"conflict;30;1;2;5;\r\n;;;;;\r\nTransfer;0;1;2;5;first\r\nbad_signature;10;1;3;6;\r\n"+
		"retry;20;1;;;\r\nretry;30;1;0;0;\r\noverdraft;40;1;4;9000;\r\n"), 10)
	require.NoError(t, err)
	require.Equal(t, []workload.Row{
		{OffsetMicros: 0, Sender: 1, Recipient: 2, Amount: 5, Nonce: 1},
		{OffsetMicros: 10, Sender: 1, Recipient: 3, Amount: 6, Nonce: 2, Kind: workload.KindBadSignature},
		{OffsetMicros: 20, Sender: 1, Recipient: 2, Amount: 5, Nonce: 1, Kind: workload.KindRetry},
		{OffsetMicros: 30, Sender: 1, Recipient: 2, Amount: 5, Nonce: 1, Variant: 1, Kind: workload.KindConflict},
		{OffsetMicros: 30, Sender: 1, Recipient: 2, Amount: 5, Nonce: 1, Variant: 1, Kind: workload.KindRetry},
		{OffsetMicros: 40, Sender: 1, Recipient: 4, Amount: 9000, Nonce: 3, Kind: workload.KindOverdraft},
	}, rows)
	s, _ := newSchedule(t)
	signed := workload.SignRows(rows, workload.NewAccounts(s), protocol.NetworkID{1}, 0)
	var transactions []*protocol.Transaction
	for index := range rows {
		transactions = append(transactions, signed.BuildTransaction(index))
		assert.Equal(t, signed.IDs[index], transactions[index].ID)
	}
	assert.Equal(t, []int{1}, protocol.FindInvalidSignatures(transactions))
	assert.Equal(t, signed.IDs[0], signed.IDs[2])
	assert.Equal(t, signed.IDs[3], signed.IDs[4])
	assert.NotEqual(t, signed.IDs[0], signed.IDs[3])
}

func TestTraceErrorsNameTheLine(t *testing.T) {
	for text, expectedText := range map[string]string{
		"":                           "no header",
		traceHeader + "0,1,2,5,gift": "line 2: kind",
		traceHeader + "\n0,200000010,2,5,transfer":        "line 3: sender: expected an integer from 0 to 200000009",
		traceHeader + "0,1,2,5,transfer\n1,3,2,5,forward": "line 3: kind forward, but no earlier transfer pays sender 3",
		traceHeader + "0,1,2,5.5,transfer":                "line 2: amount",
		traceHeader + "-1,1,2,5,transfer":                 "line 2: offset_us",
		traceHeader + "0,1,2,1,000,transfer":              "line 2",
		traceHeader + "0,1,2,5,retry":                     "line 2: kind retry, but sender 1 has no earlier",
	} {
		_, err := workload.ReadTrace(strings.NewReader(text), 10)
		assert.ErrorContains(t, err, expectedText)
	}
}

func FuzzReadTrace(f *testing.F) {
	f.Add(traceHeader + "0,1,2,5,transfer\n1,1,2,5,conflict\n2,1,,,retry\n")
	f.Fuzz(func(t *testing.T, text string) {
		rows, _ := workload.ReadTrace(strings.NewReader(text), 10)
		for _, row := range rows {
			assert.True(t, row.Nonce > 0 && max(row.Sender, row.Recipient) < 10+benchmark.MaxRows, "%+v", row)
		}
	})
}

func TestRealisticTrafficHasKeysReferencesAndNewAccounts(t *testing.T) {
	const pointLag = 100
	s, schedule := newSchedule(t, "duration=5s", "load.keyed_share=0.5", "load.reference_bytes=16", "load.new_account_share=0.1",
		fmt.Sprint("network.recent_keys=", 4*pointLag))
	share := schedule.NewPartition(1).BuildShare(0)
	signed := workload.SignRows(share.Rows, workload.NewAccounts(s), protocol.NetworkID{1}, 0)
	references, newAccounts := map[string]bool{}, map[uint32]int{}
	nonces, keyedSenders := map[uint32]uint64{}, make([][]uint32, s.Network.Shards)
	for index, row := range share.Rows {
		transaction := signed.BuildTransaction(index)
		require.NoError(t, transaction.Validate(protocol.NetworkID{1}, s.Network.Shards))
		require.Len(t, transaction.Payload, 16)
		references[string(transaction.Payload)] = true
		if int(row.Recipient) >= s.Network.Accounts {
			newAccounts[row.Recipient]++
			require.Equal(t, 1, newAccounts[row.Recipient])
		}
		if transaction.PaymentKey.IsZero() {
			nonces[row.Sender]++
			require.Equal(t, nonces[row.Sender], transaction.Nonce, "keys leave no gap in the nonces")
			continue
		}
		senders := &keyedSenders[s.Network.GetShard(row.Sender)]
		olderSenders := slices.Clone((*senders)[:max(0, len(*senders)-pointLag)])
		require.Len(t, slices.DeleteFunc(olderSenders, func(sender uint32) bool { return sender != row.Sender }), int(transaction.KeyPoint))
		*senders = append(*senders, row.Sender)
	}
	require.Len(t, references, len(share.Rows))
	assert.InEpsilon(t, len(share.Rows)/2, len(slices.Concat(keyedSenders...)), 0.05)
	assert.InEpsilon(t, len(share.Rows)/10, len(newAccounts), 0.1)
}

func TestPhonesSendTheirShareOfWalletRowsAndChangeNothingElse(t *testing.T) {
	_, baseline := newSchedule(t, "load.keyed_share=0.5")
	s, schedule := newSchedule(t, "load.keyed_share=0.5", "load.phone_share=0.25")
	rows := slices.Collect(schedule.ListRows())
	var walletCount, phoneCount float64
	var kindCounts [4]float64
	for index, row := range rows {
		if int(row.Sender) < s.Network.Firms {
			require.False(t, row.IsPhone, "row %d is a firm's", index)
			continue
		}
		if walletCount++; row.IsPhone {
			phoneCount++
			kindCounts[row.PhoneKind]++
		}
		rows[index].IsPhone, rows[index].PhoneKind = false, 0
	}
	assert.InDelta(t, 0.25, phoneCount/walletCount, 0.01)
	for kind, expected := range map[benchmark.PhoneKind]float64{
		benchmark.PhoneReturning: 0.8, benchmark.PhoneFirstContact: 0.05, benchmark.PhoneBrowser: 0.1, benchmark.PhoneUDPBlocked: 0.05,
	} {
		assert.InDelta(t, expected, kindCounts[kind]/phoneCount, 0.01, kind)
	}
	assert.True(t, slices.Equal(slices.Collect(baseline.ListRows()), rows))
}

func TestPhonesOfAStalledShardGetProcessesOfTheirOwn(t *testing.T) {
	s, schedule := newSchedule(t, "load.phone_share=0.9", "load.rate=8000",
		`fault=[{at="2s", duration="20s", type="kill", shards=[2], validators=[0, 1]}]`)
	processCount := schedule.CountLoadProcesses()
	partition, waitingCounts, servesStall := schedule.NewPartition(processCount), make([]int, processCount), map[int]bool{}
	for row := range schedule.ListRows() {
		owner, isFromStall := partition.GetOwner(row.Sender), s.Network.GetShard(row.Sender) == 2
		if previous, isKnown := servesStall[owner]; isKnown && previous != isFromStall {
			require.Fail(t, "a process serves the stalled shard and another", "load-%d", owner)
		}
		servesStall[owner] = isFromStall
		if row.IsPhone && row.OffsetMicros >= 2e6 && row.OffsetMicros < 22e6 && (isFromStall || s.Network.GetShard(row.Recipient) == 2) {
			waitingCounts[owner]++
		}
	}
	assert.Greater(t, processCount, 4)
	assert.Less(t, slices.Max(waitingCounts), 3600)
	_, unstalled := newSchedule(t, "load.phone_share=0.9", "load.rate=8000")
	assert.Equal(t, 3, unstalled.CountLoadProcesses())
}

func TestAccountSetRanksItsAccounts(t *testing.T) {
	var set workload.AccountSet
	accounts := []uint32{0, 63, 64, 700, 199_999_999}
	for _, account := range slices.Concat(accounts[2:], accounts) {
		set.Add(account)
	}
	assert.Equal(t, accounts, slices.Collect(set.ListAccounts()))
	assert.Equal(t, len(accounts), set.Count())
	assert.False(t, set.Contains(65) || set.Contains(300_000_000))
	getRank := set.NewRanker()
	for rank, account := range accounts {
		assert.Equal(t, rank, getRank(account))
	}
}

func TestHotRegionMovesAndHotAccountReceivesItsShare(t *testing.T) {
	s, schedule := newSchedule(t, "load.hot_account=777", "load.hot_account_share=0.15", "load.new_account_share=0.1",
		`load.hot_region=[{shard=1, share=0.6}, {at="10s", shard=3, share=0.05}, {at="20s"}]`)
	var sentCounts [3][4]float64
	var rowCount, hotCount, newCount float64
	for row := range schedule.ListRows() {
		sentCounts[row.OffsetMicros/10e6][s.Network.GetShard(row.Sender)]++
		if rowCount++; row.Recipient == 777 {
			hotCount++
		} else if int(row.Recipient) >= s.Network.Accounts {
			newCount++
		}
	}
	periodCount := rowCount / 3
	assert.InDeltaSlice(t, []float64{0.6, 0.05, 0.15, 0.1},
		[]float64{sentCounts[0][1] / periodCount, sentCounts[1][3] / periodCount, hotCount / rowCount, newCount / rowCount}, 0.015)
	assert.InDelta(t, 0.21, sentCounts[2][3]/periodCount, 0.03)
}

func TestRetriesRepeatEarlierTransfersAndChangeNothingElse(t *testing.T) {
	_, baseline := newSchedule(t, "load.keyed_share=0.5")
	_, schedule := newSchedule(t, "load.keyed_share=0.5", "load.retry_share=0.4")
	rows, isSent := slices.Collect(schedule.ListRows()), map[workload.Row]bool{}
	for _, row := range rows {
		isRetry := row.Kind == workload.KindRetry
		row.OffsetMicros, row.Kind = 0, workload.KindTransfer
		require.Equal(t, isRetry, isSent[row])
		isSent[row] = true
	}
	assert.InDelta(t, 0.6, float64(len(isSent))/float64(len(rows)), 0.01)
	assert.True(
		t,
		slices.Equal(slices.Collect(baseline.ListRows()), slices.DeleteFunc(rows, func(row workload.Row) bool { return row.IsRepeat() })),
	)
}

func TestEachForwardSharesTheProcessOfItsFundingRow(t *testing.T) {
	text, random, paid := traceHeader+"0,0,1,5,transfer\n", rand.New(rand.NewPCG(1, 2)), []int{1}
	for offset := range 2000 {
		sender, kind := random.IntN(5000), "transfer"
		if random.IntN(3) == 0 {
			sender, kind = paid[random.IntN(len(paid))], "forward"
		}
		paid = append(paid, random.IntN(5000))
		text += fmt.Sprintf("%d,%d,%d,5,%s\n", offset, sender, paid[len(paid)-1], kind)
	}
	path := filepath.Join(t.TempDir(), "trace.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	_, schedule := newSchedule(t, "load.trace="+path)
	rows, partition := slices.Collect(schedule.ListRows()), schedule.NewPartition(4)
	fundingRows := workload.FindFundingRows(rows)
	require.Greater(t, len(fundingRows), 500)
	for forward, funding := range fundingRows {
		require.Equal(t, rows[forward].Sender, rows[funding].Recipient)
		require.Equal(t, partition.GetOwner(rows[forward].Sender), partition.GetOwner(rows[funding].Sender))
	}
	assert.InEpsilon(t, 500, len(partition.BuildShare(3).Rows), 0.2)
}

func TestGeneratedForwardsSpendTheirWholeCreditInTheProcessOfItsPayer(t *testing.T) {
	s, schedule := newSchedule(t, "load.new_account_share=0.1", "load.forward_hops=3", "network.fee=7")
	rows, partition := slices.Collect(schedule.ListRows()), schedule.NewPartition(5)
	fundingRows := workload.FindFundingRows(rows)
	assert.InEpsilon(t, 0.3*s.Load.Rate*s.Duration.Seconds(), len(fundingRows), 0.05)
	for forward, funding := range fundingRows {
		require.Zero(t, s.Network.GetInitialBalance(rows[forward].Sender))
		require.Equal(t, rows[funding].Amount, rows[forward].Amount+7)
		require.Equal(t, partition.GetOwner(rows[funding].Sender), partition.GetOwner(rows[forward].Sender))
	}
}

func TestDominantFirmLeavesNoProcessIdle(t *testing.T) {
	const processCount = 8
	_, schedule := newSchedule(t, "load.zipf_exponent=4", "load.firm_sender_share=1", "load.rate=40000", "duration=2s")
	for index := range processCount {
		assert.NotEmpty(t, schedule.NewPartition(processCount).BuildShare(index).Rows, "process %d", index)
	}
}

func TestCollectedRowsEqualTheListedOnes(t *testing.T) {
	_, schedule := newSchedule(t, "load.keyed_share=0.5", "load.retry_share=0.2", "load.phone_share=0.5", "network.recent_keys=1024")
	assert.True(t, slices.Equal(slices.Collect(schedule.ListRows()), schedule.CollectRows()))
}
