package benchmark

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	maxCrashTrials  = 10_000
	maxTrialSpacing = time.Second
	// trialHoldDuration follows a trial's last crash, and exceeds the liveness bound.
	trialHoldDuration = 3500 * time.Millisecond
	// trialRecoveryDuration precedes each trial, so that the previous one's validators vote again.
	trialRecoveryDuration = 4 * time.Second
)

// CrashTrial stops validators with just under a third of one shard's stake one after another, and starts them together.
type CrashTrial struct {
	Shard      int         `json:"shard"`
	At         Duration    `json:"at"`
	End        Duration    `json:"end"` // When the next trial can begin.
	Spacing    Duration    `json:"spacing"`
	Validators []int       `json:"validators"` // In the order in which they stop.
	Types      []FaultType `json:"types"`      // For each of Validators.
}

// ListCrashTrials returns the trials that CrashTrials and Seed determine. The shards take them in turn, concurrently.
func (s *Scenario) ListCrashTrials() (trials []CrashTrial) {
	random := rand.New(rand.NewPCG(uint64(s.Seed), 0))
	ends := slices.Repeat([]time.Duration{trialRecoveryDuration}, s.Network.Shards)
	for index := range s.CrashTrials {
		shard := index % s.Network.Shards
		trial := CrashTrial{Shard: shard, At: Duration{ends[shard]}, Validators: s.Network.drawMinority(random)}
		trial.Spacing.Duration = time.Duration(random.Int64N(maxTrialSpacing.Milliseconds()+1)) * time.Millisecond
		types := [][]FaultType{{FaultKill}, {FaultPause}, {FaultKill, FaultPause}}[random.IntN(3)]
		for range trial.Validators {
			trial.Types = append(trial.Types, types[random.IntN(len(types))])
		}
		ends[shard] += time.Duration(len(trial.Validators)-1)*trial.Spacing.Duration + trialHoldDuration + trialRecoveryDuration
		trial.End.Duration = ends[shard]
		trials = append(trials, trial)
	}
	return trials
}

// drawMinority returns validator indexes with less than a third of the stake. Most draws take the heaviest third,
// which leads: in the order of their turns, against it, or shuffled.
func (n *Network) drawMinority(random *rand.Rand) (minority []int) {
	order := make([]int, len(n.Stakes))
	var totalStake, stake uint64
	for index := range order {
		order[index], totalStake = index, totalStake+n.Stakes[index]
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(n.Stakes[b], n.Stakes[a]) })
	leaders := order[:(len(order)+2)/3]
	first := random.IntN(len(leaders))
	copy(leaders, slices.Concat(leaders[first:], leaders[:first]))
	swap := func(i, j int) { order[i], order[j] = order[j], order[i] }
	switch random.IntN(4) {
	case 0:
		slices.Reverse(leaders)
	case 1:
		random.Shuffle(len(leaders), swap)
	case 2:
		random.Shuffle(len(order), swap)
	}
	for _, index := range order {
		if stake+n.Stakes[index] <= (totalStake-1)/3 {
			minority, stake = append(minority, index), stake+n.Stakes[index]
		}
	}
	return minority
}

// addCrashTrials appends the trials' faults, and extends the load period to cover them.
func (s *Scenario) addCrashTrials() {
	for _, trial := range s.ListCrashTrials() {
		for position, index := range trial.Validators {
			at := trial.At.Duration + time.Duration(position)*trial.Spacing.Duration
			fault := Fault{
				At: Duration{at}, Duration: Duration{trial.End.Duration - trialRecoveryDuration - at},
				Type: trial.Types[position], Shards: []int{trial.Shard}, Validators: []int{index},
			}
			fault.applyDefaults(s)
			s.Faults = append(s.Faults, fault)
		}
		s.Duration.Duration = max(s.Duration.Duration, trial.End.Duration)
	}
}
