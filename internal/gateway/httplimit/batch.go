package httplimit

import (
	"context"
	"time"
)

// transactionCost estimates the CPU time of a batched transaction from its decoding to its result.
const transactionCost = 20 * time.Microsecond

// WaitForBatchTurn waits until the process has the idle time for transactionCount more transactions of the HTTP request of ctx. It fails
// after admissionTimeout. Batches have a queue of their own, in which a large one delays no other kind of work.
func WaitForBatchTurn(ctx context.Context, transactionCount int) error {
	r := getReservation(ctx)
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	return r.batches.admitWork(ctx, r.meter.client.selectSource(resourceWork), time.Duration(transactionCount)*transactionCost)
}
