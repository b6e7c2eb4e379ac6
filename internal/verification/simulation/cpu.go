package simulation

import (
	"slices"
	"time"

	"github.com/nalora/nalora/internal/core/ledger"
	"github.com/nalora/nalora/protocol/signature"
)

// The costs are those of a one-core Zen 3 machine in journal/one-shard-on-separate-machines.md.
const (
	packetCost         = 130 * time.Microsecond
	byteCost           = 10 * time.Nanosecond // Sent or received.
	decodedByteCost    = 6 * time.Nanosecond
	signatureCheckCost = 300 * time.Microsecond
	signatureCost      = 4 * time.Microsecond
	blockCost          = 500 * time.Microsecond
	receiptCost        = 2 * time.Microsecond
	rollbackCost       = receiptCost / 3
)

// threadID names one of the threads that share a core equally. threadLowPriority runs only while the others are idle.
type threadID int

const (
	threadLoop threadID = iota
	threadNetwork
	threadCompute
	threadLowPriority
	threadCount
)

// cpuStep is CPU time at a speed of 1, and what follows it.
type cpuStep struct {
	cost     time.Duration
	callback func() // Optional.
}

// core gives the work of one process a duration. A callback of the event loop still runs at once, but its messages and jobs start
// only when the core has done the work that precedes them, and further input waits. Without a core, work takes no time.
type core struct {
	process     *process
	speed       float64
	stolenUntil time.Duration
	threads     [threadCount][]cpuStep
	updatedAt   time.Duration
	wakeupCount int // Identifies the newest scheduled call of advance.
	idleTime    time.Duration

	current     threadID // Of the code that is running.
	chargedHead *ledger.Version
	inputs      []func()
}

// addStep appends a step to thread.
func (c *core) addStep(thread threadID, cost time.Duration, callback func()) {
	c.chargeElapsedTime()
	c.threads[thread] = append(c.threads[thread], cpuStep{cost, callback})
	c.scheduleWakeup()
}

// listRunningThreads returns the threads that share the core.
func (c *core) listRunningThreads() (running []threadID) {
	for thread := range threadCount {
		if len(c.threads[thread]) > 0 && (thread != threadLowPriority || len(running) == 0) {
			running = append(running, thread)
		}
	}
	return running
}

func (c *core) chargeElapsedTime() {
	now, running := c.process.host.shard.Now(), c.listRunningThreads()
	elapsed := max(0, now-max(c.updatedAt, c.stolenUntil))
	if c.updatedAt = now; len(running) == 0 {
		c.idleTime += elapsed
	}
	for _, thread := range running {
		c.threads[thread][0].cost -= time.Duration(float64(elapsed) * c.speed / float64(len(running)))
	}
}

func (c *core) scheduleWakeup() {
	s, running := c.process.host.shard, c.listRunningThreads()
	if len(running) == 0 {
		return
	}
	cost := time.Hour
	for _, thread := range running {
		cost = min(cost, max(0, c.threads[thread][0].cost))
	}
	c.wakeupCount++
	wakeupCount := c.wakeupCount
	s.RunAt(max(s.Now(), c.stolenUntil)+time.Duration(float64(cost)*float64(len(running))/c.speed), func() {
		if wakeupCount == c.wakeupCount && !c.process.isDead {
			c.advance()
		}
	})
}

// advance ends the steps that are complete, and then lets an idle event loop take its next input.
func (c *core) advance() {
	c.chargeElapsedTime()
	for _, thread := range c.listRunningThreads() {
		if step := c.threads[thread][0]; step.cost < time.Microsecond {
			if c.threads[thread] = c.threads[thread][1:]; step.callback != nil {
				step.callback()
			}
		}
	}
	for len(c.threads[threadLoop]) == 0 && len(c.inputs) > 0 {
		input := c.inputs[0]
		c.inputs = slices.Delete(c.inputs, 0, 1)
		input()
		c.chargeExecution()
	}
	c.scheduleWakeup()
}

// stealTime stops all threads for duration, as a hypervisor does.
func (c *core) stealTime(duration time.Duration) {
	c.chargeElapsedTime()
	c.stolenUntil = max(c.stolenUntil, c.updatedAt+duration)
	c.scheduleWakeup()
}

// queueInput runs input once the event loop has finished the earlier ones.
func (c *core) queueInput(input func()) {
	c.inputs = append(c.inputs, input)
	c.addStep(threadLoop, 0, nil)
}

// chargeExecution charges the current thread for the move of the state's head since the last call.
func (c *core) chargeExecution() {
	previous, head := c.chargedHead, c.process.replica.Chain().State().Head()
	if c.chargedHead = head; previous == nil || previous.Hash == head.Hash {
		return
	}
	cost := time.Duration(0)
	if head.Header.Height <= previous.Header.Height {
		cost += time.Duration(previous.Header.Receipts.Size) * rollbackCost
	}
	if head.Hash != previous.Header.ParentHash {
		cost += blockCost + time.Duration(head.Header.Receipts.Size)*receiptCost
		history := c.process.host.shard.history
		for height := previous.Header.Height + 1; height < head.Header.Height && height <= uint64(len(history)); height++ {
			cost += blockCost + time.Duration(len(history[height-1].Receipts))*receiptCost
		}
	}
	c.addStep(c.current, cost, nil)
}

// runAfterWork calls callback once the current thread has done its work so far. It calls it at once without a core.
func (c *core) runAfterWork(callback func()) {
	if c == nil || c.current == threadNetwork {
		callback()
		return
	}
	c.chargeExecution()
	c.addStep(c.current, 0, callback)
}

// runOnThread charges the work of callback to thread. Work that only waits for the disk belongs to threadNetwork.
func (c *core) runOnThread(thread threadID, callback func()) {
	c.current = thread
	callback()
	c.chargeExecution()
	c.current = threadLoop
}

// transferMessage calls callback once byteCount bytes have been sent or received. It calls it at once without a core.
func (c *core) transferMessage(byteCount int, callback func()) {
	if c == nil {
		callback()
		return
	}
	c.addStep(threadNetwork, packetCost+time.Duration(byteCount)*byteCost, callback)
}

// runJob is peer.Executor.Go for CPU-bound work. The execution of stored blocks shows only in done, and delays the next job.
func (c *core) runJob(thread threadID, work func(), done func(now time.Time)) {
	c.runAfterWork(func() {
		c.addStep(thread, 0, func() {
			c.runOnThread(thread, work)
			c.addStep(thread, 0, func() {
				c.process.handleInput(func(now time.Time) { c.runOnThread(thread, func() { done(now) }) })
			})
		})
	})
}

// findInvalidSignatures is replica.Config.FindInvalidSignatures. With a core it only charges the check, so all signatures must be valid.
func (p *process) findInvalidSignatures(items []signature.Item) []int {
	if p.core == nil {
		return signature.FindInvalid(items)
	}
	p.core.chargeExecution()
	p.core.addStep(p.core.current, signatureCheckCost+time.Duration(len(items))*signatureCost, nil)
	return nil
}
