package report

import (
	"bufio"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strconv"

	"github.com/google/renameio/v2"

	"github.com/nalora/nalora/internal/scenario/check"
	"github.com/nalora/nalora/internal/scenario/history"
	"github.com/nalora/nalora/internal/scenario/record"
)

// Names of the output files.
const (
	HistoryFile  = "history.csv"
	BalancesFile = "balances.csv"
	JSONFile     = "report.json"
	HTMLFile     = "report.html"
)

const writeBufferBytes = 1 << 20

// WriteFiles writes the four output files into directory.
func WriteFiles(directory string, h *history.History, r *Report) error {
	return errors.Join(
		writeFile(filepath.Join(directory, HistoryFile), func(output *bufio.Writer) error { return writeHistory(output, h) }),
		writeFile(filepath.Join(directory, BalancesFile), func(output *bufio.Writer) error { return writeBalances(output, h) }),
		writeFile(filepath.Join(directory, HTMLFile), func(output *bufio.Writer) error { return writeHTML(output, r) }),
		writeFile(filepath.Join(directory, JSONFile), func(output *bufio.Writer) error {
			encoder := json.NewEncoder(output)
			encoder.SetIndent("", "  ")
			return encoder.Encode(r)
		}),
	)
}

func writeFile(path string, writeContent func(*bufio.Writer) error) error {
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(0o644), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	output := bufio.NewWriterSize(file, writeBufferBytes)
	if err := errors.Join(writeContent(output), output.Flush()); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return file.CloseAtomicallyReplace()
}

// writeHistory formats rows itself: no field needs quoting, and a run can have tens of millions.
func writeHistory(output *bufio.Writer, h *history.History) error {
	_, err := output.WriteString("row,sender,recipient,amount,kind,nonce,id,scheduled_us,debited_us,final_us,result\n")
	for index := 0; index < len(h.Rows) && err == nil; index++ {
		row, outcome, line := &h.Rows[index], &h.Outcomes[index], output.AvailableBuffer()
		for _, value := range [...]uint64{uint64(index), uint64(row.Sender), uint64(row.Recipient), row.Amount} {
			line = append(strconv.AppendUint(line, value, 10), ',')
		}
		line = append(append(line, row.Kind.String()...), ',')
		line = append(strconv.AppendUint(line, uint64(row.Nonce), 10), ',')
		line = append(hex.AppendEncode(line, h.IDs[index][:]), ',')
		for _, micros := range [...]int64{row.OffsetMicros, outcome.DebitedMicros, outcome.FinalMicros} {
			if micros != record.Never {
				line = strconv.AppendInt(line, micros, 10)
			}
			line = append(line, ',')
		}
		_, err = output.Write(append(append(line, outcome.Result.String()...), '\n'))
	}
	return err
}

func writeBalances(output *bufio.Writer, h *history.History) error {
	_, err := output.WriteString("account,balance\n")
	for _, read := range h.FinalBalances {
		if read.VerifiedMicros != record.Never && err == nil {
			_, err = fmt.Fprintf(output, "%d,%d\n", read.Account, int64(h.Scenario.Network.GetInitialBalance(uint32(read.Account)))+read.BalanceChange)
		}
	}
	return err
}

// WriteSummary prints the main figures and every verdict.
func (r *Report) WriteSummary(output io.Writer) {
	printLine := func(format string, arguments ...any) { _, _ = fmt.Fprintf(output, format+"\n", arguments...) }
	printLatency := func(name string, latency Distribution) {
		if latency.Count > 0 {
			printLine("%-14s p50 %s ms, p99 %s ms, max %s ms (%d)", name, latency.P50, latency.P99, latency.Max, latency.Count)
		}
	}
	printLine("%-14s %s per second; results %v", "settled", r.SettledPerSecond, r.Results)
	if len(r.Causes) > 0 {
		printLine("%-14s %v", "not verified", r.Causes)
	}
	printLatency("same shard", r.SameShard)
	printLatency("cross shard", r.CrossShard)
	printLatency("balance reads", r.BalanceReads.Latency)
	for _, wake := range r.Wakes {
		printLatency("wake-up", wake.Latency)
		printLine("%-14s %d of %d verified, %s bytes each, same-shard p99 ratio %s", "", wake.Verified, wake.Wallets, wake.BytesPerWallet, wake.SameShardP99Ratio)
		printLatency("  in queue", wake.QueueTime)
		printLatency("  in service", wake.ServiceTime)
		printLine("%-14s CPU per wallet: %s ms its own (%s ms per core), %s ms of gateways, which used at most %s cores",
			"", wake.CPUPerWallet, wake.CPUPerCore, wake.GatewayCPUPerWallet, wake.GatewayMaxCPUCores)
		if len(wake.Failures) > 0 {
			printLine("%-14s failures: %v", "", wake.Failures)
		}
	}
	var maxGap, maxLoadedGap Number
	for _, shard := range r.Shards {
		maxGap, maxLoadedGap = max(maxGap, shard.MaxCertificationGap), max(maxLoadedGap, shard.MaxLoadedGap)
	}
	printLine("%-14s longest gap %s ms, %s ms under load", "certification", maxGap, maxLoadedGap)
	for _, stall := range r.Stalls {
		printLine("%-14s shard %d from %s to %s s: resumed in %s ms, backlog of %d drained at %s per second",
			"stall", stall.Shard, stall.Begin, stall.End, stall.Resume, stall.Backlog, stall.DrainPerSecond)
	}
	if turnover := r.Turnover; turnover.ReplacementsRequested > 0 {
		printLine("%-14s %d of %d replaced, %d stopped; %d handoffs credited under a replaced committee", "turnover",
			turnover.ReplacementsCompleted, turnover.ReplacementsRequested, turnover.RetiredStopped, turnover.ReplacedCommitteeHandoffs)
	}
	printLine("%-14s %s us per transfer, at most %s cores and %d MiB, pinned: %t", "validators", r.ValidatorCPUPerTransfer, r.ValidatorMaxCPUCores, r.ValidatorMaxRSSBytes>>20, r.ValidatorsPinned)
	printLine("%-14s %s us per transfer, at most %s cores and %d MiB", "gateways", r.GatewayCPUPerTransfer, r.GatewayMaxCPUCores, r.GatewayMaxRSSBytes>>20)
	printLine("%-14s %s us per transfer, at most %s ms behind schedule", "load", r.LoadCPUPerTransfer, r.LoadMaxSendLag)
	for _, tag := range check.Tags {
		if verdict := r.Promises[tag]; verdict.Held {
			printLine("%-14s held (%d facts)", tag, verdict.Facts)
		} else {
			printLine("%-14s VIOLATED (%d of %d facts), first: %s", tag, verdict.Violations, verdict.Facts, verdict.Examples[0])
		}
	}
	if len(r.MissingHosts) > 0 {
		printLine("%-14s %v: their nodes count as running, and their commits are not compared", "no record", r.MissingHosts)
	}
	for _, message := range r.Errors {
		printLine("%-14s %s", "error", message)
	}
}
