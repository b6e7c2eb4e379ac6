package protocol

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nalora/nalora/protocol/codec"
)

// MaxQuorumKeys bounds the keys of an account's quorum.
const MaxQuorumKeys = 16

// Controls is the state of an account that has a quorum, has executed an Order, or is frozen.
type Controls struct {
	// Quorum approves the account's orders. Its Threshold is 0 if there is none.
	Quorum Union
	// DailyLimit bounds the amounts and fees that the key of an account with a Quorum spends in one UTC day.
	DailyLimit uint64
	// Spent is the sum of those amounts and fees on Day, which counts days since the Unix epoch.
	Day, Spent uint64
	OrderCount uint64 // The Nonce of the newest executed Order.
	IsFrozen   bool
}

// Code implements codec.Value.
func (s *Controls) Code(c *codec.Codec) {
	codeQuorum(&s.Quorum, c)
	c.Varint(&s.DailyLimit)
	c.Varint(&s.Day)
	c.Varint(&s.Spent)
	c.Varint(&s.OrderCount)
	c.Bool(&s.IsFrozen)
}

func codeQuorum(quorum *Union, c *codec.Codec) {
	c.Varint(&quorum.Threshold)
	codec.List(c, &quorum.Keys, MaxQuorumKeys, (*PublicKey).Code)
}

// IsEmpty reports whether an account can drop s. Only an Order sets a quorum, so OrderCount covers the other fields.
func (s *Controls) IsEmpty() bool { return s.OrderCount == 0 && !s.IsFrozen }

// HasQuorum reports whether s, which may be nil, has a quorum.
func (s *Controls) HasQuorum() bool { return s != nil && s.Quorum.Threshold > 0 }

// Clone returns a copy of s, or nil if s is nil.
func (s *Controls) Clone() *Controls {
	if s == nil {
		return nil
	}
	copied := *s
	copied.Quorum.Keys = slices.Clone(s.Quorum.Keys)
	return &copied
}

func computeDay(blockTime Timestamp) uint64 {
	return uint64(blockTime / Timestamp(0).Add(24*time.Hour))
}

// ComputeAllowance returns what remains of DailyLimit on the day of blockTime.
func (s *Controls) ComputeAllowance(blockTime Timestamp) uint64 {
	if computeDay(blockTime) != s.Day {
		return s.DailyLimit
	}
	return s.DailyLimit - min(s.Spent, s.DailyLimit)
}

// RecordSpending adds amount, which must not exceed ComputeAllowance, to the day of blockTime.
func (s *Controls) RecordSpending(blockTime Timestamp, amount uint64) {
	if day := computeDay(blockTime); day != s.Day {
		s.Day, s.Spent = day, 0
	}
	s.Spent += amount
}

// QuorumSettings is the payload of KindSetQuorum. It replaces all keys of the account, and removes its recovery key.
type QuorumSettings struct {
	Quorum       Union
	OperatingKey PublicKey // Signs alone within DailyLimit. If it is zero, the account can only execute orders.
	DailyLimit   uint64
}

// Code implements codec.Value.
func (s *QuorumSettings) Code(c *codec.Codec) {
	codeQuorum(&s.Quorum, c)
	s.OperatingKey.codeOptional(c)
	c.Varint(&s.DailyLimit)
}

// Validate checks that the quorum can be reached, and that OperatingKey has no vote in it.
func (s *QuorumSettings) Validate() error {
	switch {
	case len(s.Quorum.Keys) > MaxQuorumKeys:
		return fmt.Errorf("quorum has %d keys, the limit is %d", len(s.Quorum.Keys), MaxQuorumKeys)
	case s.DailyLimit > MaxAmount:
		return fmt.Errorf("daily limit %d exceeds %d", s.DailyLimit, uint64(MaxAmount))
	case s.OperatingKey == PublicKey{} && s.DailyLimit > 0:
		return errors.New("a daily limit needs an operating key")
	}
	if err := s.Quorum.validateKeys("quorum"); err != nil {
		return err
	}
	if slices.Contains(s.Quorum.Keys, s.OperatingKey) {
		return fmt.Errorf("operating key %s is also a key of the quorum", s.OperatingKey)
	}
	return nil
}
