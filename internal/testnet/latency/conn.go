package latency

import (
	"bytes"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// A read buffer doubles between these sizes whenever a read fills it, so that an idle connection holds little memory.
	minReadBufferBytes, maxReadBufferBytes = 2 << 10, 64 << 10
	// maxQueuedBytes applies per direction. A full queue blocks the sender.
	maxQueuedBytes = 16 << 20
)

// wrapConn returns a connection that delays every byte to and from connection, without limiting throughput to one write per delay.
func (d Dialer) wrapConn(connection net.Conn) net.Conn {
	delayed := &delayedConn{Conn: connection, inbound: newDelayQueue(d), outbound: newDelayQueue(d)}
	go delayed.receiveChunks()
	go delayed.sendChunks()
	return delayed
}

type delayedConn struct {
	net.Conn
	inbound, outbound *delayQueue
	readMutex         sync.Mutex
	unread            []byte // The rest of the last inbound chunk.
}

func (c *delayedConn) Write(data []byte) (int, error) {
	if !c.outbound.pushChunk(data) {
		return 0, net.ErrClosed
	}
	return len(data), nil
}

func (c *delayedConn) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	if len(c.unread) == 0 {
		c.unread = c.inbound.popChunk()
		if c.unread == nil {
			return 0, io.EOF
		}
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

// Close closes the underlying connection after the last written byte.
func (c *delayedConn) Close() error {
	c.inbound.closeQueue()
	c.outbound.closeQueue()
	return nil
}

func (c *delayedConn) receiveChunks() {
	defer c.inbound.closeQueue()
	buffer := make([]byte, minReadBufferBytes)
	for {
		count, err := c.Conn.Read(buffer)
		c.inbound.pushChunk(buffer[:count])
		if err != nil {
			return
		}
		if count == len(buffer) && count < maxReadBufferBytes {
			buffer = make([]byte, 2*count)
		}
	}
}

func (c *delayedConn) sendChunks() {
	for data := c.outbound.popChunk(); data != nil; data = c.outbound.popChunk() {
		if _, err := c.Conn.Write(data); err != nil {
			c.outbound.closeQueue()
		}
	}
	_ = c.Conn.Close()
}

type chunk struct {
	data  []byte // Nil at the end of the stream.
	dueAt time.Time
}

// delayQueue is one direction of a connection.
type delayQueue struct {
	link      Dialer
	mutex     sync.Mutex
	changed   sync.Cond
	chunks    []chunk
	byteCount int
	isClosed  bool
}

func newDelayQueue(link Dialer) *delayQueue {
	queue := &delayQueue{link: link}
	queue.changed.L = &queue.mutex
	return queue
}

// pushChunk queues a copy of data, and reports whether the queue is open.
func (q *delayQueue) pushChunk(data []byte) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for q.byteCount >= maxQueuedBytes && !q.isClosed {
		q.changed.Wait()
	}
	if !q.isClosed && len(data) > 0 {
		q.chunks = append(q.chunks, chunk{bytes.Clone(data), time.Now().Add(q.link.drawDelay(len(data)))})
		q.byteCount += len(data)
		q.changed.Broadcast()
	}
	return !q.isClosed
}

func (q *delayQueue) closeQueue() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.isClosed {
		q.chunks = append(q.chunks, chunk{dueAt: time.Now().Add(q.link.Delay)})
		q.isClosed = true
		q.changed.Broadcast()
	}
}

// popChunk returns the next chunk when it is due, or nil at the end of the stream.
func (q *delayQueue) popChunk() []byte {
	q.mutex.Lock()
	for len(q.chunks) == 0 {
		q.changed.Wait()
	}
	next := q.chunks[0]
	if next.data != nil {
		q.chunks[0] = chunk{}
		q.chunks, q.byteCount = q.chunks[1:], q.byteCount-len(next.data)
		q.changed.Broadcast()
	}
	q.mutex.Unlock()
	time.Sleep(time.Until(next.dueAt))
	return next.data
}
