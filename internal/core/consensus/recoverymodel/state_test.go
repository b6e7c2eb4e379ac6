package recoverymodel

import "math/bits"

const (
	maxValidators = 6
	maxEpochs     = 3
	maxViews      = 64
	maxTermLength = 3
	totalStake    = 100
	fenceDistance = 2  // A fence ends this many terms above that of the probed view.
	noFence       = -1 // The fence until the first probe of a start succeeds.
	noProposal    = -1
)

// validatorSet and viewSet are bit masks.
type (
	validatorSet uint8
	viewSet      uint64
)

const allValidators validatorSet = 1<<maxValidators - 1

func hasBit[T ~uint8 | ~uint64](mask T, index int8) bool { return mask>>index&1 == 1 }

// mutation removes one rule of the protocol. The search must then find a fork or a stall.
type mutation uint8

const (
	noMutation mutation = iota
	withoutFence
	withLowFence                // The fence ends with the term of the probed view.
	withViewFence               // The fence ends with the view after the probed one, whatever the term length.
	withFenceLiftedAtProbedView // A finalization of the probed view itself ends the fence.
	withoutLock
	withLockAtFirstNullify // Later nullify votes of the term do not raise the locked view.
	withUnlockByAnyFinalization
	withoutVoteOrder           // A validator may sign below the view of its log.
	withAnyNullificationOfTerm // A proposal may skip the views before a term's nullification too.
	withLegacyCoveringTerm     // A legacy nullification covers the rest of its term.
	withoutEchoThreshold
	withoutLogCompleteness
	withoutRepeatedProbe
	withoutHighestBlock
	withoutProbeQuorum       // A third of active responders ends a probe.
	withVotesBeforeQuorum    // The same, but the validator recovers only above the fence that a quorum of replies gives.
	withoutRepeatedReply     // The first reply of a member with an incomplete log counts towards the quorum.
	withoutClosingCheck      // Every closing block completes a recovery.
	withoutProbedParentCheck // The probed block is the highest notarized one, even if the probed view does not extend it.
)

// What a validator's disk holds when it restarts.
const (
	currentDisk = iota
	oldDisk
	emptyDisk
	diskKindCount
)

// model is the constant part of one run.
type model struct {
	mutation mutation
	// hasTimelyReplies is the timing assumption that active validators reply within the wait for them.
	hasTimelyReplies bool
	// awaitsActiveReplies makes a probe find the shard stopped only if restarted responders are a quorum, as before that wait ends.
	awaitsActiveReplies bool
	// awaitsAllMembers makes a signer of a restart order hear every member first, as if the order named none as lost.
	awaitsAllMembers bool
	// limitsFaultyStake permits the loss of a log only while the Byzantine, unrecovered and rolled-back stake stays below a third.
	limitsFaultyStake bool

	stakes        [][]int // By epoch and validator. Each row sums to totalStake.
	byzantine     validatorSet
	restartable   [diskKindCount]validatorSet
	restartLimit  int8
	termLength    int8 // In views. One view per term is a rotation of the leader.
	termLimit     int8 // The search signs nothing in later terms.
	restartTerm   int8 // Its first view is that of the restart ceremony in epoch 0. Zero means no ceremony.
	leaderOffset  int
	startsProbing bool // All validators begin as at the genesis, instead of recovered.
	startsLegacy  bool // All validators begin with format version 2, which has no lock and whose nullification covers one view.
	// reportsOnlyBlocks makes findViolation ignore conflicting certificates until they lead to conflicting finalized blocks.
	reportsOnlyBlocks bool

	viewLimit, restartView int8
	stakeBySet             [maxEpochs][1 << maxValidators]int
}

// disk is a validator's durable state. Its votes belong to epoch.
type disk struct {
	proposed, notarized, nullified, finalized viewSet
	epoch                                     int8
	highestView                               int8 // One below the highest view that a known certificate opens.
	notarizedView, finalizedView              int8
	isLogComplete                             bool
}

// getLogView returns the highest view with a vote, or -1.
func (d *disk) getLogView() int8 {
	return int8(bits.Len64(uint64(d.notarized|d.nullified|d.finalized))) - 1
}

// probeReplies accumulates the replies of one probe round.
type probeReplies struct {
	all, active, complete validatorSet
	counted               validatorSet // Towards the quorum.
	// running and previous are the responders of this round and of the previous one that have not restarted since.
	running, previous          validatorSet
	highestView, notarizedView int8
}

type validator struct {
	disk
	backup                   disk
	replies                  probeReplies
	fence                    int8 // The highest view in which this process may sign only nullify.
	probedView               int8 // The highest view that the first successful probe, or the log, has shown to be open.
	quorumView               int8 // Equals probedView, except under withVotesBeforeQuorum.
	lockedView               int8 // The highest view in which this process has signed nullify.
	probedBlockView          int8 // The view of the notarized block that the probed view extends, or noProposal if that is unknown.
	isShardStopped, isLegacy bool
	isRecovered              bool // No earlier process has signed above the committed block, in this epoch or a later one.
}

func (v *validator) isActive() bool { return v.fence != noFence && v.highestView >= v.fence }

func (v *validator) startProbing() {
	*v = validator{disk: v.disk, backup: v.backup, isLegacy: v.isLegacy, fence: noFence, quorumView: noFence}
}

type proposal struct {
	exists, isClosing       bool
	parentView, parentIndex int8
	notarize, finalize      validatorSet
}

// viewVotes holds every signature that was ever sent in one view.
type viewVotes struct {
	proposals              [2]proposal
	nullify, legacyNullify validatorSet
}

type state struct {
	validators [maxValidators]validator
	views      [maxEpochs][maxViews]viewVotes
	history
}

// history is what the adversary and the checks know, and no validator can read.
type history struct {
	restartCount int8
	// unrecovered holds the validators that have lost votes and have not recovered since. rolledBack keeps those with an
	// undeclared old log until unrecovered is empty, because an open probe round may hold their replies as complete.
	unrecovered, rolledBack validatorSet
	// signedViews and inheritedViews are the highest views that each validator, and its earlier processes, signed in each epoch.
	signedViews, inheritedViews [maxValidators][maxEpochs]int8
	hasLowFence                 bool // Some fence has been below a vote of an earlier process.
}

// createState also computes viewLimit, restartView and stakeBySet.
func (m *model) createState() (s state) {
	if m.viewLimit, m.restartView = m.termLimit*m.termLength, 0; m.restartTerm > 0 {
		m.restartView = m.restartTerm*m.termLength + 1
	}
	m.stakeBySet = [maxEpochs][1 << maxValidators]int{}
	for epoch, stakes := range m.stakes {
		for set := range m.stakeBySet[epoch] {
			for index, stake := range stakes {
				m.stakeBySet[epoch][set] += stake * (set >> index & 1)
			}
		}
	}
	for index := range m.countValidators() {
		initial := disk{isLogComplete: true}
		s.validators[index] = validator{disk: initial, backup: initial, isRecovered: true, isLegacy: m.startsLegacy}
		if m.startsProbing {
			s.validators[index].startProbing()
		}
	}
	return s
}

func (m *model) countValidators() int8 { return int8(len(m.stakes[0])) }

func (m *model) isQuorum(epoch int8, set validatorSet) bool {
	return 3*m.stakeBySet[epoch][set] > 2*totalStake
}

func (m *model) isThird(epoch int8, set validatorSet) bool {
	return 3*m.stakeBySet[epoch][set] >= totalStake
}

// isCertified adds the Byzantine validators to voters.
func (m *model) isCertified(epoch int8, voters validatorSet) bool {
	return m.isQuorum(epoch, voters|m.byzantine)
}

func (m *model) getLeader(view int8) int8 {
	return int8((int((view-1)/m.termLength) + 1 + m.leaderOffset) % len(m.stakes[0]))
}

// getActiveSet returns the validators that are active in epoch or a later one.
func (m *model) getActiveSet(s *state, epoch int8) (set validatorSet) {
	for index := range m.countValidators() {
		if v := &s.validators[index]; v.isActive() && v.epoch >= epoch {
			set |= 1 << index
		}
	}
	return set
}
