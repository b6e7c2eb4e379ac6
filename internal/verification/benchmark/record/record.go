// Package record defines what one host observed in a run, and a compact file format for it.
//
// Fields named Micros count microseconds from the common start time, and can be negative.
package record

import (
	"math"

	"github.com/nalora/nalora/internal/verification/benchmark"
	"github.com/nalora/nalora/internal/verification/byzantine"
	"github.com/nalora/nalora/protocol"
)

// Never is the time of something that did not happen.
const Never = math.MinInt64

// Host is the output of one host, or of one load or wallet process, which has a file of its own.
type Host struct {
	Name            string
	IsClient        bool   // Name is that of a load or wallet process.
	Fingerprint     string // Of the scenario and inventory; equal on all hosts of a run.
	Release         string // The program's version.
	Start           protocol.Timestamp
	Network         protocol.NetworkID
	Nodes           []*Node
	Loads           []*Load
	Wakes           []*Wake
	Usage           Usage
	Supplies        []Supply                        // By shard, on the host of the first load process.
	FalsifiedCounts map[benchmark.FalsifyMode]int64 // Falsified responses.
	ByzantineCounts map[byzantine.Name]int64        // Messages that deviated from the protocol.
	Errors          []string                        // Failures of the run itself, such as a node that crashed.
}

// Supply holds the amounts that one shard verifiably issued to and redeemed from an account that started empty.
type Supply struct {
	Issues, Redemptions []uint64
	FinalBalance        uint64
	IsRead              bool // FinalBalance is verified.
}

// Result is the final result of a submission, as its client saw it.
type Result int64

// Results. The client verified the last three.
const (
	ResultUnknown Result = iota
	ResultRefused
	ResultSettled
	ResultRejected
	ResultNotExecuted
)

func (r Result) String() string {
	return [...]string{"unknown", "refused", "settled", "rejected", "not_executed"}[r]
}

// IsVerified reports whether the client holds a proof of the result.
func (r Result) IsVerified() bool { return r >= ResultSettled }

// Outcome is what happened to one submission.
type Outcome struct {
	Result Result
	Reason int64 // The protocol.RejectionReason. A refusal for the fee counts as insufficient funds.
	// SendLagMicros is the time from when the row was due to its submission to the SDK, or Never if it was not submitted.
	SendLagMicros int64
	// SourceBlockMicros is the time of the block that debited or rejected the transfer.
	SourceBlockMicros int64 `base:"previous"`
	CreditBlockMicros int64 `base:"SourceBlockMicros"`
	// DebitedMicros and FinalMicros are the times at which the client had verified each state.
	DebitedMicros int64 `base:"previous"`
	FinalMicros   int64 `base:"DebitedMicros"`
}

// NewOutcome returns the outcome of a submission of which nothing is known.
func NewOutcome() Outcome {
	return Outcome{SourceBlockMicros: Never, CreditBlockMicros: Never, DebitedMicros: Never, FinalMicros: Never}
}

// KeyUse is the receipt that used the payment key of one submission.
type KeyUse struct {
	Number int64 // Of the key among those of its account, or 0 if the client verified no receipt.
}

// BalanceRead is one read through the light client. If it failed, VerifiedMicros is Never.
type BalanceRead struct {
	Account         int64 `base:"previous"`
	ScheduledMicros int64 `base:"previous"`
	VerifiedMicros  int64 `base:"ScheduledMicros"`
	Height          int64 `base:"previous"`
	BlockMicros     int64 `base:"previous"`
	BalanceChange   int64 // The balance less the account's initial balance.
}

// Recheck is the result of submitting a row's transfer again after the drain, through a new client.
type Recheck struct {
	RowIndex int // In the load process's share.
	Outcome  Outcome
}

// Pause is an interval in which a load process could not run.
type Pause struct {
	BeginMicros int64 `base:"previous"`
	EndMicros   int64 `base:"BeginMicros"`
}

// Load is the output of one load process.
type Load struct {
	Index    int
	Outcomes Table[Outcome] // In the order of the rows of its share.
	KeyUses  Table[KeyUse]  // In the same order; empty in a run without payment keys.
	// RowsHash is the workload.HashRows of its share, and IDsHash the result of its WriteIDs.
	RowsHash, IDsHash protocol.Hash
	Reads             Table[BalanceRead]
	FinalBalances     Table[BalanceRead]
	Rechecks          []Recheck
	// Causes counts the SDK's reasons for the submissions that ended without a verified result.
	Causes        map[string]int64
	DrainedMicros int64
	Pauses        Table[Pause] // Ascending and disjoint.
	// LimitedRows lists the phones for which the process or its host lacked a file descriptor or a port.
	LimitedRows   []int
	MaxPhoneCount int64 // The most phones that were open at once.
	MaxRSSBytes   int64
	IsUnprepared  bool  // It lacked a connection or a phone's ticket at the start.
	ThreadCount   int   // Its GOMAXPROCS.
	CPUMicros     int64 // From the start to the end of the drain.
}

// Wake is one wallet process's share of one wake-up.
type Wake struct {
	WakeIndex     int
	Reads         Table[BalanceRead]
	Turns         Table[WalletTurn] // In the order of Reads.
	CoreCount     int               // That the wallet process could use.
	TransferBytes int64             // Sent and received by all its wallets.
	CPUMicros     int64             // Of the wallet process.
	FailureCounts map[string]int64  // By cause.
}

// WalletTurn is the time that one wallet waited for a turn in its process, before it dialed any gateway.
type WalletTurn struct{ QueueMicros int64 }

// EventKind is a change in the state of a node's process.
type EventKind string

// Event kinds.
const (
	EventStarted EventKind = "started"
	EventStopped EventKind = "stopped"
	EventPaused  EventKind = "paused"
	EventResumed EventKind = "resumed"
)

// Event is recorded before a process starts or resumes, and after it has stopped or paused.
type Event struct {
	Micros int64
	Kind   EventKind
}

// Sample is a reading of a node's resource usage from the operating system.
type Sample struct {
	Micros    int64 `base:"previous"`
	CPUMicros int64 `base:"previous"` // Summed over the node's restarts.
	RSSBytes  int64 `base:"previous"`
}

// Commit is one block that a node committed; see commitlog.Entry.
type Commit struct {
	Height            int64 `base:"previous"`
	Epoch             int64 `base:"previous"`
	BlockMicros       int64 `base:"previous"`
	ObservedMicros    int64 `base:"BlockMicros"`
	HashPrefix        int64 // The first 4 bytes. A fork differs at every later height too.
	SignedStake       int64
	TotalStake        int64
	OwnSignatureCount int64 // 0 or 1.
}

// Credit is the part of one block's credits that came from one source shard under one epoch's certificate.
type Credit struct {
	Height      int64 `base:"previous"`
	Source      int64
	SourceEpoch int64 `base:"previous"`
	Count       int64
}

// Member is one validator of a Committee.
type Member struct {
	Process benchmark.Process
	Stake   uint64
}

// Committee lists the members of one epoch.
type Committee struct {
	Epoch   int64
	Members []Member
}

// Channels holds the sizes of a shard's channels after the block at Height, by peer shard.
type Channels struct {
	Height                  int64
	OutboxSizes, InboxSizes []uint64
}

// Node is what a host observed of one node.
type Node struct {
	Process           benchmark.Process
	IsRetired         bool // Its host stopped it because its status allowed that.
	IsPinned          bool
	Events            []Event
	Samples           Table[Sample]
	LeaderSampleCount int // The seconds of the load period in which it led.
	MaxRSSBytes       int64
	DiskBytes         int64 // The size of its data directory after its last stop.
	MaxDiskBytes      int64 // The largest sample of that size.
	Commits           Table[Commit]
	Credits           Table[Credit] // Only of gateways, to keep validators' records small.
	Committees        []Committee
	Channels          Channels // After its highest block.
}
