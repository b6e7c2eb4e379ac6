package waiting

import (
	"context"
	"sync"
	"time"

	"github.com/nalora/nalora/api/datagram"
	"github.com/nalora/nalora/api/single"
	"github.com/nalora/nalora/internal/gateway/apierror"
	"github.com/nalora/nalora/internal/gateway/httplimit"
	"github.com/nalora/nalora/internal/gateway/submission"
	"github.com/nalora/nalora/internal/gateway/workqueue"
	"github.com/nalora/nalora/internal/httpserver/fairshare"
)

// The charges of an entry with the state of a datagram exchange, by what it waits for. A transfer's includes its entry of the pool.
const (
	WatchBytes    = 544
	CreditBytes   = 1152
	TransferBytes = 1920
	// taskBytes is that of an entry that has a goroutine, for a lookup or for the credit of its debit.
	taskBytes = 16 << 10
)

// lookupTimeout ends a lookup in the archive with apierror.ErrPending. Its job continues for the client's next request.
const lookupTimeout = 20 * time.Second

// Update is the next part of a response. Every stage but datagram.StageDebited ends the entry.
type Update struct {
	Stage datagram.Stage
	// At most one of these is set. A datagram.StageCredited without one leaves the client to ask the destination.
	Message *single.Message
	Notice  *single.Notice
	Err     error
}

// Receiver is the transport of one entry.
type Receiver interface {
	// PushUpdate runs under the entry's mutex, and must not wait for the client.
	PushUpdate(Update)
}

// Entry is one request. A transport opens it, starts it once, and may guard its own state with the mutex.
type Entry struct {
	sync.Mutex
	table      *Table
	receiver   Receiver
	lease      fairshare.Lease
	work       *work  // Nil for a watch.
	epoch      uint64 // That of a watch, or the single.TransferRequest.DestinationEpoch.
	height     uint64
	watchIndex int32 // In Table.watches, if it is there. The table's mutex guards it.
	isTransfer bool
	isFinished bool
}

// work is the state of a transfer or a credit.
type work struct {
	client   *httplimit.Client
	request  *submission.Request // Nil after the result, and while a task owns it.
	result   *single.Message     // The owner of request takes it.
	stopTask context.CancelFunc
}

// Open adds the zero entry to table, in the share of client. It requires the mutex.
func (e *Entry) Open(table *Table, client *httplimit.Client, receiver Receiver) {
	e.table, e.receiver = table, receiver
	table.memory.InitLease(&e.lease, client.SelectSource(), e.revoke)
	table.entryCount.Add(1)
}

// IsFinished requires the mutex.
func (e *Entry) IsFinished() bool { return e.isFinished }

func (e *Entry) startWaiting(byteCount int64) (isAdmitted bool) {
	if e.table.config.Follower.GetView() == nil {
		e.Refuse(apierror.ErrNotCaughtUp)
	} else if !e.lease.Resize(byteCount) {
		e.Refuse(workqueue.ErrBusy)
	}
	return !e.isFinished
}

// StartTransfer waits while the event loop has a backlog of other transactions. It requires the mutex.
func (e *Entry) StartTransfer(client *httplimit.Client, request *single.TransferRequest) {
	if e.work, e.isTransfer, e.epoch = (&work{client: client}), true, request.DestinationEpoch; e.startWaiting(TransferBytes) {
		e.adoptRequest(e.table.config.Submissions.Submit(e.buildContext(), [][]byte{request.Transaction}, e.buildOptions()))
	}
}

// StartCredit requires the mutex.
func (e *Entry) StartCredit(client *httplimit.Client, query single.CreditQuery) {
	e.work = &work{client: client}
	if credits, err := e.table.config.Submissions.ParseQueries([]single.CreditQuery{query}); err != nil {
		e.Refuse(err)
	} else if e.startWaiting(CreditBytes) {
		e.adoptRequest(e.table.config.Submissions.WatchCredits(credits, e.buildOptions()))
	}
}

func (e *Entry) buildContext() context.Context {
	return httplimit.WithClient(e.table.ctx, e.work.client)
}

func (e *Entry) buildOptions() submission.Options {
	return submission.Options{
		SendMessage: e.table.config.Submissions.SplitMessages(func(message *single.Message) error { e.work.result = message; return nil }),
		OnOutcomes:  func() { e.table.queue.pushResult(e) },
	}
}

func (e *Entry) adoptRequest(request *submission.Request, err error) {
	if e.work.request = request; err != nil {
		e.Refuse(err)
	} else if e.work.result != nil {
		e.pushResult()
	}
}

// advance runs on a worker, and so waits for nothing.
func (e *Entry) advance() {
	e.Lock()
	defer e.Unlock()
	switch {
	case e.isFinished:
	case e.IsWatch():
		if e.PushDueNotice(); !e.isFinished { // It has started after the commit that released it.
			e.table.addWatch(e)
		}
	case e.work.request != nil:
		if err := e.work.request.SendOutcomes(e.buildContext()); err != nil {
			e.Refuse(err)
		} else if e.work.result != nil {
			e.pushResult()
		} else if e.work.request.NeedsLookups() {
			e.startLookup()
		}
	}
}

// startTask runs task on a goroutine without the mutex. Its context ends with the entry.
func (e *Entry) startTask(task func(context.Context)) (isStarted bool) {
	if !e.lease.Resize(taskBytes) {
		return false
	}
	if e.work.stopTask != nil {
		e.work.stopTask()
	}
	var ctx context.Context
	ctx, e.work.stopTask = context.WithTimeout(e.buildContext(), lookupTimeout)
	e.table.tasks.Go(func() { task(ctx) })
	return true
}

// startLookup passes the request to a task, which does not hold the mutex while it waits for the disk.
func (e *Entry) startLookup() {
	request := e.work.request
	isStarted := e.startTask(func(ctx context.Context) {
		defer request.Close()
		err := request.Advance(ctx)
		for err == nil && !request.IsDone() {
			select {
			case <-request.Ready():
				err = request.Advance(ctx)
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		e.Lock()
		defer e.Unlock()
		switch {
		case e.isFinished:
		case err == nil:
			e.pushResult()
		case ctx.Err() != nil:
			e.Refuse(apierror.ErrPending)
		default:
			e.Refuse(err)
		}
	})
	if !isStarted {
		e.Refuse(workqueue.ErrBusy)
		return
	}
	e.work.request = nil
}

// pushResult keeps the entry for the credit of a cross-shard debit.
func (e *Entry) pushResult() {
	update := Update{Stage: datagram.StageFinal, Message: e.work.result}
	e.work.result = nil
	if e.closeRequest(); e.isTransfer {
		credit, err := e.table.config.Submissions.CompleteResult(update.Message, e.epoch)
		if err != nil {
			e.Refuse(err)
			return
		}
		if credit != nil && e.startTask(func(ctx context.Context) { e.pushCredit(credit.FetchMessage(ctx)) }) {
			update.Stage = datagram.StageDebited
		}
	}
	e.pushUpdate(update)
}

func (e *Entry) pushCredit(message *single.Message) {
	e.Lock()
	defer e.Unlock()
	e.pushUpdate(Update{Stage: datagram.StageCredited, Message: message})
}

func (e *Entry) pushUpdate(update Update) {
	if e.isFinished {
		return
	}
	if e.receiver.PushUpdate(update); update.Stage != datagram.StageDebited {
		e.Finish()
	}
}

// Refuse ends the entry with cause. A transaction stays in the pool. It requires the mutex.
func (e *Entry) Refuse(cause error) { e.pushUpdate(Update{Stage: datagram.StageFinal, Err: cause}) }

// revoke runs when another source needs the entry's memory.
func (e *Entry) revoke() {
	e.Lock()
	defer e.Unlock()
	e.Refuse(apierror.ErrPending)
}

func (e *Entry) closeRequest() {
	if e.work.request != nil {
		e.work.request.Close()
		e.work.request = nil
	}
}

// Finish ends the entry without an update. It requires the mutex.
func (e *Entry) Finish() {
	if e.isFinished {
		return
	}
	e.isFinished = true
	e.table.entryCount.Add(-1)
	e.lease.Release()
	if e.IsWatch() {
		e.table.removeWatch(e)
	} else if e.closeRequest(); e.work.stopTask != nil {
		e.work.stopTask()
	}
}
