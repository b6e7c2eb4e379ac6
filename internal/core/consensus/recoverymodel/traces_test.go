package recoverymodel

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var stepPattern = regexp.MustCompile(`^([A-F]+)\.(\w+)(?:\((\d+|[A-F]+)\))?$`)

// parseTrace reads the format that a search prints. A step may name several actors, and validators as arguments:
// "AB.reply(CD)" is four actions. The default argument is 0.
func parseTrace(t *testing.T, text string) (trace []action) {
	for step := range strings.FieldsSeq(text) {
		match := stepPattern.FindStringSubmatch(step)
		require.NotNil(t, match, step)
		kind := slices.Index(actionNames[:], match[2])
		require.NotEqual(t, -1, kind, step)
		var arguments []int8
		if number, err := strconv.ParseInt(cmp.Or(match[3], "0"), 10, 8); err == nil {
			arguments = append(arguments, int8(number))
		} else {
			for _, name := range match[3] {
				arguments = append(arguments, int8(name-'A'))
			}
		}
		for _, actor := range match[1] {
			for _, argument := range arguments {
				trace = append(trace, action{actionKind(kind), int8(actor - 'A'), argument})
			}
		}
	}
	return trace
}

// The random search rarely reaches these traces. Each fails under the mutation of its model, and is safe without it.
func TestLongTracesFailOnlyUnderTheirMutation(t *testing.T) {
	const lowFence, conflict = "a fence below a vote of an earlier process", "finalization and nullification"
	for name, test := range map[string]struct {
		model
		expected, trace string
	}{
		"a log that began empty lowers another fence": {
			model{mutation: withoutLogCompleteness, stakes: stableEpochs[:1], leaderOffset: 1}, conflict, `
			AB.nullify B.deliver(1) B.nullify B.restart(2) B.reply(A) B.decide B.restart(0)
			A.deliver(1) A.nullify A.deliver(2) A.nullify A.restart(2) A.reply(BD) A.decide
			B.reply(A) B.reprobe B.reply(ACD) B.decide ABCD.deliver(2) B.nullify A.propose ACD.notarize ACD.finalize(3)`,
		},
		"votes before a quorum of replies outlast the recovery": {
			model{mutation: withVotesBeforeQuorum, stakes: sequentialStakes, byzantine: setC, limitsFaultyStake: true, leaderOffset: 2},
			conflict, `
			ADE.nullify ADE.deliver(1) ADE.nullify ADE.deliver(2) A.propose ADE.notarize ADE.finalize(3)
			D.restart(2) D.reply(BC) D.decide D.deliver(2) D.nullify D.reply(ABC) D.decide D.deliver(3)
			ADE.nullify ADE.deliver(4) ADE.nullify ADE.deliver(5) D.propose ADE.notarize ADE.finalize(6) D.commit(6)
			E.restart(2) E.reply(BC) E.decide BE.deliver(2) BE.nullify`,
		},
		"one round collects replies of logs that were empty in turn": {
			model{mutation: withoutRepeatedReply, stakes: [][]int{{33, 32, 29, 2, 2, 2}}, byzantine: setC, limitsFaultyStake: true},
			lowFence, `
			ADEF.nullify ADEF.deliver(1) ADEF.nullify ADEF.deliver(2) ADEF.nullify
			DE.restart(2) D.reply(BCE) E.reply(ABC) E.decide AB.deliver(3) AB.nullify AB.deliver(4) AB.nullify AB.deliver(5)
			A.propose AB.notarize AB.finalize(6) E.commit(6) F.restart(2) D.reply(F) D.decide`,
		},
		"a finalization below the nullified view unlocks": {
			model{mutation: withUnlockByAnyFinalization, stakes: stableEpochs[:1], termLength: 3}, conflict, `
			B.propose AB.notarize AB.finalize(1) AB.nullify AB.commit(1) B.propose AB.notarize AB.fetch(2)
			B.propose AB.notarize AB.finalize(3)`,
		},
		"an active responder has forgotten the notarization of the closing block": {
			model{mutation: withoutProbedParentCheck, stakes: stableEpochs}, lowFence, `
			B.propose(1) AB.notarize A.finalize(1) A.nullify A.restart(2) A.reply(BC) A.decide
			B.finalize(1) B.nullify A.deliver(2) B.commit(1) B.nullify
			B.restart(2) B.reply(A) B.reprobe B.reply(A) B.decide B.commit(1)`,
		},
	} {
		t.Run(name, func(t *testing.T) {
			test.restartable, test.restartLimit, test.termLength, test.termLimit = anyEmpty, 10, max(test.termLength, 1), 10
			for _, expected := range []string{test.expected, ""} {
				s, _ := test.replayTrace(parseTrace(t, test.trace))
				assert.Equal(t, expected, test.findViolationOrLowFence(&s))
				test.mutation = noMutation
			}
		})
	}
}
