package report

import (
	"math"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/benchmark/history"
	"github.com/nalora/nalora/internal/verification/benchmark/record"
)

// Restart describes one start of a node after the run began.
type Restart struct {
	Node benchmark.Process `json:"node"`
	At   Number            `json:"at_s"`
	// CatchUp ends when the node commits a block that was proposed after its start.
	CatchUp Number `json:"catch_up_ms"`
	// FirstVote ends when a validator commits such a block under a certificate with its own signature.
	FirstVote Number `json:"first_vote_ms,omitempty"`
}

func buildRestarts(h *history.History) []Restart {
	restarts := []Restart{}
	for _, node := range h.Nodes {
		for _, event := range node.Events {
			if event.Kind != record.EventStarted || event.Micros < 0 {
				continue
			}
			measureUntil := func(minOwnSignatures int64) Number {
				for _, commit := range node.Commits {
					if commit.BlockMicros >= event.Micros && commit.OwnSignatureCount >= minOwnSignatures {
						return toMillis(commit.ObservedMicros - event.Micros)
					}
				}
				return Number(math.Inf(1))
			}
			restart := Restart{Node: node.Process, At: toSeconds(event.Micros), CatchUp: measureUntil(0)}
			if node.Process.IsValidator() {
				restart.FirstVote = measureUntil(1)
			}
			restarts = append(restarts, restart)
		}
	}
	return restarts
}
