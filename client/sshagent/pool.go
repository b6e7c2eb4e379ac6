package sshagent

import (
	"cmp"
	"context"
	"io"
	"net"
	"time"

	"golang.org/x/crypto/ssh/agent"

	"github.com/nalora/nalora/internal/sdk/failover"
)

const (
	// connectionsPerAgent keeps an agent busy while the replies to its earlier requests are read.
	connectionsPerAgent = 8
	// requestTimeout leaves time for an agent that asks its user to confirm a signature.
	requestTimeout = time.Minute
	// hedgeDelay is the time without a response after which a request also goes to another agent.
	hedgeDelay = time.Second
)

// connection is a slot of a connectionPool. Its zero value is not connected.
type connection struct {
	socket *watchedSocket
	client agent.Agent
}

// connectionPool sends one request at a time on each connection to one agent.
type connectionPool struct {
	socket string
	idle   chan *connection
	health failover.Health
}

// GetHealth implements failover.Endpoint.
func (p *connectionPool) GetHealth() *failover.Health { return &p.health }

func (p *connectionPool) String() string { return "SSH agent at " + p.socket }

func newConnectionPool(socket string) *connectionPool {
	pool := &connectionPool{socket: socket, idle: make(chan *connection, connectionsPerAgent)}
	for range connectionsPerAgent {
		pool.idle <- &connection{}
	}
	return pool
}

// callAgent repeats sendRequest on a new connection if the agent has closed an idle one, as it does when it restarts.
func (p *connectionPool) callAgent(ctx context.Context, sendRequest func(agent.Agent) error) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case slot := <-p.idle:
		defer func() { p.idle <- slot }()
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if slot.socket != nil {
			if err := slot.exchangeMessages(ctx, sendRequest); slot.socket != nil {
				return err
			}
		}
		socket, err := new(net.Dialer).DialContext(ctx, "unix", p.socket)
		if err != nil {
			return err
		}
		slot.socket = &watchedSocket{Conn: socket}
		slot.client = agent.NewClient(struct{ io.ReadWriter }{slot.socket}) // Without Close, the client starts no goroutine.
		return slot.exchangeMessages(ctx, sendRequest)
	}
}

// exchangeMessages disconnects after an I/O error, and when ctx ends, because a late reply would be taken for that of the next request.
func (c *connection) exchangeMessages(ctx context.Context, sendRequest func(agent.Agent) error) error {
	socket := c.socket
	stopWatching := context.AfterFunc(ctx, func() { _ = socket.Close() })
	err := sendRequest(c.client)
	if isOpen := stopWatching(); isOpen && socket.failure == nil {
		return err
	}
	c.disconnect()
	return cmp.Or(context.Cause(ctx), socket.failure)
}

func (c *connection) disconnect() {
	if c.socket != nil {
		_ = c.socket.Close()
		*c = connection{}
	}
}

func (p *connectionPool) closeConnections() {
	for range connectionsPerAgent {
		slot := <-p.idle
		slot.disconnect()
		defer func() { p.idle <- slot }()
	}
}

// watchedSocket records its first I/O error, which package agent reports in the same way as a refusal.
type watchedSocket struct {
	net.Conn
	failure error
}

func (s *watchedSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.failure = cmp.Or(s.failure, err)
	return count, err
}

func (s *watchedSocket) Write(data []byte) (int, error) {
	count, err := s.Conn.Write(data)
	s.failure = cmp.Or(s.failure, err)
	return count, err
}
