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
	epoch, highestView                        int8
	isLogComplete                             bool
}

// probeReplies accumulates the replies of one probe round.
type probeReplies struct {
	all, active, complete validatorSet
	highestView           int8
}

type validator struct {
	disk
	backup      disk
	replies     probeReplies
	fence       int8
	isCold      bool
	isRecovered bool // This process has seen a block above its fence finalized that does not close the epoch.
}

func (v *validator) isActive() bool { return v.fence != noFence && v.highestView >= v.fence }

func (v *validator) startProbing() { *v = validator{disk: v.disk, backup: v.backup, fence: noFence} }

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
