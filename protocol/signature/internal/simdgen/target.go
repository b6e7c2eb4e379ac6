package main

// The multipliers of IFMA take factors of 52 bits.
const (
	factorBits = 52
	maxFactor  = 1<<factorBits - 1
)

// instructionSet holds the operations that each target implements in its own way.
type instructionSet interface {
	// selectBits returns the bits of ifSet where mask is set, and those of ifClear elsewhere.
	selectBits(mask, ifSet, ifClear *value) *value
	selectMajority(a, b, c *value) *value
	xorThree(a, b, c *value) *value
	rotateRight(a *value, count int) *value
	spreadSignBit(a *value) *value
	// transpose takes as many rows as a register has lanes.
	transpose(rows []*value) (columns []*value)
	// multiplyAdd returns sum, which may be nil, plus the low or high 52 bits of the product of a and b.
	multiplyAdd(sum, a, b *value, isHigh bool) *value
	// multiplyElements and squareElement take carried elements and return an uncarried one.
	multiplyElements(a, b element) element
	squareElement(a element) element

	// The remaining methods serve Pippenger's method, whose terms and running sums have limbs in a form of the target.
	getSumLimbBound() uint64
	convertToSumLimbs(a element) element
	convertFromSumLimbs(a element) element
	// addTerm returns p+q, or p-q in the lanes where the top bit of signs is set. The Z of q is 1.
	addTerm(p point, q addend, signs *value) point
	addRunningSum(p, q point) point
}

// target describes one kind of processor. All targets share the memory layout of eight lanes, and one with
// narrower registers repeats a kernel for each part of the lanes.
type target struct {
	name           string
	registerPrefix string
	registerCount  int
	registerLanes  int
	scalarLimbBits int
	// usesMemoryOperands makes instructions read their last input from memory if it is in no register.
	usesMemoryOperands bool
	mnemonics          map[string]string // Replaces AVX-512 opcodes.
	newInstructionSet  func(*kernel) instructionSet
}

func (t *target) getRegisterBytes() int { return wordBytes * t.registerLanes }
