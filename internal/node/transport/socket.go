package transport

import (
	"bufio"
	"io"
	"net"
	"sync"
)

const (
	readBufferBytes  = 64 << 10
	writeBufferBytes = 256 << 10
	recordBytes      = 16 << 10 // The largest plaintext of a TLS record.
	// maxHandshakeBytes is about twice what an honest peer sends before its link opens.
	maxHandshakeBytes = 6 << 10
)

// socket buffers below TLS, which would otherwise make one system call per record.
type socket struct {
	net.Conn
	reader io.Reader

	mutex  sync.Mutex    // TLS also writes alerts from the reading goroutine.
	writer *bufio.Writer // Nil unless frames are being written.
}

// writeBuffers are shared by all connections, since few of them write at any instant.
type writeBuffers struct {
	plaintext, ciphertext *bufio.Writer
}

var writeBufferPool = sync.Pool{New: func() any {
	return &writeBuffers{bufio.NewWriterSize(nil, recordBytes), bufio.NewWriterSize(nil, writeBufferBytes)}
}}

func newSocket(connection net.Conn) *socket {
	return &socket{Conn: connection, reader: io.LimitReader(connection, maxHandshakeBytes)}
}

// startReadBuffering follows the handshake, so that a silent connection holds no buffer.
func (s *socket) startReadBuffering() {
	s.reader = bufio.NewReaderSize(newDelayedAckReader(s.Conn), readBufferBytes)
}

func (s *socket) Read(buffer []byte) (int, error) { return s.reader.Read(buffer) }

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.writer == nil {
		return s.Conn.Write(data)
	}
	return s.writer.Write(data)
}

// startBuffering collects all writes in writer until flushBuffer.
func (s *socket) startBuffering(writer *bufio.Writer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writer.Reset(s.Conn)
	s.writer = writer
}

func (s *socket) flushBuffer() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.writer.Flush()
	s.writer = nil
	return err
}
