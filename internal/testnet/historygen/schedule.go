package historygen

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/nalora/nalora/protocol"
)

// MaxEpochs keeps a history within the number of key steps that a signer directory can catch up with.
const MaxEpochs = 8000

// Schedule says how long a history is and when its validators are replaced.
type Schedule struct {
	Epochs int `toml:"epochs"` // The number of closed epochs. 0 means no history.
	// Turnover is the share of each committee that is replaced when an epoch that is a multiple of
	// TurnoverInterval begins. It is rounded to a number of validators, and to at least one.
	Turnover         float64 `toml:"turnover"`
	TurnoverInterval int     `toml:"turnover_interval"`
}

// Validate checks the range of each field.
func (s *Schedule) Validate() error {
	switch {
	case s.Epochs < 0 || s.Epochs > MaxEpochs:
		return fmt.Errorf("history has %d epochs, expected 0 to %d", s.Epochs, MaxEpochs)
	case !(s.Turnover >= 0 && s.Turnover <= 1):
		return fmt.Errorf("history turnover is %v, expected 0 to 1", s.Turnover)
	case s.Turnover > 0 && s.TurnoverInterval < 1:
		return fmt.Errorf("history turnover interval is %d, expected at least 1 epoch", s.TurnoverInterval)
	}
	return nil
}

// listReplacedSlots returns the slots of shard whose validators leave when epoch ends.
func (s *Schedule) listReplacedSlots(shard protocol.ShardID, epoch, slotCount int) []int {
	if s.Turnover == 0 || (epoch+1)%s.TurnoverInterval != 0 {
		return nil
	}
	count := max(1, int(math.Round(s.Turnover*float64(slotCount))))
	return rand.New(rand.NewPCG(uint64(shard), uint64(epoch))).Perm(slotCount)[:count]
}

// ListFirstGenerations returns, for each slot of shard, the generation of its genesis validator. A slot
// is a stake that successive validators hold. Their generations count up to 0, the one at the end of the history.
func (s *Schedule) ListFirstGenerations(shard protocol.ShardID, slotCount int) []int {
	generations := make([]int, slotCount)
	for epoch := range s.Epochs {
		for _, slot := range s.listReplacedSlots(shard, epoch, slotCount) {
			generations[slot]--
		}
	}
	return generations
}
