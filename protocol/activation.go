package protocol

import "math/bits"

// ActivationPercent is the share of the stake that must announce a protocol version before it activates. The margin above a quorum
// keeps a shard running when members fail just after the activation.
const ActivationPercent = 90

// IsActivationStake reports whether stake is at least ActivationPercent of totalStake.
func IsActivationStake(stake, totalStake uint64) bool {
	stakeHigh, stakeLow := bits.Mul64(100, stake)
	totalHigh, totalLow := bits.Mul64(ActivationPercent, totalStake)
	return stakeHigh > totalHigh || (stakeHigh == totalHigh && stakeLow >= totalLow)
}

// SumAnnouncedStake returns the stake of the members whose Ready notice of this epoch announces at least TargetVersion.
func (r *Registry) SumAnnouncedStake() (stake uint64) {
	for index := range r.Validators {
		if validator := &r.Validators[index]; validator.ReadyVersion >= r.TargetVersion {
			stake += validator.Stake
		}
	}
	return stake
}

// IsWithdrawal reports whether a Ready notice with version takes back this epoch's announcement of TargetVersion by nodeKey.
// No notice raises an announcement again within its epoch, so the replay of an earlier one has no effect.
func (r *Registry) IsWithdrawal(nodeKey PublicKey, version uint64) bool {
	validator := r.FindValidator(nodeKey)
	return validator != nil && version < r.TargetVersion && validator.ReadyVersion >= r.TargetVersion
}
