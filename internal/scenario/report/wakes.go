package report

import (
	"github.com/nalora/nalora/internal/scenario/history"
	"github.com/nalora/nalora/internal/scenario/workload"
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
	Comparison
	ValidatorCPUBefore Number `json:"validator_cpu_percent_before"`
	ValidatorCPUDuring Number `json:"validator_cpu_percent_during"`
}

func buildWakes(h *history.History) []Wake {
	wakes := []Wake{}
	for index, observed := range h.Wakes {
		planned := &h.Scenario.Wakes[index]
		interval := history.Interval{BeginMicros: planned.At.Microseconds(), EndMicros: (planned.At.Duration + workload.WakeSpread).Microseconds()}
		for _, read := range observed.Reads {
			interval.EndMicros = max(interval.EndMicros, read.VerifiedMicros)
		}
		wake := Wake{
			At: toSeconds(interval.BeginMicros), End: toSeconds(interval.EndMicros), Wallets: planned.Wallets, Failures: observed.FailureCounts,
			BytesPerWallet: divide(observed.TransferBytes, int64(planned.Wallets)), CPUPerWallet: toMillis(observed.CPUMicros) / Number(planned.Wallets),
			Comparison:         compareLatencies(h, interval, nil),
			ValidatorCPUBefore: 100 * measureValidatorCores(h, getPrecedingInterval(interval)),
			ValidatorCPUDuring: 100 * measureValidatorCores(h, interval),
		}
		wake.Latency, wake.Verified = summarizeReads(observed.Reads)
		wakes = append(wakes, wake)
	}
	return wakes
}
