package report

import (
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
	"github.com/nalora/nalora/internal/verification/benchmark/workload"
)

// Wake describes one wake-up. "During" runs from its start until the last wallet had verified its balance.
type Wake struct {
	At             Number           `json:"at_s"`
	End            Number           `json:"end_s"`
	Wallets        int              `json:"wallets"`
	Verified       int              `json:"verified"`
	Failures       map[string]int64 `json:"failures"`
	Latency        Distribution     `json:"latency_ms"`
	BytesPerWallet Number           `json:"bytes_per_wallet"`
	CPUPerWallet   Number           `json:"wallet_cpu_ms"`
	// QueueTime and ServiceTime add up to a wallet's latency. ServiceTime runs from its first dial. It is an upper
	// bound on the gateways' and the network's time, since the wallet shares its core meanwhile.
	QueueTime   Distribution `json:"queue_ms"`
	ServiceTime Distribution `json:"service_ms"`
	// CPUPerCore is the duration that the wallets' own work needs on the cores of the wallet processes.
	CPUPerCore Number `json:"wallet_cpu_per_core_ms"`
	// GatewayCPUPerWallet is the CPU time of all gateways above their rate before the wake-up.
	GatewayCPUPerWallet Number `json:"gateway_cpu_ms"`
	GatewayMaxCPUCores  Number `json:"gateway_max_cpu_cores"`
	Comparison
	ValidatorCPUBefore Number `json:"validator_cpu_percent_before"`
	ValidatorCPUDuring Number `json:"validator_cpu_percent_during"`
}

func buildWakes(h *history.History) []Wake {
	wakes := []Wake{}
	for index, observed := range h.Wakes {
		planned := &h.Scenario.Wakes[index]
		interval := history.Interval{
			BeginMicros: planned.At.Microseconds(),
			EndMicros:   (planned.At.Duration + workload.WakeSpread).Microseconds(),
		}
		for _, read := range observed.Reads {
			interval.EndMicros = max(interval.EndMicros, read.VerifiedMicros)
		}
		wake := Wake{
			At:                 toSeconds(interval.BeginMicros),
			End:                toSeconds(interval.EndMicros),
			Wallets:            planned.Wallets,
			Failures:           observed.FailureCounts,
			BytesPerWallet:     divide(observed.TransferBytes, int64(planned.Wallets)),
			CPUPerWallet:       toMillis(observed.CPUMicros) / Number(planned.Wallets),
			Comparison:         compareLatencies(h, interval, nil),
			ValidatorCPUBefore: 100 * measureValidatorCores(h, getPrecedingInterval(interval)),
			ValidatorCPUDuring: 100 * measureValidatorCores(h, interval),
		}
		wake.Latency, wake.Verified = summarizeReads(observed.Reads)
		wake.addWalletTimes(&observed)
		wake.addGatewayUsage(h, interval)
		wakes = append(wakes, wake)
	}
	return wakes
}

func (w *Wake) addWalletTimes(observed *record.Wake) {
	var queueTimes, serviceTimes []Number
	for index, turn := range observed.Turns {
		queueTimes = append(queueTimes, toMillis(turn.QueueMicros))
		if read := &observed.Reads[index]; read.VerifiedMicros != record.Never {
			serviceTimes = append(serviceTimes, toMillis(read.VerifiedMicros-read.ScheduledMicros-turn.QueueMicros))
		}
	}
	w.QueueTime = newDistribution(queueTimes)
	w.ServiceTime = newDistribution(serviceTimes)
	w.CPUPerCore = divide(toMillis(observed.CPUMicros), Number(observed.CoreCount))
}

func (w *Wake) addGatewayUsage(h *history.History, interval history.Interval) {
	preceding := getPrecedingInterval(interval)
	for _, node := range h.Nodes {
		if node.Process.IsValidator() {
			continue
		}
		cores := measureCores(node, interval)
		w.GatewayMaxCPUCores = max(w.GatewayMaxCPUCores, cores)
		w.GatewayCPUPerWallet += (cores - measureCores(node, preceding)) * toMillis(interval.ComputeLength()) / Number(w.Wallets)
	}
}
