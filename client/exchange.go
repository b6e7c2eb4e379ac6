//go:build !js

package client

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/nalora/nalora/api"
)

const canExchange = true

func (l *batchLane) openExchange(gateway *connection) *resultStream {
	return l.startStream(&resultStream{gateway: gateway, wakeUp: make(chan struct{}, 1), sentAt: time.Now()}, func(s *resultStream) error {
		call, err := gateway.getService().Exchange(s.ctx)
		if err != nil {
			return convertError(err)
		}
		defer func() { s.cancel(); _ = call.CloseResponse() }()
		// The transport notices the end of the context only once the request's body has ended.
		context.AfterFunc(s.ctx, func() { _ = call.CloseRequest() })
		l.client.workers.Go(func() { s.sendRequests(call.Send) })
		for {
			message, err := call.Receive()
			if errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return convertError(err)
			} else if err := s.handleMessage(message); err != nil {
				return err
			}
		}
	})
}

// sendRequests runs beside the receiver, because flow control can block it. The receiver gets the cause of its failure.
func (s *resultStream) sendRequests(send func(*api.ExchangeRequest) error) {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.wakeUp:
		}
		s.lane.mutex.Lock()
		unsent := s.unsent
		s.unsent = nil
		s.lane.mutex.Unlock()
		for _, attempt := range unsent {
			if send(buildRequest(attempt)) != nil {
				return
			}
		}
	}
}
