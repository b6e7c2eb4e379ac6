package recoverymodel

const (
	maxValidators = 6
	maxEpochs     = 3
	maxViews      = 26
	totalStake    = 100
	fenceDistance = 2
	noFence       = -1 // The fence until the first probe of a start succeeds.
	noProposal    = -1
)

// validatorSet and viewSet are bit masks.
type (
	validatorSet uint8
	viewSet      uint32
)

const allValidators validatorSet = 1<<maxValidators - 1

func hasBit[T ~uint8 | ~uint32](mask T, index int8) bool { return mask>>index&1 == 1 }

// mutation removes one rule of the protocol. The search must then find a fork or a stall.
type mutation uint8

const (
	noMutation mutation = iota
	withoutFence
	withLowFence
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
	// awaitsActiveReplies makes a probe end cold only if restarted responders are a quorum, as before that wait ends.
	awaitsActiveReplies bool
	// limitsFaultyStake permits the loss of a log only while the Byzantine, unrecovered and rolled-back stake stays below a third.
	limitsFaultyStake bool

	stakes            [][]int // By epoch and validator. Each row sums to totalStake.
	byzantine         validatorSet
	restartable       [diskKindCount]validatorSet
	restartLimit      int8
	viewLimit         int8
	firstProposalView int8
	restartView       int8 // The view of the restart ceremony in epoch 0, or zero without one.
	leaderOffset      int
	startsProbing     bool // All validators begin as at the genesis, instead of recovered.

	stakeBySet [maxEpochs][1 << maxValidators]int
}

// disk is a validator's durable state. Its votes belong to epoch.
type disk struct {
	proposed, notarized, nullified, finalized viewSet
	epoch, highestView, notarizedView         int8
	isLogComplete                             bool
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
	backup          disk
	replies         probeReplies
	fence           int8
	quorumFence     int8 // Equals fence, except under withVotesBeforeQuorum.
	probedBlockView int8 // The view of the notarized block that the probed view extends, or noProposal if that is unknown.
	isCold          bool
	isRecovered     bool // No earlier process has signed above the committed block, in this epoch or a later one.
}

func (v *validator) isActive() bool { return v.fence != noFence && v.highestView >= v.fence }

func (v *validator) startProbing() {
	*v = validator{disk: v.disk, backup: v.backup, fence: noFence, quorumFence: noFence}
}

type proposal struct {
	exists, isClosing       bool
	parentView, parentIndex int8
	notarize, finalize      validatorSet
}

// viewVotes holds every signature that was ever sent in one view.
type viewVotes struct {
	proposals [2]proposal
	nullify   validatorSet
}

type state struct {
	validators   [maxValidators]validator
	views        [maxEpochs][maxViews]viewVotes
	restartCount int8
	// unrecovered holds the validators that have lost votes and have not recovered since. rolledBack keeps those with an
	// undeclared old log until unrecovered is empty, because an open probe round may hold their replies as complete.
	unrecovered, rolledBack validatorSet
	// signedViews and inheritedViews are the highest views that each validator, and its earlier processes, signed in each epoch.
	signedViews, inheritedViews [maxValidators][maxEpochs]int8
	hasLowFence                 bool // Some fence has been below a vote of an earlier process.
}

// createState also computes stakeBySet.
func (m *model) createState() (s state) {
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
		s.validators[index] = validator{disk: initial, backup: initial, isRecovered: true}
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
	return int8((int(view) + m.leaderOffset) % len(m.stakes[0]))
}

// findCertified returns the index of the view's proposal for which getVoters is a quorum, or noProposal.
func (m *model) findCertified(s *state, epoch, view int8, getVoters func(*proposal) validatorSet) int8 {
	proposals := &s.views[epoch][view].proposals
	for index := range proposals {
		if proposals[index].exists && m.isCertified(epoch, getVoters(&proposals[index])) {
			return int8(index)
		}
	}
	return noProposal
}

func (m *model) findNotarized(s *state, epoch, view int8) int8 {
	return m.findCertified(s, epoch, view, func(p *proposal) validatorSet { return p.notarize })
}

func (m *model) findFinalized(s *state, epoch, view int8) int8 {
	return m.findCertified(s, epoch, view, func(p *proposal) validatorSet { return p.finalize })
}

// findBlockOrigin returns the first view of the block that is notarized in view. Only a closing block has several views.
func (m *model) findBlockOrigin(s *state, epoch, view int8) int8 {
	for view > 0 {
		block := &s.views[epoch][view].proposals[m.findNotarized(s, epoch, view)]
		if !s.views[epoch][block.parentView].proposals[block.parentIndex].isClosing {
			break
		}
		view = block.parentView
	}
	return view
}

// isValidParent reports whether all views between parentView and view are nullified.
func (m *model) isValidParent(s *state, epoch, parentView, view int8) bool {
	for skipped := parentView + 1; skipped < view; skipped++ {
		if !m.isCertified(epoch, s.views[epoch][skipped].nullify) {
			return false
		}
	}
	return true
}

// hasEnded reports whether the view has a notarization or a nullification.
func (m *model) hasEnded(s *state, epoch, view int8) bool {
	return m.isCertified(epoch, s.views[epoch][view].nullify) || m.findNotarized(s, epoch, view) != noProposal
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

func describeLowFence(s *state) string {
	if s.hasLowFence {
		return "a fence below a vote of an earlier process"
	}
	return ""
}

// findViolation describes the first violation of safety, or returns an empty string.
func (m *model) findViolation(s *state) string {
	for epoch := range int8(len(m.stakes)) {
		var finalizedView, finalizedIndex int8
		for view := int8(1); view <= m.viewLimit; view++ {
			votes := &s.views[epoch][view]
			if m.isCertified(epoch, votes.proposals[0].notarize) && m.isCertified(epoch, votes.proposals[1].notarize) {
				return "two notarizations"
			}
			index := m.findFinalized(s, epoch, view)
			if index == noProposal {
				continue
			}
			if m.isCertified(epoch, votes.nullify) {
				return "finalization and nullification"
			}
			ancestorView, ancestorIndex := view, index
			for ancestorView > finalizedView {
				ancestor := &s.views[epoch][ancestorView].proposals[ancestorIndex]
				ancestorView, ancestorIndex = ancestor.parentView, ancestor.parentIndex
			}
			if ancestorView != finalizedView || ancestorIndex != finalizedIndex {
				return "conflicting finalized blocks"
			}
			finalizedView, finalizedIndex = view, index
		}
	}
	return ""
}
