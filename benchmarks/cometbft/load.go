package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"time"
)

const (
	sendInterval = 5 * time.Millisecond
	drainTimeout = 10 * time.Second
)

// getScheduledTime returns when the transfer with this index is due, from the start of the load.
func getScheduledTime(index, rate int) time.Duration {
	return time.Duration(index) * time.Second / time.Duration(rate)
}

type receipt struct {
	receivedAt  time.Time
	identifiers []uint32
	err         error
}

// offerLoad spreads the transfers over all validators, open-loop. It returns when each transfer's receipt arrived, from the
// start of the load, or zero if none arrived within drainTimeout of the load's end.
func offerLoad(ctx context.Context, o options, transfers []transfer) ([]time.Duration, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	receipts := make(chan receipt, maxQueuedReceipts)
	connections := make([]net.Conn, o.validatorCount)
	for index := range connections {
		connection, err := net.Dial("tcp", o.getClientAddress(index))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { connection.Close() })
		connections[index] = connection
		go readReceipts(connection, receipts)
	}
	start := time.Now()
	for index, connection := range connections {
		go sendTransfers(connection, o, start, transfers, index)
	}
	commitTimes, timeout := make([]time.Duration, len(transfers)), time.After(warmupDuration+o.duration+drainTimeout)
	for pendingCount := len(transfers); pendingCount > 0; {
		select {
		case r := <-receipts:
			if r.err != nil {
				return nil, fmt.Errorf("read a receipt: %w\n%s", r.err, readLogs(o))
			}
			for _, identifier := range r.identifiers {
				commitTimes[identifier] = r.receivedAt.Sub(start)
			}
			pendingCount -= len(r.identifiers)
		case <-timeout:
			return commitTimes, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return commitTimes, nil
}

// sendTransfers sends every o.validatorCount-th transfer from index on.
func sendTransfers(connection net.Conn, o options, start time.Time, transfers []transfer, index int) {
	for ; index < len(transfers); time.Sleep(sendInterval) {
		var buffer []byte
		for now := time.Since(start); index < len(transfers) && getScheduledTime(index, o.rate) <= now; index += o.validatorCount {
			buffer = append(buffer, transfers[index]...)
		}
		if _, err := connection.Write(buffer); err != nil {
			return // readReceipts reports the failure.
		}
	}
}

func readReceipts(connection io.Reader, receipts chan<- receipt) {
	reader := bufio.NewReader(connection)
	for {
		var count uint32
		err := binary.Read(reader, binary.LittleEndian, &count)
		identifiers := make([]uint32, count)
		if err == nil {
			err = binary.Read(reader, binary.LittleEndian, identifiers)
		}
		receipts <- receipt{time.Now(), identifiers, err}
		if err != nil {
			return
		}
	}
}

// printResult prints the figures of the transfers that were due after the warm-up. It fails if any transfer has no receipt.
func printResult(o options, commitTimes []time.Duration) error {
	var latencies []time.Duration
	missingCount, settledCount := 0, 0
	for index, commitTime := range commitTimes {
		if commitTime == 0 {
			missingCount++
		}
		if commitTime >= warmupDuration && commitTime < warmupDuration+o.duration {
			settledCount++
		}
		if scheduledTime := getScheduledTime(index, o.rate); scheduledTime >= warmupDuration {
			latencies = append(latencies, commitTime-scheduledTime)
		}
	}
	settledRate := float64(settledCount) / o.duration.Seconds()
	if missingCount > 0 {
		return fmt.Errorf("offered %d/s, settled %.0f/s: %d of %d transfers have no receipt %s after the load",
			o.rate, settledRate, missingCount, len(commitTimes), drainTimeout)
	}
	slices.Sort(latencies)
	getPercentile := func(percent int) int64 { return latencies[percent*(len(latencies)-1)/100].Milliseconds() }
	fmt.Printf("offered %d/s, settled %.0f/s, p50 %d ms, p99 %d ms\n", o.rate, settledRate, getPercentile(50), getPercentile(99))
	return nil
}
