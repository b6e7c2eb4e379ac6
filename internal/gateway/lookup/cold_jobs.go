package lookup

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nalora/nalora/internal/gateway/receiptstore"
	"github.com/nalora/nalora/internal/gateway/workqueue"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

const (
	coldQueueWidth = 32
	// MaxOwnerJobs bounds the running jobs of one jobOwner. Its others wait in order, because with equal time slices all would end late.
	MaxOwnerJobs = 16
	// Up to maxAbandonedJobs jobs or their results outlast their last request by abandonedJobLifetime. That exceeds the time in which
	// a client tries its other gateways.
	maxAbandonedJobs     = 128
	abandonedJobLifetime = 90 * time.Second
)

// jobOwner is the batches of one client, or its other requests. A statement thus never waits for a thousand repeated payments.
type jobOwner struct {
	source  fairshare.Source
	isBatch bool
}

// ownerSlots exists while its owner has a job that runs or waits.
type ownerSlots struct {
	*semaphore.Weighted
	userCount int
}

// coldRequest describes a lookup in the cold store.
type coldRequest struct {
	key    any // Comparable. Requests with equal keys differ only in their height.
	owner  jobOwner
	height uint64
	// run can outlive the request, so it must not use the request's context or keep its memory.
	run func(ctx context.Context, pause func()) (any, error)
}

// coldJob runs one coldRequest for every request that has its key.
type coldJob struct {
	coldRequest
	cancel context.CancelFunc
	done   chan struct{}
	result any // It and err are valid once done is closed.
	err    error

	// coldJobs.mutex guards the next two.
	waiterCount int
	stopExpiry  func() // Set while waiterCount is 0.
}

// coldJobs runs the lookups that wait for the cold store. A lookup continues after its request has ended, so a client whose timeout is
// shorter than the lookup gets the result at a later attempt.
type coldJobs struct {
	queue     *workqueue.Sliced
	abandoned *fairshare.Pool
	ctx       context.Context
	cancel    context.CancelFunc
	running   sync.WaitGroup

	mutex sync.Mutex
	jobs  map[any]*coldJob
	slots map[jobOwner]*ownerSlots
}

func newColdJobs(isShedding func() bool) *coldJobs {
	c := &coldJobs{
		queue: workqueue.NewSliced(coldQueueWidth, isShedding), abandoned: fairshare.NewPool(maxAbandonedJobs, abandonedJobLifetime/3),
		jobs: map[any]*coldJob{}, slots: map[jobOwner]*ownerSlots{},
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// close ends all jobs, and waits for them.
func (c *coldJobs) close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.running.Wait()
}

// awaitJob returns the finished job of request, whose height can be lower. It fails only if ctx ends.
func (c *coldJobs) awaitJob(ctx context.Context, request coldRequest) (*coldJob, error) {
	c.mutex.Lock()
	job := c.joinJob(request)
	c.mutex.Unlock()
	if job == nil {
		releaseSlot, err := c.acquireSlot(ctx, request.owner)
		if err != nil {
			return nil, err
		}
		if job = c.startJob(request, releaseSlot); job == nil {
			return nil, workqueue.ErrBusy
		}
	}
	select {
	case <-job.done:
		c.leaveJob(job, true)
		return job, nil
	case <-ctx.Done():
		c.leaveJob(job, false)
		return nil, context.Cause(ctx)
	}
}

// joinJob returns nil if no job can serve request. It requires the mutex.
func (c *coldJobs) joinJob(request coldRequest) *coldJob {
	job := c.jobs[request.key]
	if job == nil || job.height > request.height {
		return nil
	}
	if job.waiterCount++; job.waiterCount == 1 {
		job.stopExpiry()
	}
	return job
}

func (c *coldJobs) acquireSlot(ctx context.Context, owner jobOwner) (releaseSlot func(), _ error) {
	c.mutex.Lock()
	slots := c.slots[owner]
	if slots == nil {
		slots = &ownerSlots{Weighted: semaphore.NewWeighted(MaxOwnerJobs)}
		c.slots[owner] = slots
	}
	slots.userCount++
	c.mutex.Unlock()
	removeUser := func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if slots.userCount--; slots.userCount == 0 {
			delete(c.slots, owner)
		}
	}
	if slots.Acquire(ctx, 1) != nil {
		removeUser()
		return nil, context.Cause(ctx)
	}
	return func() { slots.Release(1); removeUser() }, nil
}

// startJob joins a job that has started during the wait for the slot, or else starts one. It returns nil after close.
func (c *coldJobs) startJob(request coldRequest, releaseSlot func()) *coldJob {
	c.mutex.Lock()
	if job := c.joinJob(request); job != nil || c.ctx.Err() != nil {
		c.mutex.Unlock()
		releaseSlot()
		return job
	}
	defer c.mutex.Unlock()
	ctx, cancel := context.WithCancel(c.ctx)
	job := &coldJob{coldRequest: request, cancel: cancel, done: make(chan struct{}), waiterCount: 1}
	c.jobs[job.key] = job
	c.running.Go(func() {
		defer close(job.done)
		job.err = c.queue.RunTask(ctx, job.owner.source, func(ctx context.Context, pause func()) (err error) {
			job.result, err = job.run(ctx, pause)
			return err
		})
		releaseSlot()
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if cancel(); job.err != nil && !errors.Is(job.err, receiptstore.ErrNotFound) { // The next request tries again.
			c.removeJob(job)
		}
	})
	return job
}

// leaveJob keeps a job whose last request has ended without the result.
func (c *coldJobs) leaveJob(job *coldJob, hasResult bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if job.waiterCount--; job.waiterCount > 0 {
		return
	}
	expireJob := func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if job.waiterCount == 0 {
			job.stopExpiry()
			c.removeJob(job)
		}
	}
	lease := c.abandoned.NewLease(job.owner.source, expireJob)
	if lease.SetIdle(true); hasResult || c.jobs[job.key] != job || !lease.Resize(1) {
		c.removeJob(job)
		return
	}
	timer := time.AfterFunc(abandonedJobLifetime, expireJob)
	job.stopExpiry = func() { timer.Stop(); lease.Release() }
}

// removeJob requires the mutex.
func (c *coldJobs) removeJob(job *coldJob) {
	if job.cancel(); c.jobs[job.key] == job {
		delete(c.jobs, job.key)
	}
}
